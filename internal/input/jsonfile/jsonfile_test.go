package jsonfile

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

type sample struct {
	Count int
	Share float64
	Names []string
}

func TestAFileIsTheSameHoweverItWasEdited(t *testing.T) {
	want := sample{1000, 1.125, []string{"10.0"}}
	for _, text := range []string{
		`{"count": 1000, "share": 1.125, "names": ["10.0"]}`,
		"\ufeff{\"count\": 1000.0,\r\n\"share\": 1.125, \"names\": [\"10.0\",],}\r\n",
		`{"count": 1e3, /* or so */ "share": 1.125, "names": ["10.0"]} // The end.`,
	} {
		var got sample
		if err := Decode([]byte(text), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %v and the error %v", text, got, err)
		}
	}
}

func TestNothingInAFileIsIgnored(t *testing.T) {
	for text, cause := range map[string]string{
		"\n" + `{"count": 1, "Count": 2}`: `line 2: the object that starts here has the key "count" twice`,
		`{"cuont": 1}`:                    "cuont",
		`{"count": 1.5}`:                  "1.5",
		`{"count": 1.000}`:                "1.000",
		`{"count": 1} {"count": 2}`:       "line 1",
		"{\"count\": 1\n\"share\": 2}":    "line 2",
	} {
		if err := Decode([]byte(text), new(sample)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave the error %v", text, err)
		}
	}
}

// Standard JSON that is taken means what it does to encoding/json.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"a": [1e3, 10.0, -0, 0.5, "1.0"], "b": {"a": null}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want any
		if Decode(data, &got) == nil && json.Unmarshal(data, &want) == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("%q gave %v, want %v", data, got, want)
		}
	})
}
