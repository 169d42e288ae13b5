package input

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// dateTimeZone matches RFC 3339, and how date, git and databases print the same: with spaces, no seconds, or a shorter zone.
var dateTimeZone = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:T| +)(\d\d:\d\d)(:\d\d(?:[.,]\d+)?)? *(.*)$`)

// utcOffset matches such a zone. A name may follow the offset, which decides.
var utcOffset = regexp.MustCompile(`^(?:Z|UTC|GMT|([+-]\d\d)(?::?(\d\d))?(?: +[A-Z]+)?)$`)

// Time reads a date, a time and a zone.
func Time(text string) (time.Time, error) {
	parts := dateTimeZone.FindStringSubmatch(strings.ToUpper(Trim(text)))
	if parts == nil {
		return time.Time{}, errors.New("write it like 2027-01-08T14:00:00Z")
	}
	zone := utcOffset.FindStringSubmatch(parts[4])
	switch {
	case parts[4] == "":
		return time.Time{}, errors.New("it has no zone: add Z for UTC, or an offset like +01:00")
	case zone == nil:
		return time.Time{}, fmt.Errorf("the zone %q could mean several: give Z for UTC, or an offset like +01:00", parts[4])
	}
	at, err := time.Parse(time.RFC3339, parts[1]+"T"+parts[2]+cmp.Or(parts[3], ":00")+cmp.Or(zone[1], "+00")+":"+cmp.Or(zone[2], "00"))
	if err != nil {
		return time.Time{}, errors.New("its month, day, hour, minute, second or offset is out of range")
	}
	return at, nil
}

// Moment reads a Time, or a duration before now, such as "2h" or "2h ago".
func Moment(text string, now time.Time) (time.Time, error) {
	text = Trim(text)
	if dateTimeZone.MatchString(strings.ToUpper(text)) {
		at, err := Time(text)
		if err != nil {
			err = fmt.Errorf("%q is not a time, since %w", text, err)
		}
		return at, err
	}
	ago, err := Duration(strings.TrimSuffix(text, " ago"))
	switch {
	case err != nil:
		return time.Time{}, fmt.Errorf("%q is not a time like 2027-01-08T14:00:00Z, or a duration like 2h", text)
	case strings.Contains(text, "+"):
		return time.Time{}, fmt.Errorf("%q could be ahead or ago: leave the + out for that long ago, or give a time like 2027-01-08T14:00:00Z", text)
	}
	return now.Add(-ago), nil
}
