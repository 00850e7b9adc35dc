package chipfiles

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// A copy has directories, regular files and symbolic links, with their permissions and times. It belongs to whoever makes it.

const ownBits = 0o777

// destination says where a copy goes, as `cp -R` would. A source that ends in "/." stands for its contents.
func destination(from, to string, fromDir, toDir bool) (string, error) {
	switch name := path.Base(from); {
	case toDir && (name == ".." || name == "." || name == "/"):
		return strings.TrimSuffix(to, "/") + "/.", nil
	case toDir:
		return strings.TrimSuffix(to, "/") + "/" + name, nil
	case !fromDir && strings.HasSuffix(to, "/"):
		return "", fmt.Errorf("there is no folder %s", to)
	}
	return strings.TrimRight(to, "/"), nil
}

func errSpecial(file string) error {
	return fmt.Errorf("%s was left out, since it is a device, a socket or a FIFO", file)
}

// CopyOut copies a file or a tree from an absolute path of the chip's to the host.
func (p *Proxy) CopyOut(from, to string) error {
	top := from
	p.mayNotOwn = true
	if strings.HasSuffix(from, "/") || from == "/job" { // which is a link to the folder
		top = strings.TrimSuffix(from, "/") + "/."
	}
	files, err := p.listBelow([]*file{{path: top}})
	if err == nil {
		err = p.describe(files)
	}
	if err != nil {
		return err
	}
	info, err := os.Stat(to)
	to, err = destination(from, to, files[0].is(abi.S_IFDIR), err == nil && info.IsDir())
	if err != nil {
		return err
	}
	dir, name := path.Split(to)
	root, err := os.OpenRoot(dir + ".")
	if err != nil {
		return err
	}
	defer root.Close()
	w := hostWriter{root: root, from: top, to: name}
	return w.close(p.readFiles(files, &w))
}

// A hostWriter is the archive.Sink of CopyOut. No name or link of the job's can lead it out of its root.
type hostWriter struct {
	root     *os.Root
	from, to string
	// open has the regular file of entry. It gets its name only when it is whole, since the job may have that very file in a live folder.
	open    *os.File
	entry   *archive.Entry
	dirs    []*archive.Entry // that it has made
	skipped error
}

func draftOf(name string) string {
	dir, _ := path.Split(name)
	return fmt.Sprintf("%s.rookery-cp-%d", dir, os.Getpid())
}

func (w *hostWriter) name(e *archive.Entry) string {
	return path.Join(w.to, strings.TrimPrefix(string(e.Path), w.from))
}

