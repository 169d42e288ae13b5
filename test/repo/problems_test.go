package repo

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
)

func TestEachKindOfProblemHasItsAlertAndItsRowInTheDocs(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile("../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	rules, docs := read("deploy/alerts.yaml"), read("docs/monitoring.md")
	for _, kind := range api.ProblemKinds {
		rule := regexp.MustCompile(`(?s)alert: ` + kind.Alert + `\n.*?severity: (\w+)`).FindStringSubmatch(rules)
		if rule == nil || rule[1] != kind.Severity || strings.Contains(rule[0], "kind=~") && !strings.Contains(rule[0], kind.Name) {
			t.Errorf("deploy/alerts.yaml has no %s rule %s for %s", kind.Severity, kind.Alert, kind.Name)
		}
		row := fmt.Sprintf("(?m)^\\| `%s` \\| %s \\|.*\\| %s \\|$", kind.Name, kind.Severity, strings.TrimPrefix(kind.Alert, "Tideline"))
		if !regexp.MustCompile(row).MatchString(docs) {
			t.Errorf("docs/monitoring.md has no row that matches %s", row)
		}
	}
}
