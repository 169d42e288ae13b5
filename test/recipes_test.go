package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestTheRecipesRunAsWritten(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	page, err := os.ReadFile("../docs/recipes.md")
	check(t, err)
	path := filepath.Dir(clustertest.Binary(t)) + string(filepath.ListSeparator) + os.Getenv("PATH")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		bash := exec.CommandContext(deadline(t), "bash", "-eo", "pipefail", "-c", string(block[1]))
		bash.Env = append(os.Environ(), "PATH="+path, "TIDELINE_TIMEOUT="+patience.String(), "TIDELINE_ADDR="+strings.Join(c.addrs, ","))
		if out, err := bash.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", block[1], err, out)
		}
	}
	for stream, want := range map[string][]string{"orders/17": {"placed"}, "accounts/7": {"opened", "paid 10"}, "reports": {"done"}, "users/42/logins": nil} {
		var got []string
		for _, e := range c.read(stream) {
			got = append(got, e.Data)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s has %q, want %q", stream, got, want)
		}
	}
}
