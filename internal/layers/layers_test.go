// Package layers holds the tree to the shape that ARCHITECTURE.md draws.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/tidewater-freight/tideline/"

// layers lists the folders from the bottom up. A package may import those in its
// own folder and those in folders listed before it.
var layers = []string{
	"api", "client",
	"internal/base", "internal/crdt", "internal/codec", "internal/storage", "internal/protocol",
	"internal/replica", "internal/daemon", "internal/server", "internal/dev", "internal/cli",
	"cmd", "embedded",
	"lab", // last, so that no part of a depot's program can import it
}

// simulated folders run inside the simulator, which can replay a history only
// if time, chance and concurrency all reach them from outside.
var simulated = strings.Fields("internal/base internal/crdt internal/codec internal/storage internal/protocol internal/replica")

// realWorld are the packages in those folders whose job is to touch the real world.
var realWorld = strings.Fields("internal/base/vfs internal/base/host internal/storage/importer")

func within(pkg string) func(folder string) bool {
	return func(folder string) bool { return pkg == folder || strings.HasPrefix(pkg, folder+"/") }
}

func layerOf(pkg string) int { return slices.IndexFunc(layers, within(pkg)) }

// each visits the files, other than tests, of every package in a layer.
// It names a package by its folder, such as internal/storage/wal.
func each(t *testing.T, visit func(pkg, name string, file *ast.File)) {
	for _, root := range []string{"api", "client", "embedded", "internal", "cmd", "lab"} {
		err := filepath.WalkDir(filepath.Join("../..", root), func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "testdata") || strings.Contains(name, "node_modules") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
			if err == nil {
				visit(path.Dir(strings.TrimPrefix(filepath.ToSlash(name), "../../")), name, file)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func imports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		p, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, p)
	}
	return paths
}

func TestImportsPointDown(t *testing.T) {
	each(t, func(pkg, name string, file *ast.File) {
		if layerOf(pkg) < 0 {
			t.Errorf("%s: give package %s a layer", name, pkg)
			return
		}
		for _, p := range imports(file) {
			imported, ours := strings.CutPrefix(p, module)
			if ours && layerOf(imported) > layerOf(pkg) {
				t.Errorf("%s imports %s, which is in a higher layer", name, imported)
			}
		}
	})
}

func TestSimulatedCodeHasNoWorldOfItsOwn(t *testing.T) {
	forbidden := strings.Fields("time.Now time.Since time.Sleep time.After time.AfterFunc time.NewTimer time.NewTicker net.Dial net.Listen")
	each(t, func(pkg, name string, file *ast.File) {
		if !slices.ContainsFunc(simulated, within(pkg)) || slices.Contains(realWorld, pkg) {
			return
		}
		if slices.Contains(imports(file), "os") {
			t.Errorf("%s imports os; use vfs", name)
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine; use Host.Go", name)
			case *ast.SelectorExpr:
				if x, ok := n.X.(*ast.Ident); ok && slices.Contains(forbidden, x.Name+"."+n.Sel.Name) {
					t.Errorf("%s uses %s.%s; ask the host", name, x.Name, n.Sel.Name)
				}
			}
			return true
		})
	})
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	documented := map[string]bool{}
	each(t, func(pkg, _ string, file *ast.File) { documented[pkg] = documented[pkg] || file.Doc != nil })
	for pkg, ok := range documented {
		if !ok {
			t.Errorf("package %s has no comment", pkg)
		}
	}
}
