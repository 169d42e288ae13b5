package input

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Time reads a time in RFC 3339, which also allows a space for its T, and lower case.
func Time(text string) (time.Time, error) {
	at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(strings.TrimSpace(text), " ", "T", 1)))
	if err != nil {
		return time.Time{}, errors.New("give a date, a time and a zone, like 2027-01-08T14:00:00Z")
	}
	return at, nil
}

// Moment reads a time in RFC 3339, or a duration before now, such as "2h" or "2h ago".
func Moment(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if at, err := Time(text); err == nil {
		return at, nil
	}
	if ago, err := Duration(strings.TrimSuffix(text, " ago")); err == nil {
		return now.Add(-ago.Abs()), nil
	}
	return time.Time{}, fmt.Errorf("%q is not a time like 2027-01-08T14:00:00Z, or a duration like 2h", text)
}
