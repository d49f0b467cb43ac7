//go:build e2e

package web_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// patience is only there to end a test that has failed.
const patience = 90 * time.Second

// tab is a page in Chromium. An uncaught exception, or anything that the page's policy blocks, fails the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, address string) tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1360, 1200), chromedp.Flag("disable-component-update", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	if err := chromedp.Do(ctx); err != nil {
		t.Fatalf("these tests need chromium on the PATH: %v", err)
	}
	var listening sync.WaitGroup
	messages := chromedp.Console(ctx)
	listening.Go(func() {
		for message, err := range messages {
			if err != nil {
				return // the tab has closed
			}
			if message.Type == chromedp.ConsoleException || strings.Contains(message.Text, "Content Security Policy") {
				t.Errorf("the page says: %s", message.Text)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		listening.Wait()
	})
	page := tab{t, ctx}
	page.do(chromedp.Navigate(address))
	return page
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p tab) click(selector string) {
	p.t.Helper()
	p.until(fmt.Sprintf("(document.querySelector(%q).click(), true)", selector))
}

func (p tab) typeInto(selector, text string) {
	p.t.Helper()
	p.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// until waits for an expression to be true. One that throws counts as false.
func (p tab) until(expression string) {
	p.t.Helper()
	guarded := fmt.Sprintf("(() => { try { return Boolean(%s) } catch { return false } })()", expression)
	_, err := chromedp.Run(p.ctx, chromedp.Poll[bool](guarded, chromedp.WithPollingInterval(20*time.Millisecond), chromedp.WithPollingTimeout(patience)))
	if err != nil {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		p.t.Fatalf("never saw %s (%v) on:\n%s", expression, err, text)
	}
}

// sees waits for text to show in the first element that a selector finds.
func (p tab) sees(selector, text string) {
	p.t.Helper()
	p.until(fmt.Sprintf("document.querySelector(%q).checkVisibility() && document.querySelector(%[1]q).innerText.includes(%q)", selector, text))
}

func (p tab) counts(selector string, count int) {
	p.t.Helper()
	p.until(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, count))
}

// seesLines waits for coloured pixels on a chart, whose axes and grid are grey.
func (p tab) seesLines(selector string) {
	p.t.Helper()
	p.until(fmt.Sprintf(`(canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data
		.some((red, i, all) => i %% 4 === 0 && all[i+3] > 100 && Math.abs(red - all[i+2]) > 60))(document.querySelector(%q))`, selector+" canvas"))
}
