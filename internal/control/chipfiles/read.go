package chipfiles

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/progress"
	"rookery/internal/storage/archive"
)

var (
	errShrunk          = errors.New("it has shrunk")
	errNoLongerRegular = errors.New("it is no longer a regular file")
)

// IsDisturbed reports whether an error of Read shows only that a program on the chip has removed or replaced a file meanwhile.
func IsDisturbed(err error) bool {
	switch errno, _ := errors.AsType[abi.Errno](err); errno {
	case abi.ENOENT, abi.ENOTDIR, abi.EISDIR, abi.ELOOP, abi.ENODATA, abi.ERANGE:
		return true
	}
	return errors.Is(err, errShrunk) || errors.Is(err, errNoLongerRegular)
}

// Read gives a sink all the chip's own files. It returns those that changed meanwhile. If there are none,
// the sink has had the files as they all were throughout the call of begin, which gives it.
func (p *Proxy) Read(begin func() (archive.Sink, error), launch Launcher) (changed []string, _ error) {
	p.roams = true
	p.count("listing", 0)
	files, err := p.list()
	if err == nil {
		p.count("reading attributes", len(files))
		err = p.describe(files)
	}
	if err != nil {
		return nil, err
	}
	sink, err := begin()
	if err != nil {
		return nil, err
	}
	noteLinks(files)
	if err := p.readRuns(splitIntoRuns(files), launch, CountingSink(sink, "reading", len(files))); err != nil {
		return nil, err
	}
	p.count("looking for changes", len(files))
	after, err := p.list()
	return differences(files, after), err
}

// readFiles takes all that it says of a file with bytes from the descriptor that it reads. A program may have put another file at
// that name since it was listed, and then the sink gets that one, whole.
func (p *Proxy) readFiles(files []*file, sink archive.Sink) error {
	const openAtOnce = 128
	for some := range slices.Chunk(files, openAtOnce) {
		hasNoBytes := func(f *file) bool { return !f.is(abi.S_IFREG) || f.Size == 0 || f.link != nil }
		opened, fds := make([]openFile, len(some)), p.openAll(slices.DeleteFunc(slices.Clone(some), hasNoBytes), abi.O_RDONLY)
		for i, f := range some {
			if opened[i].file = *f; !hasNoBytes(f) {
				opened[i].fd, fds = fds[0], fds[1:]
				p.examine(&opened[i])
			}
		}
		if err := p.flush(); err != nil {
			return err
		}
		for i := range opened {
			f := &opened[i]
			if f.is(abi.S_IFDIR) && f.fd == 0 || !p.vanishing.has(f.path) { // a directory may have been listed in part
				p.inTurn(func() error { return sink.Put(entryOf(&f.file)) })
				p.readFile(f, sink)
			}
			if f.fd != 0 {
				p.close(f.path, f.fd)
			}
		}
	}
	return p.flush()
}

// An openFile has the stat of its descriptor. One with no bytes to read has none, and fd is 0.
type openFile struct {
	file
	fd int
}

// examine gives a file the stat of its descriptor, if it has one.
func (p *Proxy) examine(f *openFile) {
	if f.fd == 0 {
		return
	}
	p.call(p.vanishing.sparing(f.path, expect("looking at", f.path, func(_ int64, output []byte) error {
		_, err := binary.Decode(output, le, &f.stat)
		if err == nil && !f.is(abi.S_IFREG) {
			err = fmt.Errorf("reading %s: %w", f.path, errNoLongerRegular)
		}
		return err
	})), sysFstatat, f.fd, "", structOutput(binary.Size(f.stat)), abi.AT_EMPTY_PATH)
}

// inTurn does something once the calls queued so far have been handled.
func (p *Proxy) inTurn(do func() error) {
	if p.failure != nil {
		return
	}
	if len(p.handlers) == 0 {
		p.failure = do()
		return
	}
	const sysGetpid = 172 // the cheapest call
	p.call(func(int64, []byte, error) error { return do() }, sysGetpid)
}

