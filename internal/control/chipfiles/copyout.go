package chipfiles

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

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
	if info, err := os.Stat(to); err == nil && files[0].is(abi.S_IFREG) {
		if isStream(info) {
			return p.copyToStream(top, to)
		}
		if to, err = filepath.EvalSymlinks(to); err != nil {
			return err
		}
	}
	dir, name := path.Split(to)
	root, err := os.OpenRoot(dir + ".")
	if err != nil {
		return err
	}
	defer root.Close()
	w := hostWriter{root: root, from: top, to: name}
	return w.close(p.readAny(files, &w))
}

// isStream reports whether a file of the host's is to be written to, and not replaced.
func isStream(info fs.FileInfo) bool {
	stdout, err := os.Stdout.Stat()
	return !info.Mode().IsRegular() || err == nil && os.SameFile(info, stdout)
}

func (p *Proxy) copyToStream(from, to string) error {
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(p.readToEnd(from, out), out.Close())
}

func (p *Proxy) readToEnd(file string, to io.Writer) error {
	p.open(file, abi.O_RDONLY, firstFD)
	for more := true; more && p.failure == nil; {
		p.call(expect("reading", file, func(_ int64, data []byte) error {
			_, err := to.Write(data)
			more = len(data) > 0
			return err
		}), sysRead, firstFD, countedOutput(maxTransfer), maxTransfer)
		_ = p.flush() // which keeps its error
	}
	p.close(file, firstFD)
	return p.flush()
}

// readAny is readFiles, also for the files of /proc and /sys, whose sizes mean nothing.
func (p *Proxy) readAny(files []*file, sink archive.Sink) error {
	var proc, sys stat
	p.lstat("/proc", &proc)
	p.lstat("/sys", &sys)
	err := p.flush()
	var stored []*file
	for _, f := range files {
		if !f.is(abi.S_IFREG) || f.Device != proc.Device && f.Device != sys.Device {
			stored = append(stored, f)
			continue
		}
		var text bytes.Buffer
		if err = cmp.Or(p.readFiles(stored, sink), p.readToEnd(f.path, &text)); err != nil {
			return err
		}
		stored, f.Size = nil, int64(text.Len())
		if err = sink.Put(entryOf(f)); err == nil {
			err = sink.Put(&archive.Data{Bytes: text.Bytes()})
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(err, p.readFiles(stored, sink))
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
	if info, err := w.root.Lstat(w.name(e)); err == nil && info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return errInTheWay(w.name(e))
	}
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
