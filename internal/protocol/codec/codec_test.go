package codec

import (
	"reflect"
	"testing"
)

type message struct {
	List  []bool       `cbor:"1,keyasint,omitempty"`
	Pairs map[int]bool `cbor:"2,keyasint,omitempty"`
	Text  string       `cbor:"3,keyasint,omitempty"`
}

func TestWhateverIsEncodedCanBeDecoded(t *testing.T) {
	const many = 1<<17 + 1 // One more than the library allows by default.
	pairs := make(map[int]bool, many)
	for i := range many {
		pairs[i] = true
	}
	for name, want := range map[string]message{
		"a long list":              {List: make([]bool, many)},
		"a large map":              {Pairs: pairs},
		"text that is not Unicode": {Text: "\xff"},
	} {
		var got message
		if err := Decode(Append(nil, want), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s did not come back: %v", name, err)
		}
	}
}
