package repo

import (
	"strings"
	"testing"
)

// retiredWords has words that the project has dropped, by the one that has taken their place.
var retiredWords = map[string][]string{
	"tenant":       {"family of tokens", "families of tokens", "token family", "token's family"},
	"clientcore":   {"internal/session"},
	"coverage":     {"package tally", "tally.Branch"},
	"RaftStatus":   {"peer.Standing"},
	"RetentionPin": {"shardmap.Hold"},
	"attestation":  {"writersWord"},
	"TokensStale":  {"tokenInDoubt"},
	"stubsKey":     {"strayKey"},
	"DedupEntries": {"Tuning.RememberedWrites"},
}

// The journal is exempt, since it tells of the code as it was.
func TestRetiredWordsStayOut(t *testing.T) {
	for _, name := range append(files(t, ".go"), files(t, ".md")...) {
		if strings.HasPrefix(name, "journal/") || name == "test/repo/words_test.go" {
			continue
		}
		text := readText(t, name)
		for instead, words := range retiredWords {
			for _, word := range words {
				if strings.Contains(text, word) {
					t.Errorf("%s says %q: use %s", name, word, instead)
				}
			}
		}
	}
}
