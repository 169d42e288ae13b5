package flags

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
)

// A kind is how one sort of value is read.
type kind struct {
	name string
	// read returns the clean form: one item, or any number for a flag that may be repeated.
	read func(text string) ([]string, error)
	// once is set if a second value would be meant as well as the first, and not in its place.
	once bool
	// takesFlags is set if the value may itself look like a flag.
	takesFlags bool
}

// one makes a kind from a reader of one value.
func one[T any](name string, read func(string) (T, error)) kind {
	return kind{name: name, read: func(text string) ([]string, error) {
		value, err := read(text)
		return []string{fmt.Sprint(value)}, err
	}}
}

func (k kind) onlyOnce() kind {
	k.once = true
	return k
}

var (
	word  = one("word", func(text string) (string, error) { return input.Trim(text), nil })
	exact = kind{name: "exact", takesFlags: true, read: func(text string) ([]string, error) { return []string{text}, nil }}
	pair  = one("pair", func(text string) (string, error) {
		key, value, err := input.Pair(text)
		return key + "=" + value, err
	})
	retention = one("retention", func(text string) (string, error) {
		_, err := input.Retention(text)
		return text, err
	})
	list  = one("list", func(text string) (string, error) { return strings.Join(input.List(text), ","), nil })
	addrs = one("addresses", func(text string) (string, error) {
		if input.Trim(text) == "" {
			return "", nil // A command that needs some says so.
		}
		addrs, _, err := input.Addrs(text)
		return strings.Join(addrs, ","), err
	})
)

// byType has the kinds of flags that aren't text, by pflag's name for their type.
var byType = table(map[string]kind{
	"bool":                               one("switch", input.Bool),
	"int int32 int64 uint uint32 uint64": one("count", input.Count),
	"float64":                            one("number", input.Number),
	"duration":                           one("duration", input.Duration),
	"SIZE":                               one("size", input.Size),
	"RETENTION":                          retention,
	"N":                                  one("events a second", input.EventRate),
	"RATE":                               one("rate", input.Rate),
})

// byPlaceholder has the kinds of text flags and of arguments. One like keep|drop is a choice.
var byPlaceholder = table(map[string]kind{
	"NAME S STREAM SERVICE INSTANCE GROUP": one("name", input.Name).onlyOnce(),
	"P PREFIX":                             one("prefix", input.Prefix).onlyOnce(),
	"ZONE":                                 one("label", input.Label),
	"FILE DIR WORKLOAD RECORDS":            one("path", input.Path),
	"HOST:PORT,...":                        addrs,
	"NODE,...":                             list,
	"HOST[,ALIAS...]":                      one("aliases", input.Aliases),
	"KEY=VALUE LOCK=TOKEN":                 pair.onlyOnce(),
	"HOST:PORT TOKEN CURSOR MARK KEY DOMAIN TIME I/N URL ID": word,
	"PAYLOAD VALUE FLAGS COMMAND":                            exact,
})

// byListPlaceholder has the kinds of flags that may be repeated.
var byListPlaceholder = table(map[string]kind{
	"PREFIX":            one("grant", input.Grant),
	"PREFIX,...":        {name: "prefixes", read: input.Prefixes},
	"KEY=VALUE K=V":     pair,
	"DIR":               one("path", input.Path),
	"NAME,... NODE,...": {name: "list", read: func(text string) ([]string, error) { return input.List(text), nil }},
})

// table gives each of the words in a key an entry of its own.
func table(groups map[string]kind) map[string]kind {
	kinds := make(map[string]kind)
	for keys, k := range groups {
		for key := range strings.FieldsSeq(keys) {
			kinds[key] = k
		}
	}
	return kinds
}

// lookUp gives an unknown key the mildest kind. A test of the commands fails on it.
func lookUp(kinds map[string]kind, key string) (k kind, known bool) {
	if k, known = kinds[key]; !known {
		k = word
	}
	return k, known
}

func kindOf(f *pflag.Flag) (k kind, known bool) {
	placeholder, _ := pflag.UnquoteUsage(f)
	switch f.Value.Type() {
	case "string":
		return kindOfText(placeholder)
	case "stringArray", "stringSlice":
		return lookUp(byListPlaceholder, placeholder)
	}
	return lookUp(byType, f.Value.Type())
}

func kindOfText(placeholder string) (k kind, known bool) {
	if choices := strings.Split(placeholder, "|"); len(choices) > 1 {
		return one("choice", func(text string) (string, error) {
			if input.Trim(text) == "" {
				return "", nil // A command that needs one says so.
			}
			return input.Choice(text, choices...)
		}), true
	}
	return lookUp(byPlaceholder, placeholder)
}

// kindOfArgument is kindOfText, except that the argument KEY is the name of a value. A flag's KEY is any word.
func kindOfArgument(placeholder string) (k kind, known bool) {
	if placeholder == "KEY" {
		placeholder = "NAME"
	}
	return kindOfText(placeholder)
}

// Kind names how a flag is read. It is "" if this package doesn't know the flag's type or placeholder.
func Kind(f *pflag.Flag) string { return kindName(kindOf(f)) }

// ArgumentKind is Kind for a placeholder from Arguments.
func ArgumentKind(placeholder string) string { return kindName(kindOfArgument(placeholder)) }

func kindName(k kind, known bool) string {
	if !known {
		return ""
	}
	return k.name
}

// Choices returns the words that a flag takes, or nil if it isn't a choice.
func Choices(f *pflag.Flag) []string {
	if placeholder, _ := pflag.UnquoteUsage(f); Kind(f) == "choice" {
		return strings.Split(placeholder, "|")
	}
	return nil
}

// Size is a flag for a number of bytes, like 4096, 64KB or 1.5GiB.
type Size int64

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	n, err := input.Size(text)
	*s = Size(n)
	return err
}

func (s *Size) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

// Type implements pflag.Value.
func (*Size) Type() string { return "SIZE" }

// Rate is a flag for a number of bytes a second, like 100MiB or 100MB/s.
type Rate struct{ Size }

// Type implements pflag.Value.
func (*Rate) Type() string { return "RATE" }

// EventRate is a flag for a number of events a second.
type EventRate uint64

// Set implements pflag.Value.
func (r *EventRate) Set(text string) error {
	n, err := input.EventRate(text)
	*r = EventRate(n)
	return err
}

func (r *EventRate) String() string { return fmt.Sprint(uint64(*r)) }

// Type implements pflag.Value.
func (*EventRate) Type() string { return "N" }

// Retention is a flag for a duration that may be "forever".
type Retention time.Duration

// Set implements pflag.Value.
func (r *Retention) Set(text string) error {
	d, err := input.Retention(text)
	*r = Retention(d)
	return err
}

func (r *Retention) String() string {
	if *r == 0 {
		return "0"
	}
	return api.FormatRetention(time.Duration(*r))
}

// Type implements pflag.Value.
func (*Retention) Type() string { return "RETENTION" }
