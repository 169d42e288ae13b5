// Package input reads what people type and save: text, lists, names, addresses, numbers,
// durations, sizes and rates.
//
// It has one rule. An ordinary spelling gives the same result as the clean one, and a
// spelling with two plausible meanings is an error that names the cause and the fix.
// Errors don't repeat the text, since the caller knows where it came from, and it may be a secret.
//
// Package flags applies these readers to a command line and its variables, and package
// jsonfile reads JSON that people edit. They are apart so that the Go client doesn't link their libraries.
package input

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// BOM is the byte order mark, in UTF-8.
const BOM = "\ufeff"

// invisible reports whether r is a space, or a mark that editors and web pages leave in copied text.
func invisible(r rune) bool {
	return unicode.IsSpace(r) || unicode.Is(unicode.Bidi_Control, r) || r == '\ufeff' || r == '\u200b' || r == '\u2060'
}

// Trim removes spaces, line ends and byte order marks from both ends of a value.
func Trim(text string) string { return strings.TrimFunc(text, invisible) }

// decoder turns UTF-16 into UTF-8 if a byte order mark announces it, and drops the mark.
// Without a mark it changes nothing, so bytes that aren't text survive.
func decoder() transform.Transformer { return textunicode.BOMOverride(transform.Nop) }

// Decode returns r as UTF-8 without its byte order mark. It waits for r's first byte.
func Decode(r io.Reader) io.Reader {
	buffered := bufio.NewReader(r)
	first, err := buffered.Peek(1)
	switch {
	case err != nil:
		return failedReader{err}
	case first[0] < BOM[0]:
		// No mark begins so low. The decoder waits for three bytes, and would hold back a short first line of a pipe.
		return buffered
	}
	return transform.NewReader(buffered, decoder())
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

// Text returns the contents of a text file as UTF-8, without a byte order mark.
func Text(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(decoder(), data)
	if err == nil && bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("it has zero bytes, so it is binary, or UTF-16 without a byte order mark: save it as UTF-8 text")
	}
	return text, err
}

// ReadFile reads a text file.
func ReadFile(path string) ([]byte, error) { return readFile(path, Text) }

func readFile(path string, read func([]byte) ([]byte, error)) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if data, err = read(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data, nil
}

// ReadSecret reads a file that holds one word, such as a token.
func ReadSecret(path string) (string, error) {
	text, err := ReadFile(path)
	if err != nil {
		return "", err
	}
	words := strings.FieldsFunc(string(text), invisible)
	if len(words) != 1 {
		return "", fmt.Errorf("%s has %d words: it must hold the secret and nothing else", path, len(words))
	}
	if err := Unquoted(words[0]); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return words[0], nil
}

// Unquoted refuses a value with quotation marks around it. Some programs, such as
// docker with --env-file, pass on those that a shell would have removed.
func Unquoted(text string) error {
	const marks = "\"'“”‘’"
	if strings.TrimLeft(text, marks) != text && strings.TrimRight(text, marks) != text {
		return errors.New("the quotation marks around it would count as part of it: remove them")
	}
	return nil
}

// Path trims a path, and expands a leading ~ that no shell has. A path that exists
// just as it was given is kept, or a node could miss the data that it stored there.
func Path(text string) (string, error) {
	if _, err := os.Lstat(text); err == nil {
		return text, nil
	}
	text = Trim(text)
	if text != "~" && !strings.HasPrefix(text, "~/") {
		return text, nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, text[1:]), err
}