func (w *hostWriter) Put(record proto.Message) (err error) {
	if data, isData := record.(*archive.Data); isData {
		_, err := w.open.WriteAt(data.Bytes, data.Offset)
		return err
	}
	if err := w.finishFile(); err != nil {
		return err
	}
	e := record.(*archive.Entry)
	switch name := w.name(e); e.Type() {
	case abi.S_IFDIR:
		if info, err := w.root.Stat(name); err == nil && info.IsDir() {
			return nil
		}
		if err = w.root.Mkdir(name, 0o700); err == nil {
			w.dirs = append(w.dirs, e)
		}
	case abi.S_IFREG:
		w.entry = e
		w.open, err = w.root.OpenFile(draftOf(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	case abi.S_IFLNK:
		err = w.publish(name, w.root.Symlink(string(e.Target), draftOf(name)))
	default:
		w.skipped = errSpecial(string(e.Path))
	}
	return err
}

// publish gives a draft its name, or removes it after a failure.
func (w *hostWriter) publish(name string, err error) error {
	if err == nil {
		err = w.root.Rename(draftOf(name), name)
	}
	if err != nil {
		_ = w.root.Remove(draftOf(name)) // it may never have been made
	}
	return err
}

func (w *hostWriter) finishFile() error {
	f := w.open
	if f == nil {
		return nil
	}
	w.open = nil
	name := w.name(w.entry)
	return w.publish(name, errors.Join(f.Truncate(w.entry.Size), f.Close(), w.setAttributes(draftOf(name), w.entry)))
}

func (w *hostWriter) setAttributes(name string, e *archive.Entry) error {
	return errors.Join(w.root.Chmod(name, fs.FileMode(e.Mode&ownBits)), w.root.Chtimes(name, time.Time{}, time.Unix(0, e.Mtime)))
}

// close keeps the last file only if the copy has not failed.
func (w *hostWriter) close(err error) error {
	if err != nil && w.open != nil {
		w.open.Close()
		return w.publish(w.name(w.entry), err)
	}
	err = errors.Join(err, w.finishFile())
	for _, dir := range slices.Backward(w.dirs) {
		err = errors.Join(err, w.setAttributes(w.name(dir), dir))
	}
	return errors.Join(err, w.skipped)
}

// isDir follows links.
func (p *Proxy) isDir(file string) (is bool, _ error) {
	p.cwd = ""
	p.call(func(_ int64, _ []byte, errno error) error {
		is = errno == nil
		return nil
	}, sysChdir, file)
	err := p.flush()
	return is, err
}

// CopyIn copies a file or a tree of the host's to an absolute path of the chip's.
func (p *Proxy) CopyIn(from, to string) error {
	info, err := os.Lstat(from)
	if err != nil {
		return err
	}
	toDir, err := p.isDir(to)
	if err == nil {
		to, err = destination(from, to, info.IsDir(), toDir)
	}
	if err != nil {
		return err
	}
	w := chipWriter{Proxy: p}
	defer w.discard()
	if err := w.put(from, to); err != nil {
		return err
	}
	return cmp.Or(w.publish(), w.skipped)
}

// A chipWriter gives whole paths, and renames drafts only once it has heard that they are whole: calls go on after a failure in their batch.
type chipWriter struct {
	*Proxy
	drafts  []draft
	buffer  []byte
	skipped error
}

type draft struct{ file, name string }

func (w *chipWriter) put(from, to string) error {
	info, err := os.Lstat(from)
	switch {
	case err != nil || w.failure != nil:
		return cmp.Or(err, w.failure)
	case info.IsDir():
		return w.putDir(from, to, info)
	case info.Mode().IsRegular():
		return w.putFile(from, to, info)
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := os.Readlink(from)
		if err == nil {
			w.call(expect("making", to, nil), sysSymlinkat, target, abi.AT_FDCWD, w.newDraft(to))
		}
		return err
	}
	w.skipped = errSpecial(from)
	return nil
}

func (w *chipWriter) putDir(from, to string, info fs.FileInfo) error {
	entries, err := os.ReadDir(from)
	w.call(func(_ int64, _ []byte, errno error) error {
		if errno == abi.EEXIST {
			return nil
		}
		return expect("making", to, nil)(0, nil, errno)
	}, sysMkdirat, abi.AT_FDCWD, to, uint32(info.Mode().Perm()|0o700))
	w.enter(to + "/.") // which fails for a file
	for i := 0; i < len(entries) && err == nil; i++ {
		err = w.put(from+"/"+entries[i].Name(), to+"/"+entries[i].Name())
	}
	return err
}

func (w *chipWriter) putFile(from, to string, info fs.FileInfo) error {
	f, err := os.Open(from)
	if err != nil {
		return err
	}
	defer f.Close()
	name, writing := w.newDraft(to), expect("writing", to, nil)
	w.call(writing, sysOpenat, abi.AT_FDCWD, name, abi.O_WRONLY|abi.O_CREAT|abi.O_EXCL, 0o600)
	w.buffer = slices.Grow(w.buffer, maxTransfer)
	for offset := int64(0); err == nil && w.failure == nil; {
		var size int
		size, err = f.Read(w.buffer[:maxTransfer])
		w.writeAt(to, offset, w.buffer[:size])
		offset += int64(size)
	}
	w.close(to, firstFD)
	w.call(writing, sysFchmodat, abi.AT_FDCWD, name, uint32(info.Mode().Perm()))
	w.setTimes(writing, name, info.ModTime().UnixNano(), info.ModTime().UnixNano())
	if err == io.EOF {
		return nil
	}
	return err
}

// newDraft returns a free path beside a file's.
func (w *chipWriter) newDraft(file string) string {
	const mostDrafts = 1024
	if len(w.drafts) == mostDrafts {
		_ = w.publish() // the proxy keeps its error
	}
	dir, _ := path.Split(file)
	d := draft{file, dir + ".rookery-cp-" + rand.Text()}
	w.drafts = append(w.drafts, d)
	return d.name
}

func (w *chipWriter) publish() error {
	if err := w.flush(); err != nil {
		return err
	}
	for _, d := range w.drafts {
		w.call(expect("making", d.file, nil), sysRenameat2, abi.AT_FDCWD, d.name, abi.AT_FDCWD, d.file, 0)
	}
	if err := w.flush(); err != nil {
		return err
	}
	w.drafts = nil
	return nil
}

// discard removes the drafts that a failure has left.
func (w *chipWriter) discard() {
	w.failure = nil
	for _, d := range w.drafts {
		w.call(func(int64, []byte, error) error { return nil }, sysUnlinkat, abi.AT_FDCWD, d.name, 0)
	}
	_ = w.flush() // the first failure is the one to tell
}
