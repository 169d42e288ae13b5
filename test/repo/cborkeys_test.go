package repo

import (
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"strings"
	"testing"
)

// The CBOR library silently leaves out both fields that share a key, and two changes can each take the next free one.
func TestNoTwoFieldsShareACBORKey(t *testing.T) {
	tagged := 0
	for _, name := range files(t, ".go") {
		text := readText(t, name)
		if !strings.Contains(text, "`cbor:") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		check(t, err)
		for node := range ast.Preorder(file) {
			structure, ok := node.(*ast.StructType)
			if !ok {
				continue
			}
			seen := map[string]bool{}
			for _, field := range structure.Fields.List {
				if field.Tag == nil {
					continue
				}
				key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ",")
				if key == "" || key == "-" {
					continue
				}
				if seen[key] || len(field.Names) > 1 {
					t.Errorf("%s: %v shares the key %s with another field", name, field.Names, key)
				}
				seen[key] = true
				tagged++
			}
		}
	}
	if tagged == 0 {
		t.Error("no field has a key")
	}
}
