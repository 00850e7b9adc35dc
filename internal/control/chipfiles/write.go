package chipfiles

import (
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// A Writer is the archive.Sink that makes files on a chip which has none of their names yet.
type Writer struct {
	proxy  *Proxy
	spread *Spread

	open *archive.Entry // the regular file whose Data comes
	// dirs get their attributes last: new names would change their times, and inherit their groups and default ACLs.
	dirs []*archive.Entry
	// hasDir has those that a ViewWriter has seen to.
	hasDir map[string]bool
}

// NewWriter fails if the proxy does not see the chip's own /root.
func NewWriter(p *Proxy, spread *Spread) (*Writer, error) {
	return &Writer{proxy: p, spread: spread}, p.checkRootIsShared()
}

// Put takes an Entry or its Data. A failure may be reported only by a later call, or by Close.
func (w *Writer) Put(record proto.Message) error {
	switch r := record.(type) {
	case *archive.Entry:
		w.finishFile()
		if kernel, moves := w.spread.place(r); moves {
			w.proxy.moveTo(kernel)
		}
		w.create(r)
	case *archive.Data:
		w.write(r)
	}
	return w.proxy.failure
}

// Close returns when all files are on the chip.
func (w *Writer) Close() error {
	w.finishFile()
	for _, dir := range slices.Backward(w.dirs) {
		w.setAttributes(dir)
	}
	return w.proxy.flush()
}

func (w *Writer) create(e *archive.Entry) {
	p, file := w.proxy, string(e.Path)
	made := expect("making", file, nil)
	if len(e.Link) > 0 {
		dir, first := path.Split(string(e.Link))
		p.open(dir+".", abi.O_RDONLY|abi.O_DIRECTORY, firstFD)
		name := p.enter(file)
		flags := 0
		if strings.HasPrefix(dir, "/dev/shm/") != strings.HasPrefix(file, "/dev/shm/") {
			flags = abi.LinkAcrossShm
		}
		p.call(made, sysLinkat, firstFD, first, abi.AT_FDCWD, name, flags)
		p.close(dir, firstFD)
		return
	}
	name := p.enter(file)
	switch e.Type() {
	case abi.S_IFDIR:
		if !archive.IsTop(file) && !w.hasDir[file] {
			p.call(made, sysMkdirat, abi.AT_FDCWD, name, 0o700)
		}
		w.dirs = append(w.dirs, e)
	case abi.S_IFREG:
		p.open(file, abi.O_WRONLY|abi.O_CREAT|abi.O_EXCL, firstFD)
		w.open = e
	case abi.S_IFLNK:
		p.call(made, sysSymlinkat, e.Target, abi.AT_FDCWD, name)
		w.setAttributes(e)
	default:
		p.call(made, sysMknodat, abi.AT_FDCWD, name, e.Mode, e.Device)
		w.setAttributes(e)
	}
}

func (w *Writer) write(d *archive.Data) {
	w.spread.bytesHere += len(d.Bytes)
	w.proxy.writeAt(string(w.open.Path), d.Offset, d.Bytes)
}

// writeAt queues a write to the file that is open as firstFD.
func (p *Proxy) writeAt(file string, offset int64, data []byte) {
	for piece := range slices.Chunk(data, maxTransfer) {
		size := int64(len(piece))
		p.call(expect("writing", file, func(written int64, _ []byte) error {
			if written < size {
				return fmt.Errorf("writing %s: %w", file, abi.ENOSPC)
			}
			return nil
		}), sysPwrite, firstFD, piece, size, offset)
		offset += size
	}
}

func (w *Writer) finishFile() {
	if w.open == nil {
		return
	}
	file := string(w.open.Path)
	w.proxy.call(expect("writing", file, nil), sysFtruncate, firstFD, w.open.Size)
	w.proxy.close(file, firstFD)
	w.setAttributes(w.open)
	w.open = nil
}

// setAttributes sets the owner first, since that clears set-id bits and capabilities, and the times last.
func (w *Writer) setAttributes(e *archive.Entry) {
	p, file := w.proxy, string(e.Path)
	name, set := p.enter(file), expect("setting the attributes of", file, nil)
	p.call(set, sysFchownat, abi.AT_FDCWD, name, e.Uid, e.Gid, abi.AT_SYMLINK_NOFOLLOW)
	for _, x := range e.Xattrs {
		p.call(set, sysLsetxattr, name, x.Name, x.Value, len(x.Value), 0)
	}
	if e.Type() != abi.S_IFLNK {
		p.call(set, sysFchmodat, abi.AT_FDCWD, name, e.Mode&^abi.S_IFMT)
	}
	p.setTimes(set, name, e.Atime, e.Mtime)
}

func (p *Proxy) setTimes(set handler, name string, atime, mtime int64) {
	times, _ := binary.Append(nil, le, [2]abi.Timespec{abi.NewTimespec(atime), abi.NewTimespec(mtime)}) // they have a fixed size
	p.call(set, sysUtimensat, abi.AT_FDCWD, name, times, abi.AT_SYMLINK_NOFOLLOW)
}

// Create makes one file from a stream. A failure may be reported only by a later Write, or by Close.
func (p *Proxy) Create(file string) io.WriteCloser {
	p.open(file, abi.O_WRONLY|abi.O_CREAT|abi.O_EXCL, firstFD)
	return &newFile{proxy: p, file: file}
}

type newFile struct {
	proxy  *Proxy
	file   string
	offset int64
}

func (w *newFile) Write(data []byte) (int, error) {
	w.proxy.writeAt(w.file, w.offset, data)
	w.offset += int64(len(data))
	return len(data), w.proxy.failure
}

func (w *newFile) Close() error {
	w.proxy.close(w.file, firstFD)
	return w.proxy.flush()
}
