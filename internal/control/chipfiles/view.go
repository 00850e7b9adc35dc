package chipfiles

import (
	"path"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// A ViewWriter is the archive.Sink that gives the proxy's job the own files of another: the entries that follow an archive.View.
type ViewWriter struct {
	*Writer
	base *image.Tree
}

// NewViewWriter takes the tree that the job's root began as, whose files the entries may replace or remove.
func NewViewWriter(p *Proxy, spread *Spread, base *image.Tree) *ViewWriter {
	p.inView = true
	return &ViewWriter{&Writer{proxy: p, spread: spread, hasDir: map[string]bool{"/": true}}, base}
}

// Put is as Writer's.
func (w *ViewWriter) Put(record proto.Message) error {
	relative, isEntry := record.(*archive.Entry)
	if !isEntry {
		return w.Writer.Put(record)
	}
	w.finishFile()
	e, file := proto.CloneOf(relative), "/"+string(relative.Path)
	if file == "/" {
		file = "/." // which has a name
	}
	if e.Path = []byte(file); len(e.Link) > 0 {
		e.Link = append([]byte("/"), e.Link...)
	}
	if e.Type() != 0 {
		w.makeDir(path.Dir(file))
	}
	was, existed := w.base.Find(string(relative.Path))
	if existed && file != "/job" && w.hasDir[path.Dir(file)] && (e.Type() != abi.S_IFDIR || w.base.Mode(was).Type() != image.Dir) {
		w.remove(was)
	}
	switch e.Type() {
	case 0:
		return w.proxy.failure
	case abi.S_IFDIR:
		w.makeDir(file)
	}
	return w.Writer.Put(e)
}

// makeDir makes whatever is missing of a path, since the job may have found more than the image has.
func (w *ViewWriter) makeDir(dir string) {
	if w.hasDir[dir] {
		return
	}
	w.makeDir(path.Dir(dir))
	w.hasDir[dir] = true
	w.proxy.call(allow(abi.EEXIST, "making", dir), sysMkdirat, abi.AT_FDCWD, w.proxy.enter(dir), 0o755)
}

// remove takes a file of the image's away, with all that is left below it.
func (w *ViewWriter) remove(node image.Node) {
	file, flags := "/"+w.base.Path(node), 0
	if w.base.Mode(node).Type() == image.Dir {
		first, count := w.base.Children(node)
		for i := range image.Node(count) {
			w.remove(first + i)
		}
		flags = abi.AT_REMOVEDIR
	}
	w.proxy.call(allow(abi.ENOENT, "removing", file), sysUnlinkat, abi.AT_FDCWD, file, flags)
}

// allow is expect for a call that may fail in one way.
func allow(harmless abi.Errno, doing, file string) handler {
	return func(result int64, output []byte, errno error) error {
		if errno == harmless {
			return nil
		}
		return expect(doing, file, nil)(result, output, errno)
	}
}
