package history

import (
	"fmt"
	"strings"
	"time"
)

// ParseSpan reads a time as people type it, in now's zone, and returns its first and last second: 18:42 is a whole
// minute. A time with no date is the latest such time that has begun.
func ParseSpan(text string, now time.Time) (first, last time.Time, err error) {
	const day, minute = 24 * time.Hour, "15:04"
	typed := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), "T", " ", 1)
	for _, form := range []struct {
		layout string
		length time.Duration
	}{
		{time.DateTime + "Z07:00", time.Second}, {time.DateTime, time.Second}, {time.DateOnly + " " + minute, time.Minute},
		{time.DateOnly, day}, {time.TimeOnly, time.Second}, {minute, time.Minute},
	} {
		if first, err = time.ParseInLocation(form.layout, typed, now.Location()); err != nil {
			continue
		}
		if first.Year() == 0 {
			first = time.Date(now.Year(), now.Month(), now.Day(), first.Hour(), first.Minute(), first.Second(), 0, now.Location())
			if first.After(now) {
				first = first.AddDate(0, 0, -1)
			}
		}
		return first, first.Add(form.length - time.Second), nil
	}
	return first, last, fmt.Errorf("%q is not a time like 18:42, 18:42:10, 2027-01-05 18:42 or 2027-01-05T18:42:10+01:00", text)
}
