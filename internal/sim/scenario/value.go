package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// value is one key's value in the file. Its methods take what to return if the key is absent.
type value struct {
	reader *reader
	key    string
	line   int
	node   *yaml.Node // nil if absent
}

func (v value) present() bool { return v.node != nil }

func (v value) fail(format string, args ...any) {
	if v.reader.err == nil {
		v.reader.err = fmt.Errorf("%s:%d: %s: %w", v.reader.path, v.line, v.key, fmt.Errorf(format, args...))
	}
}

func (v value) child(key string, node *yaml.Node) value {
	child := value{reader: v.reader, key: key, line: node.Line, node: node}
	if node.Kind == yaml.AliasNode {
		child.node = node.Alias
	}
	return child
}

func (v value) text(absent string) string {
	if !v.present() {
		return absent
	}
	text := strings.TrimSpace(v.node.Value)
	if v.node.Kind != yaml.ScalarNode || text == "" {
		v.fail("expected a single value")
	}
	return text
}

// choice returns one of the words, the first if the key is absent.
func (v value) choice(words ...string) string {
	text := v.text(words[0])
	word := strings.ToLower(text)
	if !slices.Contains(words, word) {
		v.fail("%q is not one of %s", text, strings.Join(words, ", "))
	}
	return word
}

func (v value) flag(absent bool) bool {
	if !v.present() {
		return absent
	}
	return slices.Contains([]string{"true", "yes"}, v.choice("false", "true", "no", "yes"))
}

func (v value) number(absent, low, high float64) float64 {
	if !v.present() {
		return absent
	}
	number, err := strconv.ParseFloat(v.text(""), 64)
	if err != nil || !(number >= low && number <= high) {
		v.fail("%q is not a number from %s to %s", v.node.Value, plain(low), plain(high))
		return low
	}
	return number
}

func plain(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

func (v value) whole(absent, low, high int) int {
	number := v.number(float64(absent), float64(low), float64(high))
	if number != math.Trunc(number) {
		v.fail("%v is not a whole number", number)
	}
	return int(number)
}

func (v value) seed() uint64 {
	seed, err := strconv.ParseUint(v.text("1"), 10, 64)
	if err != nil {
		v.fail("%q is not a whole number of 0 or more", v.node.Value)
	}
	return seed
}

func (v value) duration(absent, low, high time.Duration) time.Duration {
	if !v.present() {
		return absent
	}
	d, err := time.ParseDuration(strings.ReplaceAll(v.text(""), " ", ""))
	if err != nil {
		v.fail("%q is not a time with a unit, such as 30s or 500ms", v.node.Value)
	} else if d < low || d > high {
		v.fail("%v is not from %v to %v", d, low, high)
	}
	return d
}

// never reports whether the value is "never", which is also what an absent key means.
func (v value) never() bool { return strings.EqualFold(v.text("never"), "never") }

func (v value) list() []value {
	if !v.present() {
		return nil
	}
	if v.node.Kind != yaml.SequenceNode {
		v.fail("expected a list")
		return nil
	}
	items := make([]value, len(v.node.Content))
	for i, node := range v.node.Content {
		items[i] = v.child(v.key, node)
	}
	return items
}

func (v value) pair(shape string) (first, second value) {
	if v.node.Kind != yaml.SequenceNode || len(v.node.Content) != 2 {
		v.fail("expected %s", shape)
		return v, v
	}
	items := v.list()
	return items[0], items[1]
}

// span reads a number or [low, high], and returns nil if the key is absent.
func (v value) span(low, high float64) *Range {
	if !v.present() {
		return nil
	}
	first, second := v, v
	if v.node.Kind != yaml.ScalarNode {
		first, second = v.pair("a number or [low, high]")
	}
	span := Range{first.number(0, low, high), second.number(0, low, high)}
	if span.Low > span.High {
		v.fail("the lower end must come first")
	}
	return &span
}

// mapping is a set of keys. It notes which were asked for, so that done can refuse the others.
type mapping struct {
	value
	given   map[string]value
	asked   []string
	missing []string
}

func (v value) mapping() *mapping {
	m := &mapping{value: v, given: map[string]value{}}
	if !v.present() {
		return m
	}
	if v.node.Kind != yaml.MappingNode {
		v.fail("expected keys with values")
		return m
	}
	var nodes map[string]yaml.Node
	if err := v.node.Decode(&nodes); err != nil { // the library resolves merge keys and refuses repeated ones
		v.fail("%w", err)
	}
	for _, key := range slices.Sorted(maps.Keys(nodes)) {
		child := v.child(key, new(nodes[key]))
		if _, twice := m.given[strings.ToLower(key)]; twice {
			child.fail("given twice")
		}
		m.given[strings.ToLower(key)] = child
	}
	return m
}

func (m *mapping) get(key string) value {
	m.asked = append(m.asked, key)
	if v, ok := m.given[key]; ok && v.node.ShortTag() != "!!null" {
		return v
	}
	return value{reader: m.reader, key: key, line: m.line}
}

func (m *mapping) need(key string) value {
	v := m.get(key)
	if !v.present() {
		m.missing = append(m.missing, key)
	}
	return v
}

// done refuses unknown keys before missing ones, since a misspelt key is both.
func (m *mapping) done() {
	slices.Sort(m.asked)
	for _, key := range slices.Sorted(maps.Keys(m.given)) {
		if !slices.Contains(m.asked, key) {
			m.given[key].fail("unknown key; the keys here are %s", strings.Join(slices.Compact(m.asked), ", "))
		}
	}
	for _, key := range m.missing {
		m.get(key).fail("missing")
	}
}
