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

// The simulator can replay a run only if the protocol reaches the world through World alone.
func TestTheProtocolHasNoWorldOfItsOwn(t *testing.T) {
	forbidden := []string{`"net"`, `"os"`, `"sync"`, `"syscall"`, `"crypto/rand"`, `"hash/maphash"`}
	clocks := []string{"Now", "Since", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker"}
	for _, dir := range []string{"*", "../clientcore"} {
		names, _ := filepath.Glob(filepath.Join(dir, "*.go"))
		for _, name := range slices.DeleteFunc(names, func(n string) bool { return strings.HasSuffix(n, "_test.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for n := range ast.Preorder(file) {
				switch n := n.(type) {
				case *ast.ImportSpec:
					if slices.Contains(forbidden, n.Path.Value) {
						t.Errorf("%s imports %s", name, n.Path.Value)
					}
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", name)
				case *ast.SelectorExpr:
					if pkg, ok := n.X.(*ast.Ident); ok && pkg.Name == "time" && slices.Contains(clocks, n.Sel.Name) {
						t.Errorf("%s calls time.%s", name, n.Sel.Name)
					}
				}
			}
		}
	}
}
