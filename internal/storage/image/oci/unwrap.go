package oci

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// files are those of a folder or an archive. Paths are from its top.
type files interface {
	// loneFolder returns the name of the directory that is all that dir holds, or "".
	loneFolder(dir string) string
	// openerAt reads regular files, and follows links as a program would whose root is dir.
	openerAt(dir string) opener
}

var (
	// programFolders are those of which a root file system that has programs has some.
	programFolders = strings.Fields("bin sbin usr lib")
	// rootFolders are never taken for a folder that something was packed in.
	rootFolders = append(strings.Fields("etc opt"), programFolders...)
)

// unwrap returns the path of an image that was packed with the folders above it, as by `tar cf root.tar build/rootfs`.
// It returns "." if there is none.
func unwrap(all files) string {
	const maxDepth = 16
	dir := "."
	for range maxDepth {
		name := all.loneFolder(dir)
		if name == "" || slices.Contains(rootFolders, name) {
			break
		}
		dir = path.Join(dir, name)
		open := all.openerAt(dir)
		if formatOf(open) != nil || has(open, "bin/sh") || has(open, "usr/bin/sh") || has(open, "etc/passwd") || has(open, "etc/os-release") {
			return dir
		}
	}
	return "."
}

// Doubt says why a tree may not be the root file system that was meant, or returns "".
func Doubt(tree *image.Tree) string {
	for _, name := range programFolders {
		if _, found := tree.Lookup(image.Root, name); found {
			return ""
		}
	}
	const mostShown = 5
	var names []string
	first, count := tree.Children(image.Root)
	for n := range image.Node(min(count, mostShown)) {
		names = append(names, "/"+tree.Name(first+n))
	}
	return fmt.Sprintf("the image has no /bin, /sbin, /usr or /lib, so it may be no root file system: its top begins with %q", names)
}

// folder is the files of a folder on the host.
type folder struct{ top *os.Root }

func (f folder) loneFolder(dir string) string {
	opened, err := f.top.Open(dir)
	if err != nil {
		return ""
	}
	defer opened.Close()
	entries, err := opened.ReadDir(2)
	if err != nil || len(entries) != 1 || !entries[0].IsDir() {
		return ""
	}
	return entries[0].Name()
}

func (f folder) openerAt(root string) opener {
	return func(name string) (io.ReadCloser, error) {
		real, err := image.Follow(name, root, func(dir, name string) (string, string) { // os.Root refuses links that are absolute
			target, _ := f.top.Readlink(dir + "/" + name)
			return dir + "/" + name, target
		})
		if err != nil {
			return nil, err
		}
		real = path.Join(root, real)
		if info, err := f.top.Stat(real); err == nil && !info.Mode().IsRegular() { // a FIFO or a device may never end
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EINVAL}
		}
		return f.top.Open(real)
	}
}

// unpacked is the files of an archive.
type unpacked struct{ draft *store.Draft }

func (u unpacked) loneFolder(dir string) string {
	names := u.draft.Names(dir)
	if len(names) != 1 {
		return ""
	}
	if e, _ := u.draft.Get(dir + "/" + names[0]); e.Mode.Type() != image.Dir {
		return ""
	}
	return names[0]
}

func (u unpacked) openerAt(dir string) opener {
	inner := *u.draft
	inner.Builder = inner.Below(dir)
	return inner.Opener()
}
