package test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/tools/go/packages"

	"rookery/internal/failpoint"
	"rookery/internal/harness/rig"
)

var buildWithFailpoints = sync.OnceValues(func() (rig.Binary, error) {
	return rig.BuildWithFailpoints(filepath.Join(scratch, "failpoints"))
})

// rookeryWithBugs returns a binary, built from this tree, that has some failpoints switched on.
func rookeryWithBugs(t *testing.T, bugs ...failpoint.Name) rig.Binary {
	t.Helper()
	return must(buildWithFailpoints())(t).WithFailpoints(bugs...)
}

func TestOnlyATaggedBuildHasFailpoints(t *testing.T) {
	t.Parallel()
	ordinary := must(os.ReadFile(rookery(t).Path))(t)
	tagged := must(os.ReadFile(rookeryWithBugs(t).Path))(t)
	// Both embed the source, so this looks for a name in the symbol table.
	symbol := []byte("rookery/internal/failpoint.enabled")
	if bytes.Contains(ordinary, symbol) || !bytes.Contains(tagged, symbol) {
		t.Errorf("want %s in the tagged build, and in no other", symbol)
	}
}

// Some bugs are tried only with -planted, so nothing else would notice that a rewrite had dropped one.
func TestEveryFailpointGuardsSomeCode(t *testing.T) {
	t.Parallel()
	const path = "rookery/internal/failpoint"
	used := map[string]bool{}
	for _, p := range load(t, packages.LoadSyntax, "rookery/internal/...") {
		for _, object := range p.TypesInfo.Uses {
			if object.Pkg() != nil && object.Pkg().Path() == path {
				used[object.Name()] = true
			}
		}
	}
	declared := load(t, packages.LoadTypes, path)[0].Types.Scope()
	for _, name := range declared.Names() {
		if declared.Lookup(name).Type().String() == path+".Name" && !used[name] {
			t.Errorf("no code asks whether failpoint.%s is on", name)
		}
	}
}
