package chipfiles

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"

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
	if info.Mode().IsRegular() {
		if to, err = p.follow(to); err != nil {
			return err
		}
	}
	w := chipWriter{Proxy: p}
	defer w.discard()
	if err := w.put(from, to); err != nil {
		return err
	}
	if err := w.publish(); err != nil {
		return err
	}
	for _, dir := range slices.Backward(w.dirs) {
		w.setAttributes(dir.path, dir.path, dir.like)
	}
	return cmp.Or(w.flush(), w.skipped)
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
	drafts  []draft
	dirs    []madeDir
	buffer  []byte
	skipped error
}

type draft struct{ file, name string }

type madeDir struct {
	path string
	like fs.FileInfo
}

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
		w.dirs = append(w.dirs, madeDir{to, info})
		return expect("making", to, nil)(0, nil, errno)
	}, sysMkdirat, abi.AT_FDCWD, to, 0o700)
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
	w.setAttributes(name, to, info)
	if err == io.EOF {
		return nil
	}
	return err
}

func (w *chipWriter) setAttributes(name, shown string, like fs.FileInfo) {
	set := expect("setting the attributes of", shown, nil)
	w.call(set, sysFchmodat, abi.AT_FDCWD, name, uint32(like.Mode().Perm()))
	w.setTimes(set, name, like.ModTime().UnixNano(), like.ModTime().UnixNano())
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
