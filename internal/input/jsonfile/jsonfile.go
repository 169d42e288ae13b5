// Package jsonfile reads JSON as people edit it: in any encoding that input.Text takes,
// with comments and trailing commas, and with whole numbers written like 10.0 or 1e6.
// Whatever would be ignored is an error: an unknown key, a repeated one, or text after the end.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tailscale/hujson"

	"github.com/harborline/tideline/internal/input"
)

// Decode fills v from the contents of a file.
func Decode(data []byte, v any) error {
	text, err := input.Text(data)
	if err != nil {
		return err
	}
	// The parser wants a newline after a last comment.
	tree, err := hujson.Parse(append(text, '\n'))
	if err != nil {
		return errors.New(strings.TrimPrefix(err.Error(), "hujson: "))
	}
	for value := range tree.All() {
		if err := tidy(value); err != nil {
			return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:value.StartOffset], []byte("\n")), err)
		}
	}
	tree.Standardize()
	decoder := json.NewDecoder(bytes.NewReader(tree.Pack()))
	decoder.DisallowUnknownFields()
	return decoder.Decode(v)
}

// tidy rewrites a whole number in plain digits, and refuses an object that repeats a key.
func tidy(value *hujson.Value) error {
	switch v := value.Value.(type) {
	case hujson.Literal:
		if n, err := input.Count(string(v)); v.Kind() == '0' && err == nil {
			value.Value = hujson.Literal(strconv.FormatUint(n, 10))
		}
	case *hujson.Object:
		seen := make(map[string]bool)
		for _, member := range v.Members {
			key := strings.ToLower(member.Name.Value.(hujson.Literal).String()) // As encoding/json matches them.
			if seen[key] {
				return fmt.Errorf("the object that starts here has the key %q twice", key)
			}
			seen[key] = true
		}
	}
	return nil
}
