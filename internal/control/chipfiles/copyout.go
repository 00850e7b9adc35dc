package chipfiles

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// CopyOut copies a file or a tree from an absolute path of the chip's to the host. The end of ctx ends a wait for the reader of a FIFO.
func (p *Proxy) CopyOut(ctx context.Context, from, to string) error {
	p.mayNotOwn = true
	top := from
	if strings.HasSuffix(from, "/") || from == "/job" { // which is a link to the folder
		top = strings.TrimSuffix(from, "/") + "/."
	}
	p.vanishing = newVanishing(top)
	files, lacking, err := p.listCached(top)
	for _, f := range files {
		if f.is(abi.S_IFLNK) {
			p.readLink(f)
		}
	}
	if err = cmp.Or(err, p.flush()); err != nil {
		return err
	} else if len(files) == 0 && !lacking[0].is(abi.S_IFREG) {
		return errLacking(lacking)
	}
	first := slices.Concat(files, lacking)[0]
	info, err := os.Stat(to)
	to, err = destination(from, to, first.is(abi.S_IFDIR), err == nil && info.IsDir())
	if err != nil {
		return err
	}
	switch info, err := os.Stat(to); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !first.is(abi.S_IFREG):
		if !info.IsDir() && isStream(info) {
			return fmt.Errorf("%s is no regular file, so it cannot be written to %s", from, to)
		}
	case isStream(info):
		return p.copyToStream(ctx, first, to)
	default:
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
	w := hostWriter{root: root, from: top, to: name, changed: map[string]bool{}, vanishing: p.vanishing}
	if err = p.readAny(files, &w); err == nil {
		err = p.readAppended(lacking, &w)
	}
	return cmp.Or(w.close(err), errors.Join(errLacking(lacking), p.vanishing.err()))
}

// isStream reports whether a file of the host's is to be written to, and not replaced.
func isStream(info fs.FileInfo) bool {
	stdout, err := os.Stdout.Stat()
	return !info.Mode().IsRegular() || err == nil && os.SameFile(info, stdout)
}

// copyToStream leaves the open and the writes to a goroutine, since nothing interrupts those.
func (p *Proxy) copyToStream(ctx context.Context, from *file, to string) error {
	in, out := io.Pipe()
	defer context.AfterFunc(ctx, func() { in.CloseWithError(context.Cause(ctx)) })()
	written := make(chan error, 1)
	go func() {
		err := appendTo(to, in)
		in.CloseWithError(err)
		written <- err
	}()
	w := streamWriter{to: out}
	err := p.readAny([]*file{from}, &w)
	if err == nil {
		err = w.fillTo(w.size)
	}
	out.Close()
	select {
	case failure := <-written:
		return cmp.Or(err, failure)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func appendTo(name string, from io.Reader) error {
	to, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Close())
}

// A streamWriter is the archive.Sink for one regular file that goes where there can be no holes.
type streamWriter struct {
	to            io.Writer
	size, written int64
}

func (w *streamWriter) Put(record proto.Message) (err error) {
	switch r := record.(type) {
	case *archive.Entry:
		w.size = r.Size
	case *archive.Data:
		if err = w.fillTo(r.Offset); err == nil {
			_, err = w.to.Write(r.Bytes)
			w.written += int64(len(r.Bytes))
		}
	}
	return err
}

func (w *streamWriter) fillTo(offset int64) error {
	for w.written < offset {
		size, err := w.to.Write(make([]byte, min(offset-w.written, maxTransfer)))
		if w.written += int64(size); err != nil {
			return err
		}
	}
	return nil
}

func (p *Proxy) readToEnd(f *file, flags int, to io.Writer) error {
	fd := p.openAll([]*file{f}, flags)[0]
	if fd == 0 {
		return p.failure
	}
	for more := true; more && p.failure == nil; {
		p.call(expect("reading", f.path, func(_ int64, data []byte) error {
			_, err := to.Write(data)
			more = len(data) > 0
			return err
		}), sysRead, fd, countedOutput(maxTransfer), maxTransfer)
		_ = p.flush() // which keeps its error
	}
	p.close(f.path, fd)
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
		if err = cmp.Or(p.readFiles(stored, sink), p.readToEnd(f, abi.O_RDONLY, &text)); err != nil {
			return err
		}
		if stored = nil; p.vanishing.has(f.path) {
			continue
		}
		if err = putWhole(sink, *f, text.Bytes()); err != nil {
			return err
		}
	}
	return cmp.Or(err, p.readFiles(stored, sink))
}

// putWhole gives a sink a regular file with some bytes.
func putWhole(sink archive.Sink, f file, data []byte) error {
	f.Size = int64(len(data))
	if err := sink.Put(entryOf(&f)); err != nil {
		return err
	}
	return sink.Put(&archive.Data{Bytes: data})
}
