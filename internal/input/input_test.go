package input

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	textunicode "golang.org/x/text/encoding/unicode"
)

// The forms that every flag takes are walked in package cli. These are the readers' edges.

// check requires each text to give a value that prints as want, or an error that has the cause after "!".
func check[T any](t *testing.T, read func(string) (T, error), cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		got, err := read(text)
		if cause, refused := strings.CutPrefix(want, "!"); refused && (err == nil || !strings.Contains(err.Error(), cause)) ||
			!refused && (err != nil || fmt.Sprint(got) != want) {
			t.Errorf("%q gave %v and the error %v, want %s", text, got, err, want)
		}
	}
}

func TestDurations(t *testing.T) {
	check(t, Duration, map[string]string{
		"0": "0s", "0.0": "0s", "1.5d": "36h0m0s", "1y": "8760h0m0s", "1H30min": "1h30m0s", ".5s": "500ms", "1µs": "1µs", "2562047h": "2562047h0m0s",
		"": "!10s", "1h30": "!unit", "1h0": "!unit", "1 000s": "!unit", "1mo": "!not a unit", "1:30": "!unit", "PT5M": "!10s",
		"300y": "!too large", "0.1ns": "!nanosecond", "1h-5m": "!negative",
	})
}

func TestSizesAndCounts(t *testing.T) {
	check(t, Size, map[string]string{
		"0": "0", "64KB": "64000", "1.5GiB": "1610612736", "0.001GB": "1000000", "4.35MB": "4350000", "1E": "1000000000000000000", "1e3": "1000",
		"": "!64KB", "1,500GB": "!comma", "1.500": "!fraction", "1 000": "!unit", "0.0001KB": "!fraction", "GB": "!64KB",
	})
	check(t, Count, map[string]string{
		"0": "0", "08": "8", "1e6": "1000000", "18446744073709551615": "18446744073709551615",
		"": "!10", "18446744073709551616": "!too large", "1e999": "!digits", "10k": "!unit", "1 000": "!digits", "1/2": "!digits",
	})
}

func TestABackslashKeepsAStarOrACommaInAName(t *testing.T) {
	check(t, Name, map[string]string{`a\*`: "a*", "a*b": "a*b", "a,b": "a,b", `a\b`: `a\b`, "می\u200cروم": "می\u200cروم"})
	check(t, Prefix, map[string]string{"": "", "*": "", `a\*`: "a*", `a\**`: "a*", `a\,b*`: "a,b", "a**": "!star"})
	check(t, Grant, map[string]string{"*": "", "": "!'*'", " ": "!'*'"})
	check(t, Prefixes, map[string]string{"": "[]", `a\,b,c`: "[a,b c]", "a,,b": "!stray", "a,*": "[a ]"})
	check(t, func(text string) (string, error) {
		key, value, err := Pair(text)
		return key + "|" + value, err
	}, map[string]string{"k=": "k|", "tags=a,b": "tags|a,b", "q=a=b": "q|a=b", `dsn=host=a\,port=1`: "dsn|host=a,port=1", `j={"a":1,"b":"="}`: `j|{"a":1,"b":"="}`, "=v": "!KEY", "a=1, b=2": "!comma"})
}

func TestHTTPSIsNotForgotten(t *testing.T) {
	for text, want := range map[string]bool{"a:1": false, "http://a:1": false, "a:1,HTTPS://[::1]:2/": true} {
		if _, secure, err := Addrs(text); err != nil || secure != want {
			t.Errorf("%s: secure is %v, with the error %v", text, secure, err)
		}
	}
}

func utf16(text string) string {
	encoded, _ := textunicode.UTF16(textunicode.LittleEndian, textunicode.UseBOM).NewEncoder().String(text)
	return encoded
}

// inFile makes a reader of paths into one of contents.
func inFile[T any](t *testing.T, read func(string) (T, error)) func(string) (T, error) {
	path := filepath.Join(t.TempDir(), "file")
	return func(contents string) (T, error) {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		return read(path)
	}
}

func TestSecretFiles(t *testing.T) {
	check(t, inFile(t, ReadSecret), map[string]string{
		"abc": "abc", "abc\r\n\r\n": "abc", BOM + "abc\n": "abc", utf16("abc\r\n"): "abc",
		"\n": "!0 words", "Bearer abc": "!2 words", `"abc"`: "!quotation", utf16("abc")[2:]: "!UTF-16",
	})
}

