package sheet

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

var (
	// oneMark matches 1,234 and 1.234, whose mark could be the decimal one or could group thousands.
	oneMark = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)

	pointNumber = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}(,\d{3})+)(\.\d*)?([eE][-+]?\d+)?$`)
	commaNumber = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}(\.\d{3})+)(,\d*)?([eE][-+]?\d+)?$`)

	plainSigns = strings.NewReplacer(" ", "", "\u00a0", "", "\u202f", "", "'", "", "’", "", "−", "-")
)

func showsDecimalComma(text string) bool {
	if !strings.Contains(text, ",") {
		return false
	}
	text = plainSigns.Replace(strings.TrimSuffix(text, "%"))
	return commaNumber.MatchString(text) && !pointNumber.MatchString(text)
}

// Number reads a cell as a finite number, with a point or a comma as its decimal mark. "50%" is 0.5.
func (r Row) Number(column string) (float64, error) {
	cell := r.Text(column)
	text, percent := strings.CutSuffix(plainSigns.Replace(cell), "%")
	comma := showsDecimalComma(text)
	if oneMark.MatchString(text) {
		comma = strings.Contains(text, ",")
		shown := r.table.decimalComma[column]
		if comma && !shown && r.table.separator != ';' || !comma && shown {
			return 0, r.Errorf(column, "%q could be a fraction or thousands; write it without a thousands separator, "+
				"and use one decimal mark throughout", cell)
		}
	}
	switch {
	case comma:
		text = strings.NewReplacer(".", "", ",", ".").Replace(text)
	case pointNumber.MatchString(text):
		text = strings.ReplaceAll(text, ",", "")
	default:
		text = ""
	}
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsInf(number, 0) {
		return 0, r.Errorf(column, "%q is not a number", cell)
	}
	if percent {
		number /= 100
	}
	return number, nil
}
