package input

import (
	"fmt"
	"strings"
	"time"
)

// Moment reads a time in RFC 3339, or a duration before now, such as "2h" or "2h ago".
func Moment(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	// RFC 3339 also allows a space for its T, and lower case.
	if at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1))); err == nil {
		return at, nil
	}
	if ago, err := Duration(strings.TrimSuffix(text, " ago")); err == nil {
		return now.Add(-ago.Abs()), nil
	}
	return time.Time{}, fmt.Errorf("%q is not a time like 2027-01-08T14:00:00Z, or a duration like 2h", text)
}
