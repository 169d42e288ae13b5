package input

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Names may hold stars and commas, which people also write for patterns and lists.
// A backslash before one says that the character itself is meant.
var (
	unescape   = strings.NewReplacer(`\*`, "*", `\,`, ",").Replace
	dropEscape = strings.NewReplacer(`\*`, "_", `\,`, "_").Replace
)

// Name reads the name of one stream, service, instance, token or cursor.
func Name(text string) (string, error) {
	text = Trim(text)
	if strings.HasSuffix(dropEscape(text), "*") {
		return "", errors.New(`this takes one exact name, not a pattern: write \* if the name really ends in a star`)
	}
	return unescape(text), nil
}

// Prefix reads the start of some names. It may end in a star, so "" and "*" both mean every name.
func Prefix(text string) (string, error) {
	text = Trim(text)
	bare := dropEscape(text)
	if strings.HasSuffix(bare, "*") {
		text, bare = text[:len(text)-1], bare[:len(bare)-1]
	}
	switch {
	case strings.Contains(bare, "*"):
		return "", errors.New(`a prefix may have a star only at its end: write \* for a star in a name`)
	case strings.Contains(bare, ","):
		return "", errors.New(`a comma could separate two prefixes, or be part of one: give them one at a time, or write \, for a comma in a name`)
	case strings.ContainsFunc(bare, unicode.IsSpace):
		return "", errors.New("no name has a space in it: give one prefix at a time")
	}
	return unescape(text), nil
}

// Grant reads a prefix over which rights are given. It can't be empty, or a variable
// that a script forgot to set would grant every name.
func Grant(text string) (string, error) {
	if Trim(text) == "" {
		return "", errors.New("give a prefix, or '*' for every name")
	}
	return Prefix(text)
}

// Prefixes reads a list of prefixes. An empty one could mean none or every name, and is refused.
func Prefixes(text string) (prefixes []string, err error) {
	if Trim(text) != "" && slices.ContainsFunc(strings.Split(dropEscape(text), ","), func(s string) bool { return Trim(s) == "" }) {
		return nil, errors.New("it has an empty prefix, which would match every name: look for a stray comma")
	}
	prefixes = List(text)
	for i := range prefixes {
		if prefixes[i], err = Prefix(prefixes[i]); err != nil {
			return nil, err
		}
	}
	return prefixes, nil
}

// List splits text at commas, spaces and line ends, and leaves out empty items.
func List(text string) (items []string) {
	start := 0
	for i, r := range text + "," {
		escaped := r == ',' && i < len(text) && strings.HasSuffix(text[:i], `\`)
		if (r == ',' || unicode.IsSpace(r)) && !escaped {
			if item := Trim(text[start:i]); item != "" {
				items = append(items, item)
			}
			start = i + len(string(r))
		}
	}
	return items
}

// Label reads a word that is only ever compared with others, such as a zone. Nothing
// else would show a misspelt one, so it refuses what a person could not see or didn't mean.
func Label(text string) (string, error) {
	text = strings.Join(strings.FieldsFunc(Trim(text), unicode.IsSpace), " ")
	for _, r := range text {
		if !unicode.IsPrint(r) || r == unicode.ReplacementChar {
			return "", fmt.Errorf("it has the invisible or invalid character %U: type it again", r)
		}
	}
	return text, Unquoted(text)
}

var anotherPair = regexp.MustCompile(`,\s*[\pL\pN_./-]+\s*=`)

// Pair reads one KEY=VALUE. A value may have commas, unless what follows one looks like another pair.
func Pair(text string) (key, value string, err error) {
	key, value, found := strings.Cut(text, "=")
	if key = Trim(key); !found || key == "" {
		return "", "", errors.New("use KEY=VALUE")
	}
	if anotherPair.MatchString(dropEscape(value)) {
		return "", "", errors.New(`a comma could separate two pairs, or be part of the value: repeat the flag for each pair, or write \, for a comma in a value`)
	}
	return key, strings.ReplaceAll(Trim(value), `\,`, ","), nil
}

// synonyms has other programs' words for our choices.
var synonyms = map[string]string{"warning": "warn"}

// Choice reads one of a few lower-case words, in any case.
func Choice(text string, choices ...string) (string, error) {
	word := strings.ToLower(Trim(text))
	for _, choice := range choices {
		if word == choice || synonyms[word] == choice {
			return choice, nil
		}
	}
	last := len(choices) - 1
	return "", fmt.Errorf("use %s or %s", strings.Join(choices[:last], ", "), choices[last])
}

// Bool reads a switch.
func Bool(text string) (bool, error) {
	switch strings.ToLower(Trim(text)) {
	case "true", "t", "yes", "y", "on", "1":
		return true, nil
	case "false", "f", "no", "n", "off", "0":
		return false, nil
	}
	return false, errors.New("use true or false")
}
