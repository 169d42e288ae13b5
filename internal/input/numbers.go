package input

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harborline/tideline/api"
)

var (
	// leadingNumber is decimal whatever its first digit. Its exponent is short, so that exact arithmetic stays cheap.
	leadingNumber = regexp.MustCompile(`^\+?(\d+(_\d+)*(\.\d*)?|\.\d+)([eE][+-]?\d{1,2})?`)
	// dottedThousands is a thousand and more in much of the world, and a fraction in the rest.
	dottedThousands = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
	leadingUnit     = regexp.MustCompile(`^\pL*`)
	perSecond       = regexp.MustCompile(`(?i)\s*(/\s*(s|sec|second)|ps)$`)
	inBits          = regexp.MustCompile(`([KMGTPE]i?b|(?i:bits?))$`)

	errTooLarge = errors.New("it is too large")
)

// cutNumber reads the number with which text starts, and returns the rest, trimmed.
func cutNumber(text, example string) (n *big.Rat, rest string, err error) {
	digits := leadingNumber.FindString(text)
	rest = text[len(digits):]
	n, ok := new(big.Rat).SetString(strings.ReplaceAll(digits, "_", ""))
	switch {
	case strings.HasPrefix(text, "-"):
		return nil, "", errors.New("it can't be negative")
	case !ok:
		return nil, "", errors.New("write it like " + example)
	case strings.HasPrefix(rest, ","):
		return nil, "", errors.New("a comma could mark thousands or a fraction: write 1500 or 1.5")
	}
	return n, Trim(rest), nil
}

func number(text, example string) (*big.Rat, error) {
	n, rest, err := cutNumber(text, example)
	if err == nil && rest != "" {
		err = errors.New("write it like " + example + ", in decimal digits and with no unit")
	}
	return n, err
}

// floor returns the whole part of n, which must fit in an int64.
func floor(n *big.Rat) (int64, error) {
	whole := new(big.Int).Quo(n.Num(), n.Denom())
	if !whole.IsInt64() {
		return 0, errTooLarge
	}
	return whole.Int64(), nil
}

// Count reads a whole number that is not negative.
func Count(text string) (uint64, error) {
	text = Trim(text)
	n, err := number(text, "10")
	switch {
	case err != nil:
		return 0, err
	case dottedThousands.MatchString(text):
		return 0, errors.New("a point could mark thousands or a fraction: write only digits")
	case !n.IsInt():
		return 0, errors.New("it must be a whole number")
	case !n.Num().IsUint64():
		return 0, errTooLarge
	}
	return n.Num().Uint64(), nil
}

// Number reads a number that is not negative, and may have a fraction.
func Number(text string) (float64, error) {
	n, err := number(Trim(text), "0.5")
	if err != nil {
		return 0, err
	}
	f, _ := n.Float64()
	if math.IsInf(f, 0) {
		return 0, errTooLarge
	}
	return f, nil
}

const day = 24 * time.Hour

var timeUnits = func() map[string]time.Duration {
	units := make(map[string]time.Duration)
	for unit, names := range map[time.Duration]string{
		time.Nanosecond:  "ns",
		time.Microsecond: "us µs μs",
		time.Millisecond: "ms msec millisecond milliseconds",
		time.Second:      "s sec secs second seconds",
		time.Minute:      "m min mins minute minutes",
		time.Hour:        "h hr hrs hour hours",
		day:              "d day days",
		7 * day:          "w wk week weeks",
		365 * day:        "y yr year years",
	} {
		for name := range strings.FieldsSeq(names) {
			units[name] = unit
		}
	}
	return units
}()

// Duration reads a length of time, like 500ms, 1h30m, 5 min or 7d. A day has 24 hours, and a year 365 days.
func Duration(text string) (time.Duration, error) {
	const example = "500ms, 10s, 5m, 24h or 7d"
	total := new(big.Rat)
	for rest, first := Trim(text), true; first || rest != ""; first = false {
		n, after, err := cutNumber(rest, example)
		if err != nil {
			return 0, err
		}
		name := leadingUnit.FindString(after)
		unit, known := timeUnits[strings.ToLower(name)]
		switch {
		case first && after == "" && n.Sign() == 0:
			return 0, nil
		case name == "":
			return 0, errors.New("a number needs a unit: write it like " + example)
		case name == "M":
			return 0, errors.New("the unit M could be minutes or months: write m for minutes, or 30d")
		case !known:
			return 0, fmt.Errorf("%q is not a unit of time: use ms, s, m, h, d, w or y", name)
		}
		total.Add(total, n.Mul(n, big.NewRat(int64(unit), 1)))
		rest = Trim(after[len(name):])
	}
	nanoseconds, err := floor(total)
	if nanoseconds == 0 && total.Sign() != 0 && err == nil {
		return 0, errors.New("it is under a nanosecond") // Zero often means a default.
	}
	return time.Duration(nanoseconds), err
}

// Size reads a number of bytes, like 4096, 64KB or 1.5GiB. KB is 1,000 bytes, and KiB or Ki is 1,024.
func Size(text string) (int64, error) {
	n, name, err := cutNumber(Trim(text), "4096, 64KB or 1.5GiB")
	if err != nil {
		return 0, err
	}
	unit, err := humanize.ParseBytes("1 " + name)
	if err != nil {
		return 0, fmt.Errorf("%q is not a unit of size: use B, KB, MB, GB or TB, or KiB, MiB, GiB or TiB", name)
	}
	bytes, err := floor(n.Mul(n, new(big.Rat).SetUint64(unit)))
	if err == nil && !n.IsInt() && (unit == 1 || bytes == 0) { // Zero often means no limit.
		return 0, errors.New("that is a fraction of a byte: give it a larger unit, like GiB")
	}
	return bytes, err
}

// Rate reads a number of bytes a second, like 100MiB or 100MB/s.
func Rate(text string) (int64, error) {
	size := perSecond.ReplaceAllString(Trim(text), "")
	switch {
	case strings.Contains(size, "/"):
		return 0, errors.New("give the rate for one second, like 100MB/s")
	case inBits.MatchString(size):
		return 0, errors.New("that unit could be bits: give bytes, like 100MB/s")
	}
	return Size(size)
}

// EventRate reads a number of events a second, like 500 or 500/s.
func EventRate(text string) (uint64, error) { return Count(perSecond.ReplaceAllString(Trim(text), "")) }

// Retention reads a positive Duration, or "forever".
func Retention(text string) (time.Duration, error) {
	if strings.EqualFold(strings.ReplaceAll(Trim(text), " ", ""), "forever") {
		return api.Forever, nil
	}
	d, err := Duration(text)
	if err != nil {
		return 0, fmt.Errorf("%w, or say forever", err)
	} else if d < time.Millisecond {
		return 0, errors.New("it must be positive, like 24h, or forever")
	}
	return d, nil
}
