package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strconv"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// KeptSuffix ends the name under which the host's version of a file is kept in a conflict. A number follows if that is taken.
const KeptSuffix = ".rookery-host"

// sameWrites reports whether two versions differ at most in their ctimes, as after a chmod, a link or a rename.
func sameWrites(a, b foldermsg.Version) bool { return a.Size == b.Size && a.Mtime == b.Mtime }

// isSeen reports whether a file has the very version that the chip knows.
func (s *server) isSeen(t foldermsg.Target, st status) bool {
	return s.isAsIn(s.expected(t), st) || s.isAsIn(s.ledger.left[t.Handle], st)
}

// hasUnseenBytes reports whether a regular file may have other bytes than the chip takes its Target to have.
func (s *server) hasUnseenBytes(t foldermsg.Target, f file) (bool, error) {
	c := s.copies[f.id]
	comparable := t.Content != image.Hash{} && !t.Follows
	if s.isSeen(t, f.status) && !(comparable && c.doubtful && c.version == f.version) {
		return false, nil
	}
	if comparable && f.size() == t.Seen.Version.Size {
		if content, err := f.sum(); err != unix.EACCES { // or else its mode has changed since it was fetched
			return content != t.Content, err
		}
	}
	return !s.isUnwritten(t, f.status), nil
}

// isUnwritten reports whether a file can be taken, unread, to have the bytes that the chip knows, although its ctime may have moved.
// That is so if it has the very time of the chip's last write, which no other writer would give it. In a copy of the folder every
// ctime has moved, and only sizes and times can tell.
func (s *server) isUnwritten(t foldermsg.Target, st status) bool {
	_, chipsOwn := s.ledger.left[t.Handle]
	chipsOwn = chipsOwn || s.unlinked[st.id] == st.version
	if s.isExpected(t, st) && isToldAs(st.version, s.expected(t).Version) {
		return true
	}
	return s.isSeen(t, st) || sameWrites(st.version, s.expected(t).Version) && (chipsOwn && s.isExpected(t, st) || s.top.id != s.folder.Top)
}

// clear comes before what is at a place is removed or replaced. If that would destroy something that the chip has not seen,
// it keeps that under another name, and reports that the place is free.
func (a *attempt) clear(t foldermsg.Target, p place, wantDir bool) (free bool, _ error) {
	if a.Awaited { // the call has yet to return, so it comes after all that the host has done, as it might on Linux
		return false, nil
	}
	unseen, err := a.holdsUnseen(t, p, wantDir)
	if err == unix.ESTALE && a.Op == foldermsg.Remove { // the host has removed it since the look
		a.checkWon(p, true)
		return true, nil
	} else if err != nil || !unseen {
		return false, err
	}
	return true, a.keepHostVersion(p)
}

func (a *attempt) holdsUnseen(t foldermsg.Target, p place, wantDir bool) (bool, error) {
	if p.found.isDir() != wantDir {
		return true, nil
	}
	f, err := a.open(p)
	if err != nil {
		return false, err
	}
	defer f.close()
	switch {
	case f.isDir():
		names, err := readNames(f)
		return len(names) > 0, err
	case f.size() == 0, a.isAsLeft(t, f):
		return false, nil
	}
	own, err := a.holdsOnlyReplayed(t, f)
	if own || err != nil {
		return false, err
	}
	if !f.isRegular() {
		t.Content = image.Hash{}
	}
	return a.hasUnseenBytes(t, f)
}

// haveSameBytes reports whether two places have regular files with equal bytes.
func (s *server) haveSameBytes(a, b place) (bool, error) {
	if a.found.size() != b.found.size() {
		return false, nil
	}
	return s.isPrefix(a, b)
}

// isPrefix reports whether two places have regular files, of which the second begins with all of the first.
func (s *server) isPrefix(short, long place) (bool, error) {
	var sums [2]image.Hash
	for i, p := range []place{short, long} {
		if !p.found.isRegular() || store.CheckHoles(p.found.size(), p.found.blocks) != nil {
			return false, nil
		}
		f, err := s.open(p)
		if err != nil {
			return false, err
		}
		r, err := f.reopen(unix.O_RDONLY)
		f.close()
		if err == unix.EACCES {
			return false, nil
		} else if err != nil {
			return false, err
		}
		sums[i], _, err = store.Sum(io.LimitReader(r, short.found.size()))
		r.Close()
		if err != nil {
			return false, err
		}
	}
	return sums[0] == sums[1], nil
}

// A conflict is a path whose version on the host has been kept at another.
type conflict struct{ path, kept string }

const conflictText = "%s was changed both by the job and on the host: the host's version is kept as %s"

// A keptVersion is a file as one edit of the host's has left it, whatever jobs have written since.
type keptVersion struct {
	id       foldermsg.FileID
	editedAt int64
}

