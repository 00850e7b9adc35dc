package image

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unsafe"
)

func TestTreeHoldsWhatWasAdded(t *testing.T) {
	var disk MemoryDisk
	want := map[string]Entry{
		"bin":   {Mode: Symlink | 0o777, Target: "usr/bin", Mtime: 7},
		"tmp":   {Mode: Dir | 0o1777, Mtime: 9},
		"empty": disk.PutFile(0o600, nil),
	}
	for i := range 3000 {
		want[fmt.Sprintf("usr/d%d/f%d", i%17, i/17)] = disk.PutFile(0o644, fmt.Append(nil, i))
	}
	var b Builder
	for path, e := range want {
		if err := b.Add(path, e); err != nil {
			t.Fatal(err)
		}
	}
	tree := disk.Tree(disk.PutTree(&b))
	for path, e := range want {
		n, ok := tree.Find(path)
		got := Entry{Mode: tree.Mode(n), Mtime: tree.Mtime(n), Content: tree.Content(n), Target: tree.Target(n)}
		if got.Mode.Type() == Regular {
			got.Size = tree.Size(n)
		}
		if !ok || got != e || tree.Path(n) != path {
			t.Fatalf("%s: found %v at %q as %+v, want %+v", path, ok, tree.Path(n), got, e)
		}
	}
	if _, ok := tree.Find("usr/f0"); ok {
		t.Error("found a name in the wrong directory")
	}
	var names []string
	first, count := tree.Children(Root)
	for i := range count {
		names = append(names, tree.Name(first+Node(i)))
	}
	if got := strings.Join(names, " "); got != "bin empty tmp usr" || tree.Subdirs(Root) != 2 {
		t.Errorf("the root holds %q with %d directories", got, tree.Subdirs(Root))
	}
}

func TestOrderOfAddingDoesNotMatter(t *testing.T) {
	index := func() []byte {
		var b Builder
		for _, i := range rand.Perm(200) {
			_ = b.Add(fmt.Sprintf("d%d/f%d", i%7, i), Entry{Mode: Regular})
		}
		return b.Index()
	}
	if a, b := index(), index(); !bytes.Equal(a, b) {
		t.Error("equal trees have different indexes")
	}
}

func TestHostileNamesAreRefused(t *testing.T) {
	var b Builder
	_ = b.Add("link", Entry{Mode: Symlink, Target: "/etc"})
	for _, path := range []string{"../x", "a/../../x", "link/passwd", "a\x00b", strings.Repeat("x", 256), "/"} {
		if b.Add(path, Entry{Mode: Regular}) == nil {
			t.Errorf("%q was accepted", path)
		}
	}
}

func TestContentIsWholePages(t *testing.T) {
	var disk MemoryDisk
	data := disk.Content(disk.PutFile(0, []byte("abc")).Content)
	if string(data) != "abc" || cap(data) != PageSize || uintptr(unsafe.Pointer(&data[0]))%PageSize != 0 {
		t.Errorf("got %q with capacity %d at %p", data, cap(data), &data[0])
	}
	if Empty().Len() != 1 {
		t.Error("the empty tree has more than a root")
	}
}
