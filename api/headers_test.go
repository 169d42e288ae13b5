package api

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
)

func TestHeadersAreKeptOrRefusedWithTheCause(t *testing.T) {
	many := map[string]string{}
	for i := range MaxHeaders + 1 {
		many[fmt.Sprint(i)] = ""
	}
	for _, c := range []struct {
		headers map[string]string
		refusal string
	}{
		{nil, ""},
		{map[string]string{"Trace": "a=b c\n", "trace": "", "größe": "é"}, ""},
		{map[string]string{"k": strings.Repeat("v", MaxHeaderBytes-1)}, ""},
		{map[string]string{"k": strings.Repeat("v", MaxHeaderBytes)}, "4096 bytes"},
		{many, "64 headers"},
		{map[string]string{"": "v"}, "has 0 bytes"},
		{map[string]string{"a b": "v"}, "without spaces"},
		{map[string]string{"a=b": "v"}, "use no ="},
		{map[string]string{"k": "\xff"}, "not UTF-8"},
	} {
		encoded := EncodeHeaders(c.headers)
		if err := CheckHeaders(encoded); (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%.40q gave %v", c.headers, err)
		}
		if got := DecodeHeaders(encoded); !maps.Equal(got, c.headers) {
			t.Errorf("%.40q came back as %.40q", c.headers, got)
		}
	}
}

// Whatever passes has no two headers of one name, so no reader can take it differently from another.
func FuzzCheckHeaders(f *testing.F) {
	f.Add(EncodeHeaders(map[string]string{"a": "1", "b": ""}))
	f.Add([]byte("\x01a\x011\x01a\x012"))
	f.Add([]byte("\x01a\x05"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		headers := DecodeHeaders(encoded)
		if CheckHeaders(encoded) != nil {
			return
		}
		for name, value, rest, ok := cutHeader(encoded); ok; name, value, rest, ok = cutHeader(rest) {
			if !bytes.Equal([]byte(headers[string(name)]), value) {
				t.Fatalf("%q gave %q", encoded, headers)
			}
		}
	})
}
