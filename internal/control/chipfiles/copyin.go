package chipfiles

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
)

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

// CopyIn copies a file or a tree of the host's to an absolute path of the chip's. If ctx ends, it removes its drafts and fails.
func (p *Proxy) CopyIn(ctx context.Context, from, to, draftPrefix string) error {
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
	if info.Mode().IsRegular() {
		if to, err = p.follow(to); err != nil {
			return err
		}
	}
	// All are listed before any is made, since the copy may be going into the very tree, through a live folder.
	gone := newVanishing(from)
	sources, err := listHost(nil, from, to, gone)
	if err != nil {
		return err
	}
	w := chipWriter{Proxy: p, prefix: draftPrefix}
	defer w.discard()
	for _, s := range sources {
		if err := cmp.Or(context.Cause(ctx), w.failure); err != nil {
			return err
		}
		if err := gone.pardon(s.from, w.put(ctx, s)); err != nil {
			return err
		}
	}
	if err := w.publish(); err != nil {
		return err
	}
	for _, dir := range slices.Backward(w.dirs) {
		w.setAttributes(dir.path, dir.path, dir.like)
	}
	return cmp.Or(w.flush(), errors.Join(w.skipped, gone.err()))
}

// follow returns the path that any links at the end of one lead to.
func (p *Proxy) follow(file string) (string, error) {
	const mostLinks = 40
	for range mostLinks {
		var target string
		p.call(func(_ int64, text []byte, _ error) error {
			target = string(text)
			return nil
		}, sysReadlinkat, abi.AT_FDCWD, file, countedOutput(maxPath), maxPath)
		if err := p.flush(); err != nil || target == "" {
			return file, err
		}
		if dir, _ := path.Split(file); !path.IsAbs(target) {
			target = dir + target
		}
		file = target
	}
	return "", fmt.Errorf("following %s: %w", file, abi.ELOOP)
}

// A chipWriter gives whole paths, and renames drafts only once it has heard that they are whole: calls go on after a failure in their batch.
type chipWriter struct {
	*Proxy
	prefix  string // of its drafts
	drafts  []draft
	dirs    []madeDir
	buffer  []byte
	skipped error
}

type madeDir struct {
	path string
	like fs.FileInfo
}

// A source is a name of the host's, and where its copy goes.
type source struct {
	from, to string
	info     fs.FileInfo
}

// listHost appends a name, and all that is below it.
func listHost(sources []source, from, to string, gone *vanishing) ([]source, error) {
	info, err := os.Lstat(from)
	if err != nil {
		return sources, gone.pardon(from, err)
	}
	if sources = append(sources, source{from, to, info}); !info.IsDir() {
		return sources, nil
	}
	entries, err := os.ReadDir(from)
	err = gone.pardon(from, err)
	for i := 0; i < len(entries) && err == nil; i++ {
		sources, err = listHost(sources, from+"/"+entries[i].Name(), to+"/"+entries[i].Name(), gone)
	}
	return sources, err
}

func (w *chipWriter) put(ctx context.Context, s source) error {
	switch s.info.Mode().Type() {
	case fs.ModeDir:
		w.putDir(s.to, s.info)
	case 0:
		return w.putFile(ctx, s.from, s.to)
	case fs.ModeSymlink:
		target, err := os.Readlink(s.from)
		if err != nil {
			return err
		}
		name, making := w.newDraft(s.to), expect("making", s.to, nil)
		w.call(making, sysSymlinkat, target, abi.AT_FDCWD, name)
		w.date(making, name, s.info)
	default:
		w.skipped = errSpecial(s.from)
	}
	return nil
}

func (w *chipWriter) putDir(to string, info fs.FileInfo) {
	w.call(func(_ int64, _ []byte, errno error) error {
		if errno == abi.EEXIST {
			return nil
		}
		w.dirs = append(w.dirs, madeDir{to, info})
		return expect("making", to, nil)(0, nil, errno)
	}, sysMkdirat, abi.AT_FDCWD, to, 0o700)
	w.enter(to + "/.") // which fails for a file
}

// putFile takes size, mode and time from the descriptor that it reads: the name may have been given to another file.
func (w *chipWriter) putFile(ctx context.Context, from, to string) error {
	f, err := os.OpenFile(from, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("reading %s: %w", from, errNoLongerRegular)
	}
	name, writing := w.newDraft(to), expect("writing", to, nil)
	w.call(writing, sysOpenat, abi.AT_FDCWD, name, abi.O_WRONLY|abi.O_CREAT|abi.O_EXCL, 0o600)
	w.buffer = slices.Grow(w.buffer, maxTransfer)
	in := io.LimitReader(f, cmp.Or(info.Size(), math.MaxInt64)) // the files of /proc all have size 0
	for offset := int64(0); err == nil && w.failure == nil; {
		var size int
		size, err = in.Read(w.buffer[:maxTransfer])
		w.writeAt(to, offset, w.buffer[:size])
		offset, err = offset+int64(size), cmp.Or(err, context.Cause(ctx))
	}
	w.close(to, firstFD)
	w.setAttributes(name, to, info)
	if err == io.EOF {
		return nil
	}
	return err
}

func (w *chipWriter) setAttributes(name, shown string, like fs.FileInfo) {
	set := expect("setting the attributes of", shown, nil)
	w.call(set, sysFchmodat, abi.AT_FDCWD, name, uint32(like.Mode().Perm()))
	w.date(set, name, like)
}

func (w *chipWriter) date(set handler, name string, like fs.FileInfo) {
	mtime := like.ModTime().Sub(time.Unix(0, 0)).Nanoseconds() // which stops at the ends of its range, as the chip's times do
	w.setTimes(set, name, mtime, mtime)
}

// newDraft returns a free path beside a file's.
func (w *chipWriter) newDraft(file string) string {
	const mostDrafts = 1024
	if len(w.drafts) == mostDrafts {
		_ = w.publish() // the proxy keeps its error
	}
	w.call(func(_ int64, output []byte, _ error) error {
		var there stat
		_, _ = binary.Decode(output, le, &there) // there may be nothing
		if !slices.Contains([]uint32{0, abi.S_IFREG, abi.S_IFDIR, abi.S_IFLNK}, there.Mode&abi.S_IFMT) {
			return errInTheWay(file)
		}
		return nil
	}, sysFstatat, abi.AT_FDCWD, file, structOutput(binary.Size(stat{})), abi.AT_SYMLINK_NOFOLLOW)
	d := draftOf(file, w.prefix)
	w.drafts = append(w.drafts, d)
	return d.name
}

// confirm fails if a folder's host has refused some of a draft, which that may do after the write has returned.
func (w *chipWriter) confirm(d draft) {
	w.call(ignore, sysOpenat, abi.AT_FDCWD, d.name, abi.O_RDONLY|abi.O_NOFOLLOW, 0) // which fails for a link
	w.call(allow(abi.EBADF, "writing", d.file), sysFsync, firstFD)
	w.call(ignore, sysClose, firstFD)
}

func ignore(int64, []byte, error) error { return nil }

func (w *chipWriter) publish() error {
	for _, d := range w.drafts {
		w.confirm(d)
	}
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
		w.call(ignore, sysUnlinkat, abi.AT_FDCWD, d.name, 0)
	}
	_ = w.flush() // the first failure is the one to tell
}
