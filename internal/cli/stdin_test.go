package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func linesOf(ctx context.Context, r io.Reader) (lines []string, err error) {
	err = eachLine(ctx, r, func(line []byte) error {
		lines = append(lines, string(line))
		return nil
	})
	return lines, err
}

func TestALastLineNeedsNoNewline(t *testing.T) {
	lines, err := linesOf(t.Context(), iotest.DataErrReader(strings.NewReader("a\r\n\nb")))
	if err != nil || !slices.Equal(lines, []string{"a", "", "b"}) {
		t.Errorf("got %q and %v", lines, err)
	}
}

func TestALineThatAReadErrorCutShortIsNotAppended(t *testing.T) {
	reset := errors.New("reset")
	input := io.MultiReader(strings.NewReader("pay 100\npay 1"), iotest.ErrReader(reset))
	lines, err := linesOf(t.Context(), iotest.DataErrReader(input))
	if !errors.Is(err, reset) || !slices.Equal(lines, []string{"pay 100"}) {
		t.Errorf("got %q and %v", lines, err)
	}
}

func TestAnInputThatEndsJustAheadOfAnInterruptIsNotWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		interruptedSoon := func() context.Context {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(20*time.Millisecond, cancel)
			return ctx
		}
		if events, err := readBatch(interruptedSoon(), strings.NewReader("open\npay\n")); err == nil {
			t.Errorf("%q passed for a whole batch", events)
		}
		lines, err := linesOf(interruptedSoon(), strings.NewReader("pay 100\npay 1"))
		if err == nil || !slices.Equal(lines, []string{"pay 100"}) {
			t.Errorf("got %q and %v", lines, err)
		}
	})
}

func TestLinesAreTheSameHoweverTheyWereSaved(t *testing.T) {
	for name, text := range map[string]string{
		"a byte order mark":  "\ufeffa\r\né\r\n",
		"two files, joined":  "\ufeffa\n\ufeffé\n",
		"UTF-16":             "\xff\xfea\x00\r\x00\n\x00\xe9\x00",
		"UTF-16, big-endian": "\xfe\xff\x00a\x00\n\x00\xe9\x00\n",
	} {
		if lines, err := linesOf(t.Context(), iotest.OneByteReader(strings.NewReader(text))); err != nil || !slices.Equal(lines, []string{"a", "é"}) {
			t.Errorf("%s: got %q and %v", name, lines, err)
		}
	}
}

func TestLinesThatAreNotTextKeepTheirBytes(t *testing.T) {
	want := []string{"\xff\x00\xe9", "\xfe\xff"}
	if lines, err := linesOf(t.Context(), strings.NewReader(strings.Join(want, "\n"))); err != nil || !slices.Equal(lines, want) {
		t.Errorf("got %q and %v", lines, err)
	}
}

func TestAShortFirstLineDoesNotWaitForASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		go io.WriteString(w, "a\n")
		seen := errors.New("seen")
		if err := eachLine(t.Context(), r, func([]byte) error { return seen }); err != seen {
			t.Error(err)
		}
	})
}

func TestAnInterruptEndsTheWaitForAnInputThatStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, read := range []func(context.Context, io.Reader) ([][]byte, error){readBatch, readRaw} {
			input, writer := io.Pipe()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			time.AfterFunc(time.Hour, func() { writer.Close() })
			began := time.Now()
			if _, err := read(ctx, input); err != errInterrupted || time.Since(began) > time.Minute {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
			cancel()
			writer.Close()
		}
	})
}
