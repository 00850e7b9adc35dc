package test

import (
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/riscv/jit"
	"rookery/internal/storage/store"
)

// A program is profiled in one store. Its image is laid out as a folder, and imported into another.
func TestAnImageCarriesItsProfiles(t *testing.T) {
	t.Parallel()
	if jit.New("") == nil {
		t.Skip("this host has no translator")
	}
	root, first, second := t.TempDir(), t.TempDir(), t.TempDir()
	must(0, os.Mkdir(root+"/bin", 0o755))(t)
	must(0, os.Rename(compile(t, crossCompiler, "testdata/sorter.c"), root+"/bin/sorter"))(t)
	in := func(home string, args ...string) string {
		return run(t, rookery(t).With(store.HomeVariable, home).Command(within(t, 1), args...))
	}
	var want string
	in(first, "image", "import", "plain", root)
	waitUntil(t, "the program has a profile", func() bool {
		want = in(first, "run", "--kernels", "3", "--image", "plain", "/bin/sorter", "1")
		return len(jit.SavedProfiles(first+"/translations")) > 0
	})
	in(first, "image", "warm", "plain", "--save-image", "trained")

	s := must(store.Open(first))(t)
	disk, dir := s.Disk(), root+"/usr/share/rookery/profiles"
	tree := must(disk.OpenTree(must(s.Named("trained"))(t)))(t)
	carried, found := tree.Find("usr/share/rookery/profiles")
	profile, count := tree.Children(carried)
	if !found || count == 0 {
		t.Fatal("the image carries no profile")
	}
	must(0, os.MkdirAll(dir, 0o755))(t)
	must(0, os.WriteFile(dir+"/"+tree.Name(profile), must(disk.Read(tree.Content(profile)))(t), 0o644))(t)
	must(0, os.WriteFile(dir+"/README", []byte("This is no profile.\n"), 0o644))(t)
	must(0, os.WriteFile(dir+"/.keep", nil, 0o644))(t)

	in(second, "image", "import", "trained", root)
	if traced, _ := filepath.Glob(second + "/translations/*-[1-3]"); len(traced) != 1 {
		t.Errorf("the import has left %v", traced)
	}
	if got := in(second, "run", "--kernels", "3", "--image", "trained", "/bin/sorter", "1"); got != want {
		t.Errorf("it printed %q, want %q", got, want)
	}
}