func entryOf(f *file) *archive.Entry {
	entry := &archive.Entry{
		Path: []byte(f.path), Mode: f.Mode, Uid: f.UID, Gid: f.GID, Atime: nanoseconds(f.Atime), Mtime: nanoseconds(f.Mtime),
		Target: f.target, Link: f.link, Device: f.Rdev, Xattrs: f.xattrs,
	}
	if f.is(abi.S_IFREG) {
		entry.Size = f.Size
	}
	return entry
}

func (p *Proxy) readFile(f *openFile, sink archive.Sink) {
	if f.fd == 0 {
		return
	} else if f.Blocks*512 < f.Size {
		p.readSparse(f, sink)
	} else {
		p.readRange(f, 0, f.Size, func(offset int64, data []byte) error { return sink.Put(&archive.Data{Offset: offset, Bytes: data}) })
	}
}

func (p *Proxy) readRange(f *openFile, from, to int64, take func(offset int64, data []byte) error) {
	for from < to && p.failure == nil {
		offset, size := from, min(to-from, maxTransfer)
		p.call(expect("reading", f.path, func(got int64, data []byte) error {
			if got < size {
				return p.vanishing.pardon(f.path, fmt.Errorf("reading %s: %w", f.path, errShrunk))
			}
			return take(offset, data)
		}), sysPread, f.fd, countedOutput(size), size, offset)
		from += size
	}
}

// readSparse finds all of a file's data before it reads any. A kernel may count the holes that were read ahead as data,
// and a reader that followed those would never catch up.
func (p *Proxy) readSparse(f *openFile, sink archive.Sink) {
	var extents [][2]int64
	for from := p.seek(f, 0, abi.SEEK_DATA); from < f.Size; {
		to := max(p.seek(f, from, abi.SEEK_HOLE), from+1)
		extents = append(extents, [2]int64{from, to})
		from = p.seek(f, to, abi.SEEK_DATA)
	}
	for _, extent := range extents {
		p.readRange(f, extent[0], extent[1], func(offset int64, data []byte) error { return putNonzeroPages(sink, offset, data) })
	}
}

// seek returns the file's size if there is no such place, or after a failure.
func (p *Proxy) seek(f *openFile, from int64, whence int) int64 {
	found := f.Size
	p.call(func(offset int64, _ []byte, errno error) error {
		switch errno {
		case nil:
			found = min(offset, f.Size)
		case abi.ENXIO:
		default:
			return fmt.Errorf("seeking in %s: %w", f.path, errno)
		}
		return nil
	}, sysLseek, f.fd, from, whence)
	_ = p.flush() // which keeps its error
	return found
}

func putNonzeroPages(sink archive.Sink, offset int64, data []byte) error {
	var zeros [archive.PageSize]byte
	for len(data) > 0 {
		run := 0
		for run < len(data) {
			page := data[run:min(run+archive.PageSize, len(data))]
			if bytes.Equal(page, zeros[:len(page)]) {
				break
			}
			run += len(page)
		}
		if run > 0 {
			if err := sink.Put(&archive.Data{Offset: offset, Bytes: data[:run]}); err != nil {
				return err
			}
		}
		skip := min(run+archive.PageSize, len(data))
		offset, data = offset+int64(skip), data[skip:]
	}
	return nil
}

// differences lists the files of one listing that are not the same in a later one. A new name shows in its directory.
func differences(before, after []*file) (paths []string) {
	now := make(map[string]*file, len(after))
	for _, f := range after {
		now[f.path] = f
	}
	for _, was := range before {
		is := now[was.path]
		if is == nil || is.Inode != was.Inode || is.Size != was.Size || is.Ctime != was.Ctime || is.Mtime != was.Mtime {
			paths = append(paths, was.path)
		}
	}
	return paths
}

// CountingSink makes the report say how many of some files have been given to a sink, and how many bytes.
func CountingSink(to archive.Sink, what string, total int) archive.Sink {
	return countingSink{to, progress.CountFiles(what, total)}
}

type countingSink struct {
	archive.Sink
	counter *progress.FileCounter
}

func (s countingSink) Put(record proto.Message) error {
	switch r := record.(type) {
	case *archive.Entry:
		s.counter.Add(1)
	case *archive.Data:
		s.counter.AddBytes(len(r.Bytes))
	}
	return s.Sink.Put(record)
}
