package sheet

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

var columns = []Column{{Name: "name"}, {Name: "max_mbps", Aliases: []string{"limit"}}, {Name: "note", Optional: true}}

// rows reads a file as "name=rate" words.
func rows(text string) (string, error) {
	table, err := Read("f.csv", strings.NewReader(text), columns...)
	if err != nil {
		return "", err
	}
	var words []string
	for _, row := range table.Rows {
		rate, err := row.Number("max_mbps")
		if err != nil {
			return "", err
		}
		words = append(words, fmt.Sprintf("%s=%v", row.Text("name"), rate))
	}
	return strings.Join(words, " "), nil
}

func utf16LE(text string) string {
	bytes := []byte{0xff, 0xfe}
	for _, r := range text {
		bytes = append(bytes, byte(r), byte(r>>8))
	}
	return string(bytes)
}

func TestEveryWayOfSavingGivesTheSameRows(t *testing.T) {
	for way, text := range map[string]string{
		"clean":            "name,max_mbps\nQuai é,1.5\nb,1200\n",
		"Windows":          "\ufeffname,max_mbps\r\nQuai é,1.5\r\nb,1200\r\n",
		"old Mac":          "name,max_mbps\rQuai é,1.5\rb,1200",
		"Unicode text":     utf16LE("name\tmax_mbps\r\nQuai é\t1.5\r\nb\t1200\r\n"),
		"continental":      "sep=;\nname;max_mbps\nQuai é;1,5\nb;1.200,0\n",
		"quoted commas":    "name,max_mbps\n\"Quai é\",\"1,5\"\nb,1 200\n",
		"thousands":        "name,max_mbps\nQuai é,1.5\nb,\"1,200.00\"\n",
		"titles and gaps":  "The \"new\" list,\n\n,\nname,max_mbps\n,\nQuai é,1.5\n\nb,1200\n , \n",
		"headings":         " Max (Mbps) , Owner, NAME \n1.5, x, Quai é \n1.2e3,y,b\n",
		"alias":            "name|Limit\nQuai é|150%\nb|+1200\n",
		"header repeated":  "name,max_mbps\nQuai é,1.5\nname,max_mbps\nb,1200\n",
		"trailing commas":  "name,max_mbps\nQuai é,1.5,,\nb,1200,\n",
		"optional omitted": "name,max_mbps,note\nQuai é,1.5\nb,1200,\"two\nlines\"\n",
	} {
		if got, err := rows(text); err != nil || got != "Quai é=1.5 b=1200" {
			t.Errorf("%s: got %q, %v", way, got, err)
		}
	}
}

func TestDoubtfulFilesAreRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                     "no header row with the columns name, max_mbps",
		"a,1.5\n":                              "no header row",
		"name,max_mbps\na,1\nQuai \xe9,2\n":    "f.csv:3: not UTF-8",
		"name,max_mbps,limit\n":                `f.csv:1: both "max_mbps" and "limit"`,
		"name,max_mbps\n\na,1,5\n":             "f.csv:3: 3 cells under 2 headings",
		"name,max_mbps\n\"a,1\nb,2\n":          "f.csv:2: extraneous or missing",
		"name,max_mbps\na,\"1,200\"\n":         `f.csv:2: max_mbps: "1,200" could be a fraction or thousands`,
		"name;max_mbps\na;1.200\nb;2,5\n":      `f.csv:2: max_mbps: "1.200" could be a fraction or thousands`,
		"name,max_mbps\na,NaN\n":               `f.csv:2: max_mbps: "NaN" is not a number`,
		"name,max_mbps\na,1e999\n":             "is not a number",
		"name,max_mbps\na,1.2.3\n":             "is not a number",
		"title\nname,max_mbps\n\"a\nb\",1\nc,": `f.csv:5: max_mbps: "" is not a number`,
	} {
		if _, err := rows(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestEndlessInputIsRefused(t *testing.T) {
	if _, err := Read("f.csv", io.Reader(endless{}), columns...); err == nil || !strings.Contains(err.Error(), "larger than") {
		t.Fatal(err)
	}
}

func TestEscapedTextIsNoFormulaAndReadsBack(t *testing.T) {
	for _, text := range []string{"=1+1", "-east", "@home", "'=quoted", "'s-Hertogenbosch", "plain"} {
		escaped := Escape(text)
		got, err := rows("name,max_mbps\n" + escaped + ",1\n")
		if strings.ContainsAny(escaped[:1], "=+-@") || err != nil || got != text+"=1" {
			t.Errorf("%q was written as %q and read as %q, %v", text, escaped, got, err)
		}
	}
}
