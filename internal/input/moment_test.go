package input

import (
	"testing"
	"time"
)

func TestAMomentIsATimeOrADurationAgo(t *testing.T) {
	want := time.Date(2027, 1, 8, 14, 0, 0, 0, time.UTC)
	now := want.Add(2 * time.Hour)
	for _, text := range []string{"2027-01-08T14:00:00Z", "2027-01-08 15:00:00+01:00", "2027-01-08t14:00:00.000z", "2h", "2h ago", " 120min "} {
		if got, err := Moment(text, now); err != nil || !got.Equal(want) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "14:00", "2027-01-08T14:00:00", "yesterday"} {
		if got, err := Moment(text, now); err == nil {
			t.Errorf("%q is %v", text, got)
		}
	}
}
