package test

import (
	"fmt"
	"go/ast"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// A kernel must do the same again when its log is replayed. These are the ways for it not to.
var forbiddenImports = []string{
	"time", "context", "net", "os", "syscall", "golang.org/x/sys", "io/ioutil", "log", "runtime",
	"sync", "math/rand", "crypto/rand", "hash/maphash", "unique", "weak",
}

// inAnyOrder are the functions that may walk a shelf. Each sorts what it finds, or only mends each record after a load.
var inAnyOrder = []string{
	"(*rookery/internal/kernel/fs.slotTable).order", "rookery/internal/kernel/fs.Loaded", "(*rookery/internal/kernel/fs.findName).Serve",
	"(*rookery/internal/kernel/vm.Memory).objects", "(*rookery/internal/kernel/vm.Loading).Done", "(rookery/internal/kernel/fs.Remains).Strays",
}

var (
	multikernel = []string{"rookery/internal/kernel"}
	survival    = []string{"rookery/internal/replication/replica", "rookery/internal/replication/instance", "rookery/internal/replication/hostnet"}
)

func under(path string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return path == root || strings.HasPrefix(path, root+"/") })
}

func load(t *testing.T, mode packages.LoadMode, patterns ...string) []*packages.Package {
	t.Helper()
	loaded := must(packages.Load(&packages.Config{Mode: mode}, patterns...))(t)
	if packages.PrintErrors(loaded) > 0 || len(loaded) == 0 {
		t.Fatalf("cannot load %v", patterns)
	}
	return loaded
}

func TestKernelIsDeterministic(t *testing.T) {
	for _, p := range load(t, packages.LoadSyntax, "rookery/internal/kernel/...") {
		if strings.HasSuffix(p.Name, "test") {
			continue // a rig for tests
		}
		for _, breach := range breaches(p) {
			t.Error(breach)
		}
	}
}

// TestRulesCatchBreaches wants one complaint for each marked line of testdata/breaches.
func TestRulesCatchBreaches(t *testing.T) {
	p := load(t, packages.LoadSyntax, "./testdata/breaches")[0]
	var marked []string
	for _, comment := range p.Syntax[0].Comments {
		if comment.Text() == "breach\n" {
			at := p.Fset.Position(comment.Pos())
			marked = append(marked, fmt.Sprintf("%s:%d:", at.Filename, at.Line))
		}
	}
	if found := breaches(p); len(marked) == 0 || !slices.EqualFunc(found, marked, strings.HasPrefix) {
		t.Errorf("found:\n%s\nwant:\n%s", strings.Join(found, "\n"), strings.Join(marked, "\n"))
	}
}

func TestLayersKnowNothingOfEachOther(t *testing.T) {
	for _, layers := range [][2][]string{{multikernel, survival}, {survival, multikernel}} {
		for _, root := range layers[0] {
			loaded := load(t, packages.NeedName|packages.NeedImports|packages.NeedDeps, root+"/...")
			packages.Visit(loaded, nil, func(p *packages.Package) {
				if under(p.PkgPath, layers[1]) {
					t.Errorf("%s depends on %s", root, p.PkgPath)
				}
			})
		}
	}
}

// breaches lists the places where a package breaks a rule of docs/design.md, section 2.
func breaches(p *packages.Package) (found []string) {
	for _, file := range p.Syntax {
		ast.PreorderStack(file, nil, func(n ast.Node, stack []ast.Node) bool {
			if what := breach(p.TypesInfo, n, stack); what != "" {
				found = append(found, fmt.Sprintf("%v: kernel code must not %s", p.Fset.Position(n.Pos()), what))
			}
			return true
		})
	}
	return found
}

func breach(info *types.Info, n ast.Node, stack []ast.Node) string {
	switch n := n.(type) {
	case *ast.ImportSpec:
		if under(strings.Trim(n.Path.Value, `"`), forbiddenImports) {
			return "import " + n.Path.Value
		}
	case *ast.GoStmt:
		return "start a goroutine"
	case *ast.SelectStmt:
		return "select"
	case *ast.RangeStmt:
		if isMap(info.TypeOf(n.X)) {
			return "range over a map"
		}
	case *ast.SelectorExpr:
		switch name := functionName(info, n); name {
		case "maps.Keys", "maps.Values", "maps.All":
			// The stack ends with the call of this function, and before that the one that takes its result.
			if outer, ok := stack[len(stack)-2].(*ast.CallExpr); !ok || !strings.HasPrefix(functionName(info, outer.Fun), "slices.Sorted") {
				return "use " + name + " other than directly inside slices.Sorted"
			}
		case "maps.DeleteFunc", "maps.EqualFunc", "(reflect.Value).MapRange", "(reflect.Value).MapKeys":
			return "walk a map with " + name
		case "(*rookery/internal/kernel/shelf.Map[K, R]).Unordered":
			if !slices.Contains(inAnyOrder, enclosingFunction(info, stack)) {
				return "walk a shelf, whose order depends on when checkpoints were taken, outside the functions of inAnyOrder"
			}
		}
	}
	return ""
}

// enclosingFunction names the declaration that a node is in, given the stack of its ancestors.
func enclosingFunction(info *types.Info, stack []ast.Node) string {
	if f, ok := stack[1].(*ast.FuncDecl); ok {
		return info.Defs[f.Name].(*types.Func).FullName()
	}
	return ""
}

// isMap is also true of a type parameter that only maps satisfy.
func isMap(t types.Type) bool {
	switch t := t.Underlying().(type) {
	case *types.Map:
		return true
	case *types.Interface:
		return slices.ContainsFunc(slices.Collect(t.EmbeddedTypes()), isMap)
	case *types.Union:
		return isMap(t.Term(0).Type())
	}
	return false
}

func functionName(info *types.Info, e ast.Expr) string {
	if selector, ok := e.(*ast.SelectorExpr); ok {
		if f, ok := info.Uses[selector.Sel].(*types.Func); ok {
			return f.Origin().FullName()
		}
	}
	return ""
}

// Linux gives a pid to another process within seconds, and takes 0 for the caller's whole group.
func TestNoTestSignalsABarePid(t *testing.T) {
	bare := regexp.MustCompile(`\b(syscall|unix)\.Kill\(`)
	for _, name := range must(filepath.Glob("*_test.go"))(t) {
		if bare.Match(must(os.ReadFile(name))(t)) {
			t.Errorf("%s signals a bare pid: use rig.Signal, rig.Pause or rig.SignalGroup", name)
		}
	}
}
