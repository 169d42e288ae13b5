package cli

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestALogInJSONSaysInJSONThatLinesWereDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, out := io.Pipe()
		w := newLogWriter(out, true)
		defer close(w.lines)
		for range 2 * logBacklog {
			io.WriteString(w, "{}\n")
		}
		notices := 0
		go func() {
			for lines := bufio.NewScanner(reader); lines.Scan(); {
				if !json.Valid(lines.Bytes()) {
					t.Errorf("a line is %q", lines.Text())
				}
				notices += strings.Count(lines.Text(), "dropped")
			}
		}()
		synctest.Wait()
		io.WriteString(w, "{}\n")
		synctest.Wait()
		if out.Close(); notices != 1 {
			t.Errorf("it said so %d times", notices)
		}
	})
}
