package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheVersionIsTheChangelogsNewestOrLeadsOnFromIt(t *testing.T) {
	var out bytes.Buffer
	cmd := newVersionCommand()
	cmd.SetOut(&out)
	cmd.SetArgs([]string{"--json"})
	var printed struct{ Version string }
	if err := cmd.Execute(); err != nil || json.Unmarshal(out.Bytes(), &printed) != nil {
		t.Fatalf("it printed %q, %v", &out, err)
	}
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := string(regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)$`).FindSubmatch(changelog)[1])
	number, unreleased := strings.CutSuffix(printed.Version, "-dev")
	if !regexp.MustCompile(`^\d+\.\d+\.\d+$`).MatchString(number) || unreleased == (number == newest) {
		t.Errorf("the version is %q, and the changelog's newest release is %s", printed.Version, newest)
	}
}
