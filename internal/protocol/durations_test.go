package protocol

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A duration that is declared beside its use escapes the tests of how the durations relate.
func TestDurationsAreDeclaredOnlyInTheTimingFiles(t *testing.T) {
	for _, dir := range []string{"*", "../clientcore"} {
		names, _ := filepath.Glob(filepath.Join(dir, "*.go")) // The pattern is well formed.
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") || filepath.Dir(name) == "timing" || name == "../clientcore/timing.go" {
				continue
			}
			for _, at := range durationsIn(t, name, nil) {
				t.Errorf("%v: move this duration to package timing, or to session/timing.go", at)
			}
		}
	}
}

func TestDurationsAreToldFromConversions(t *testing.T) {
	for expression, want := range map[string]int{
		"time.Second":                           1,
		"2 * 3 * time.Millisecond":              1,
		"time.Second / 2":                       1,
		"time.Duration(5e6)":                    1,
		"now-since > time.Minute":               1,
		"time.Duration(ttl) * time.Millisecond": 0,
		"ttl / time.Millisecond":                0,
		"time.Duration(0)":                      0,
	} {
		if got := len(durationsIn(t, "example.go", "package p; var _ = "+expression)); got != want {
			t.Errorf("found %d durations in %s, want %d", got, expression, want)
		}
	}
}

// durationsIn returns where a file writes out a length of time. A unit that only
// converts a variable is not one. source is as for parser.ParseFile.
func durationsIn(t *testing.T, name string, source any) (found []token.Position) {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, 0)
	if err != nil {
		t.Fatal(err)
	}
	conversions := map[ast.Node]bool{}
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.ValueSpec:
			return n.Names[0].Name != "UnknownStaleness" // It stands for "for ever", and times nothing.
		case *ast.BinaryExpr:
			if n.Op == token.MUL || n.Op == token.QUO {
				conversions[n.X], conversions[n.Y] = hasName(n.Y), hasName(n.X)
			}
		case *ast.CallExpr:
			if isFromTime(n.Fun, "Duration") && !hasName(n.Args[0]) && !isZero(n.Args[0]) {
				found = append(found, files.Position(n.Pos()))
			}
		case *ast.SelectorExpr:
			if isFromTime(n, "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour") && !conversions[n] {
				found = append(found, files.Position(n.Pos()))
			}
		}
		return true
	})
	return found
}

func isFromTime(e ast.Expr, names ...string) bool {
	selector, ok := e.(*ast.SelectorExpr)
	if !ok {
		return false
	}
	pkg, ok := selector.X.(*ast.Ident)
	return ok && pkg.Name == "time" && slices.Contains(names, selector.Sel.Name)
}

// hasName reports whether an expression is more than arithmetic on literals.
func hasName(e ast.Expr) bool {
	for n := range ast.Preorder(e) {
		if _, ok := n.(*ast.Ident); ok {
			return true
		}
	}
	return false
}

func isZero(e ast.Expr) bool {
	literal, ok := e.(*ast.BasicLit)
	return ok && literal.Value == "0"
}
