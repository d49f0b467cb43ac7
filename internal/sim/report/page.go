package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"path/filepath"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/web"
)

// FileName is the name of the page in a run's folder.
const FileName = "report.html"

//go:embed page.html
var pageText string

var page = template.Must(template.New(FileName).Funcs(template.FuncMap{
	"style": asset[template.CSS], "script": asset[template.JS], "number": number,
}).Parse(pageText))

// asset returns one of the dashboard's own files, which are trusted.
func asset[T ~string](name string) (T, error) {
	text, err := web.Assets.ReadFile("static/" + name)
	return T(text), err
}

// verdict is what the checker found of one promise.
type verdict struct {
	Promise         check.Promise
	Broken, Checked int64
}

// Write leaves report.html in dir, for one or more runs of a scenario. The first run's promises are shown.
func Write(dir string, s *scenario.Scenario, results ...*score.Result) error {
	first := &results[0].Summary
	var verdicts []verdict
	var checked int64
	for _, promise := range check.Promises {
		verdicts = append(verdicts, verdict{promise, first.Violations[string(promise)], first.Checked[string(promise)]})
		checked += first.Checked[string(promise)]
	}
	if checked == 0 {
		verdicts = nil
	}
	var text bytes.Buffer
	err := page.Execute(&text, map[string]any{
		"Scenario": s, "First": first, "Results": results, "Verdicts": verdicts,
		"Outcome": tabulate(results, outcome), "Causes": tabulate(results, causes), "Stations": worstStations(s, results),
	})
	if err != nil {
		return fmt.Errorf("making %s: %w", FileName, err)
	}
	return os.WriteFile(filepath.Join(dir, FileName), text.Bytes(), 0o644)
}
