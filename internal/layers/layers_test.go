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

// layers runs from the bottom up. A package may import only those in lower
// layers, so no two in one layer can come to depend on each other.
var layers = []string{
	"api wire host vfs token credential console history workload",
	"arith clock client wal importer watch transport hosttest",
	"epoch merge receipt loop httpapi swarm",
	"agree codec codectest gate ledger overlay snapshot demo blackbox",
	"mesh relay compact rejoin view",
	"store roster",
	"backup resp",
	"front",
	"replica",
	"node sim metrics standin",
	"bench nodetest",
	"cli",
}

// simulated packages run inside the simulator, which can replay a history only
// if time, chance and concurrency all reach them from outside.
var simulated = strings.Fields(`agree arith backup clock codec compact epoch front gate ledger merge mesh overlay
	receipt rejoin relay replica roster snapshot store view wal watch wire`)

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(l string) bool { return slices.Contains(strings.Fields(l), pkg) })
}

// each visits the files, other than tests, of the packages that make up a node.
func each(t *testing.T, visit func(pkg, name string, file *ast.File)) {
	for _, root := range []string{"../../api", "../../client", ".."} {
		err := filepath.WalkDir(root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "testdata") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
			if err == nil {
				visit(file.Name.Name, name, file)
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
			if strings.HasPrefix(p, "tideline/") && layerOf(path.Base(p)) >= layerOf(pkg) {
				t.Errorf("%s imports %s, which is not beneath it", name, p)
			}
		}
	})
}

func TestSimulatedCodeHasNoWorldOfItsOwn(t *testing.T) {
	forbidden := strings.Fields("time.Now time.Since time.Sleep time.After time.AfterFunc time.NewTimer time.NewTicker net.Dial net.Listen")
	each(t, func(pkg, name string, file *ast.File) {
		if !slices.Contains(simulated, pkg) {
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
