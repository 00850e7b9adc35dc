package image

import (
	"slices"
	"testing"
)

// Every byte of an index is changed in turn. What passes must then be a tree, in which all can be found.
func TestAnIndexThatPassesTheCheckCanBeRead(t *testing.T) {
	var b Builder
	b.Env = []string{"A=b"}
	file := Entry{Mode: Regular | 0o644, Size: 1, Content: Hash{1}, Inode: 1, UID: 5, Xattrs: MakeXattrs(map[string]string{"user.a": "b"})}
	link := Entry{Mode: Symlink | 0o777, Target: "a/f", Inode: 2}
	for path, e := range map[string]Entry{"a/f": file, "a/b/g": file, "h": file, "l": link, "a/m": link, "empty": {Mode: Regular}, "d": {Mode: Dir}} {
		if err := b.Add(path, e); err != nil {
			t.Fatal(err)
		}
	}
	index := b.Index()
	for _, good := range [][]byte{index, new(Builder).Index()} {
		if err := CheckIndex(good); err != nil {
			t.Fatal(err)
		}
	}
	for at := range index {
		for _, value := range []byte{0, 1, 2, '/', 0x41, 0xa1, 0xff, index[at] + 1, index[at] - 1} {
			changed := slices.Clone(index)
			if changed[at] = value; CheckIndex(changed) != nil {
				continue
			}
			tree, _ := Open(changed)
			for n := Root + 1; int(n) < tree.Len(); n++ {
				tree.Reach(tree.Path(n))
				for range tree.Xattrs(n).All() {
				}
				if found, _ := tree.Find(tree.Path(n)); found != n || len(slices.Collect(tree.AllNames(n))) > tree.Len() {
					t.Fatalf("with %d at %d, node %d is found as %d", value, at, n, found)
				}
			}
			if err := CheckIndex(BuilderOf(tree, Root).Index()); err != nil {
				t.Fatalf("with %d at %d, its copy fails: %v", value, at, err)
			}
		}
	}
}
