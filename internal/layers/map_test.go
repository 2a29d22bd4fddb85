package layers

import (
	"go/ast"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"unicode"
)

func TestTheMapNamesEveryPackage(t *testing.T) {
	page, err := os.ReadFile("../../ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "## The folders")
	section, _, _ = strings.Cut(section, "\n## ")
	words := strings.FieldsFunc(section, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	each(t, func(pkg, _ string, _ *ast.File) {
		if name := path.Base(pkg); within(pkg)("internal") && !slices.Contains(words, name) {
			t.Errorf(`add %s to "The folders" in ARCHITECTURE.md`, pkg)
			words = append(words, name) // once is enough
		}
	})
}
