package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestAListOfTokensIsTakenWholeWithItsMakersOrNotAtAll(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	create := func(text string) *process {
		path := filepath.Join(t.TempDir(), "tokens.json")
		check(t, os.WriteFile(path, []byte(text), 0o600))
		return c.start("token", "create", "--from", path, "--certs", c.Node(0).Certs())
	}
	const good = `{"name": "good", "read": ["a/"]}`
	for _, text := range []string{
		`{"name": "x", "read": ["a/"], "expiry": "2999-01-01T00:00:00Z"}`,
		`{"name": "x", "read": ["a/"], "read": [""]}`,
		good + "}\n" + `{"name": "x", "read": ["a/"]}`,
		good + "]",
		good + good,
	} {
		create(text).finish(2)
	}

	end := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	create(fmt.Sprintf(`{"name": "worker", "serial": 90, "maker": 80, "read": ["a/b/"], "expires": %[1]q}
		{"name": "team", "serial": 70, "admin": ["a/"], "expires": %[1]q}
		{"name": "lead", "serial": 80, "maker": 70, "admin": ["a/b/"], "expires": %[1]q}`, end)).finish(0)
	tokens, err := c.admin.Tokens(deadline(t))
	check(t, err)
	if len(tokens) != 4 || tokens[1].Maker != 0 || tokens[2].Maker != tokens[1].Serial || tokens[3].Maker != tokens[2].Serial {
		t.Errorf("the tokens are %+v", tokens)
	}
}
