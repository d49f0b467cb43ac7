// Package sheet reads CSV files as people and spreadsheets save them: with any usual separator or line ending, a
// byte order mark, titles above the header, empty rows, and columns in any order or letter case.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes is the size of the largest file read.
const MaxBytes = 64 << 20

// headerWithin is how many rows are searched for the header.
const headerWithin = 50

// Column is a column to look for. Headings match whatever their case, spaces and punctuation.
type Column struct {
	Name     string
	Aliases  []string
	Optional bool
}

// Table is the rows under a header. Columns that were not asked for are ignored.
type Table struct {
	Rows    []Row    // without the empty ones
	Ignored []string // the headings that match no column

	file         string
	separator    rune
	places       map[string]int  // by Column.Name
	decimalComma map[string]bool // columns in which some number shows that the comma is the decimal mark
}

// Row is one row of a Table.
type Row struct {
	Line int // in the file, from 1

	table *Table
	cells []string
}

// ReadText returns a file's text, which is UTF-8 unless a byte order mark says UTF-16, with lines ending in "\n".
func ReadText(file string, r io.Reader) (string, error) {
	raw, err := io.ReadAll(io.LimitReader(r, MaxBytes+1))
	if err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	if len(raw) > MaxBytes {
		return "", fmt.Errorf("%s: larger than %d MB", file, MaxBytes>>20)
	}
	text, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	if bad := bytes.IndexFunc(text, func(r rune) bool { return r == utf8.RuneError || r == 0 }); bad >= 0 {
		return "", fmt.Errorf("%s:%d: not UTF-8 text; save the file as UTF-8 (in a spreadsheet, \"CSV UTF-8\")",
			file, bytes.Count(text[:bad], []byte("\n"))+1)
	}
	return strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(string(text)), nil
}

// Read finds the header that has every required column, and returns the rows under it. file names r in errors.
func Read(file string, r io.Reader, columns ...Column) (*Table, error) {
	text, err := ReadText(file, r)
	if err != nil {
		return nil, err
	}
	for _, separator := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
		reader.TrimLeadingSpace = separator != '\t'
		header := findHeader(reader, columns)
		if header == nil {
			continue
		}
		table := &Table{file: file, separator: separator, places: map[string]int{}, decimalComma: map[string]bool{}}
		if err := table.place(header, columns); err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("%s:%d: %w", file, line, err)
		}
		reader.LazyQuotes = false // a stray quote must not swallow the rows after it
		if err := table.fill(reader, header); err != nil {
			return nil, err
		}
		return table, nil
	}
	return nil, fmt.Errorf("%s: no header row with the columns %s", file, strings.Join(required(columns), ", "))
}

func required(columns []Column) []string {
	var names []string
	for _, column := range columns {
		if !column.Optional {
			names = append(names, column.Name)
		}
	}
	return names
}

func findHeader(reader *csv.Reader, columns []Column) []string {
	for range headerWithin {
		cells, err := reader.Read()
		if err != nil {
			return nil
		}
		missing := func(c Column) bool { return !c.Optional && !slices.ContainsFunc(cells, c.matches) }
		if !slices.ContainsFunc(columns, missing) {
			return cells
		}
	}
	return nil
}

func (c Column) matches(heading string) bool {
	heading = simplify(heading)
	return heading == simplify(c.Name) || slices.ContainsFunc(c.Aliases, func(a string) bool { return heading == simplify(a) })
}

func simplify(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

func (t *Table) place(header []string, columns []Column) error {
	t.Ignored = slices.DeleteFunc(slices.Clone(header), func(heading string) bool {
		return simplify(heading) == "" || slices.ContainsFunc(columns, func(c Column) bool { return c.matches(heading) })
	})
	for _, column := range columns {
		for place, heading := range header {
			if !column.matches(heading) {
				continue
			}
			if first, twice := t.places[column.Name]; twice {
				return fmt.Errorf("both %q and %q could be the column %s; remove or rename one", header[first], heading, column.Name)
			}
			t.places[column.Name] = place
		}
	}
	return nil
}

func (t *Table) fill(reader *csv.Reader, header []string) error {
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s:%d: %w; put the cell in quotes and double the quotes inside it", t.file, bad.StartLine, bad.Err)
		}
		if blank(cells) || slices.Equal(cells, header) {
			continue
		}
		row := Row{table: t, cells: cells}
		row.Line, _ = reader.FieldPos(0)
		if len(cells) > len(header) && !blank(cells[len(header):]) {
			return fmt.Errorf("%s:%d: %d cells under %d headings; put quotes around a cell that contains %q",
				t.file, row.Line, len(cells), len(header), t.separator)
		}
		for column := range t.places {
			t.decimalComma[column] = t.decimalComma[column] || showsDecimalComma(row.Text(column))
		}
		t.Rows = append(t.Rows, row)
	}
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// Has reports whether the header has the column.
func (t *Table) Has(column string) bool {
	_, ok := t.places[column]
	return ok
}

// Text is a cell without the space around it, and with Escape undone. It is empty if the column is missing.
func (r Row) Text(column string) string {
	place, ok := r.table.places[column]
	if !ok || place >= len(r.cells) {
		return ""
	}
	text := strings.TrimSpace(r.cells[place])
	if rest, marked := strings.CutPrefix(text, "'"); marked && Escape(rest) == text {
		return rest
	}
	return text
}

// Errorf returns an error that names the file, the row's line and the column.
func (r Row) Errorf(column, format string, args ...any) error {
	return fmt.Errorf("%s:%d: %s: %w", r.table.file, r.Line, column, fmt.Errorf(format, args...))
}

// Escape prepares a user's text for writing to a CSV cell, so that no spreadsheet runs it as a formula.
func Escape(text string) string {
	if strings.IndexAny(strings.TrimLeft(text, "'"), "=+-@\t\r") == 0 {
		return "'" + text
	}
	return text
}
