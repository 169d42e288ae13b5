package input

import (
	"strings"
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

func TestATimeIsTakenAsOtherProgramsPrintIt(t *testing.T) {
	want := time.Date(2027, 1, 8, 14, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-08T15:00:00+0100", "2027-01-08 15:00:00+01", "2027-01-08 15:00:00 +0100", "2027-01-08 14:00:00 UTC", "2027-01-08T14:00Z",
		"2027-01-08 08:30:00,000-05:30", "2027-01-08 15:00:00 +0100 CET", "2027-01-08 14:00 gmt\r\n",
	} {
		if got, err := Time(text); err != nil || !got.Equal(want) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

func TestAMomentThatIsRefusedIsToldWhy(t *testing.T) {
	for text, cause := range map[string]string{
		"+1h": "ahead or ago", "+1h ago": "ahead or ago", "1h +30m": "ahead or ago", "2027-01-08 14:00:00": "no zone",
		"2027-01-08 14:00:00 CST": `"CST" could mean several`, "2027-01-08 14:00 UTC+1": "could mean several", "2027-02-30T14:00:00Z": "out of range",
	} {
		if got, err := Moment(text, time.Now()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}