func TestPEMFiles(t *testing.T) {
	block := func(b byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: bytes.Repeat([]byte{b}, 100)}))
	}
	a, b := block(1), block(2)
	both := a + b
	check(t, inFile(t, func(path string) (string, error) {
		blocks, err := ReadPEM(path)
		return string(blocks), err
	}), map[string]string{
		both: both, BOM + a + BOM + b: both, strings.TrimSpace(a) + strings.TrimSpace(b): both, "subject=a\n" + a + "subject=b\n" + b: both,
		strings.ReplaceAll(both, "\n", "\r\n"): both, strings.ReplaceAll("\n"+both, "\n", "\n    "): both, utf16(both): both,
		a + b[:80]: "!block 2", a[:80] + b: "!block 1", "": "!-----BEGIN", a + utf16(b): "!UTF-16",
	})
}

func TestAPathThatExistsIsKept(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("HOME", dir)
	if err := os.Mkdir(dir+"/old\r", 0o700); err != nil {
		t.Fatal(err)
	}
	check(t, Path, map[string]string{dir + "/old\r": dir + "/old\r", dir + "/new\r": dir + "/new", "~/data": dir + "/data", "~data": "~data", "": ""})
}

// Whatever Go takes as a duration means the same here, and whatever is taken here survives printing.
func FuzzDuration(f *testing.F) {
	for _, seed := range []string{"1h30m", "7 days", "1.5w", "0", ".1us", "9223372036854775807ns"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := Duration(text)
		// Go rounds each part by itself, in floating point.
		if want, bad := time.ParseDuration(text); bad == nil && want > 0 && (err == nil && (got-want).Abs() > time.Duration(len(text)) || err != nil && err != errTooLarge) {
			t.Fatalf("%q gave %v and the error %v, where Go has %v", text, got, err, want)
		}
		if again, bad := Duration(got.String()); err == nil && (got < 0 || again != got || bad != nil) {
			t.Fatalf("%q gave %v, and that gave %v and the error %v", text, got, again, bad)
		}
	})
}

// No reader panics, and what surrounds a value never changes its meaning.
func FuzzValues(f *testing.F) {
	for _, seed := range []string{"010", "1.5GiB/s", "web/*", `a\,b, c`, "k=v", "https://[::1]:1/", "eu 1", "\xff,"} {
		f.Add(seed)
	}
	readers := []func(string) string{
		printed(Count), printed(Number), printed(Duration), printed(Size), printed(Rate), printed(Bool),
		printed(Name), printed(Prefix), printed(Grant), printed(Prefixes), printed(Label),
		func(text string) string { return fmt.Sprint(Pair(text)) },
		func(text string) string { return fmt.Sprint(Addrs(text)) },
	}
	f.Fuzz(func(t *testing.T, text string) {
		for i, read := range readers {
			if clean, saved := read(text), read(BOM+" "+text+" \r\n"); clean != saved {
				t.Fatalf("reader %d: %q gave %s, and as it was saved %s", i, text, clean, saved)
			}
		}
		if prefix, err := Grant(text); err == nil && prefix == "" && Trim(text) != "*" {
			t.Fatalf("%q grants every name", text)
		}
		if addrs, _, err := Addrs(text); err == nil {
			if again, _, err := Addrs(strings.Join(addrs, ",")); err != nil || !slices.Equal(again, addrs) {
				t.Fatalf("%q gave %q, and that gave %q and the error %v", text, addrs, again, err)
			}
		}
	})
}

func printed[T any](read func(string) (T, error)) func(string) string {
	return func(text string) string { return fmt.Sprint(read(text)) }
}

// A file is refused, or has the very blocks that package pem finds in it, or more.
func FuzzPEM(f *testing.F) {
	f.Add([]byte("x\n-----BEGIN A-----\nAAAA\n-----END A----------BEGIN B-----\r\n-----END B-----"))
	f.Fuzz(func(t *testing.T, data []byte) {
		blocks, err := PEM(data)
		if err != nil {
			return
		}
		if again, err := PEM(blocks); err != nil || !bytes.Equal(again, blocks) {
			t.Fatalf("%q gave %q, and that gave %q and the error %v", data, blocks, again, err)
		}
		for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
			if len(block.Headers) == 0 && !bytes.Contains(blocks, pem.EncodeToMemory(block)) {
				t.Fatalf("%q lost the block %q", data, block.Type)
			}
		}
	})
}