func (a *attempt) reportConflict(c conflict) {
	a.conflict = c
	a.problem(conflictText, a.hostPath(c.path), a.hostPath(c.kept))
}

// keepHostVersion frees a place, by giving what is there a name beside it.
func (a *attempt) keepHostVersion(p place) error {
	if err := a.guard.checkChange(p.dir, p.name, p.found); err != nil {
		return err
	}
	before := a.result.Problem
	for n := 1; ; n++ {
		name := withSuffix(p.name, numbered(KeptSuffix, n))
		c := conflict{p.path, path.Join(path.Dir(p.path), name)}
		if !a.blind {
			a.reportConflict(c) // first, so that the ledger has it if this server is lost
		}
		if err := a.record(); err != nil {
			return err
		}
		err := renameToFreeName(plainCall, p.dir.fd, p.name, p.dir.fd, name)
		if err == nil {
			if a.blind {
				a.suspects = append(a.suspects, c)
			}
			a.dirty.add(p.dir)
			a.watcher.suspect(event{a.chipID(p.dir.status), name})
			return nil
		}
		a.result.Problem = before
		if err != unix.EEXIST {
			return fmt.Errorf("keeping the host's version: %w", err)
		}
	}
}

// copyHostVersion is keepHostVersion for a file that a program on the host is writing. That must keep its name, or the
// program's later writes would go to another file than others find there. One copy is enough to tell the user.
func (a *attempt) copyHostVersion(p place, f file) error {
	version := keptVersion{f.id, a.editedAt(f.status)}
	if a.view != nil && a.view.conflicted {
		return nil
	} else if c, kept := a.keptVersions[version]; kept {
		a.reportConflict(c)
		return nil
	}
	r, err := reopenAsOwner(f, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer r.Close()
	if err = a.copyBeside(p, r); err == nil && !isCoarse(f.version) {
		a.keptVersions[version] = a.conflict
	}
	if a.view != nil {
		a.view.conflicted = err == nil
	}
	return err
}

// copyBeside keeps the host's version of what is at a place in a new file beside it, and reports the conflict.
func (a *attempt) copyBeside(p place, r io.Reader) error {
	for n := 1; ; n++ {
		name := withSuffix(p.name, numbered(KeptSuffix, n))
		fd, err := openAt(p.dir.fd, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
		if err == unix.EEXIST {
			continue
		} else if err != nil {
			return err
		}
		kept := os.NewFile(uintptr(fd), name)
		_, err = hostfile.CopySparse(kept, r)
		err = errors.Join(err, kept.Sync(), kept.Close())
		if err != nil {
			return errors.Join(err, unix.Unlinkat(p.dir.fd, name, 0))
		}
		a.dirty.add(p.dir)
		a.reportConflict(conflict{p.path, path.Join(path.Dir(p.path), name)})
		return nil
	}
}

// locateAnew is locate for a path whose directory the host has removed, moved or replaced. It makes that again.
func (a *attempt) locateAnew(name string) (place, error) {
	dir := path.Dir(name)
	if dir == "." {
		return place{}, unix.ESTALE
	}
	p, err := a.locate(dir)
	if err == unix.ESTALE {
		p, err = a.locateAnew(dir)
	} else if err == nil && !p.found.exists() {
		a.problem("%s was removed on the host while the job added to it: it has been made again, with what the job added", a.hostPath(dir))
	}
	if err != nil {
		return place{}, err
	}
	defer p.close()
	err = a.guard.checkNew(p.dir, p.name)
	if err == nil && p.found.exists() {
		err = a.keepHostVersion(p)
	}
	if err == nil {
		err = a.record()
	}
	if err == nil {
		err = makeNode(plainCall, p.dir.fd, p.name, unix.S_IFDIR|0o700, "") // its mode is not known, and may have been this
	}
	if err != nil {
		return place{}, err
	}
	a.dirty.add(p.dir)
	return a.locate(name)
}

func numbered(suffix string, n int) string {
	if n == 1 {
		return suffix
	}
	return suffix + "-" + strconv.Itoa(n)
}

// withSuffix shortens a name if it must.
func withSuffix(name, suffix string) string {
	return name[:min(len(name), unix.NAME_MAX-len(suffix))] + suffix
}

// judgeSuspects comes when all the changes of which there was no record have been made again. What they found in their way may
// have been their own work. If all its bytes are in the new version too, there was no conflict.
func (a *attempt) judgeSuspects() {
	for _, c := range a.suspects {
		if !a.dropIfRepeated(c) {
			a.reportConflict(c)
		}
	}
	a.suspects = nil
}

// dropIfRepeated keeps the file after any error.
func (s *server) dropIfRepeated(c conflict) bool {
	kept, _ := s.locate(c.kept)
	defer kept.close()
	now, _ := s.locate(c.path)
	defer now.close()
	repeated, _ := s.isPrefix(kept, now)
	return repeated && unix.Unlinkat(kept.dir.fd, kept.name, 0) == nil
}
