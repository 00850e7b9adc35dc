package folder

import (
	"cmp"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A file that a job has open must be written whatever its mode is by now, and root fills the directories that it has made read-only.
// Where no deputy can get past a mode (override.go), and no descriptor is left (writing.go), Linux leaves one way: the server widens it for an instant.
//
// Invariant: no server of this process sees that mode, or sets another meanwhile.

var widenings struct {
	begun, ended atomic.Uint64
	turns        [64]sync.Mutex
	// crossed has the FileID of each file whose attributes another program has changed amid a widening, until a job is told.
	crossed sync.Map
}

func turnOf(st status) uint64 { return st.id.Inode % uint64(len(widenings.turns)) }

// lockMode keeps other servers from widening a file's mode.
func lockMode(st status) (unlock func()) {
	turn := &widenings.turns[turnOf(st)]
	turn.Lock()
	return turn.Unlock
}

// statAt is statx, but never shows a mode that is widened.
func statAt(dir int, name string) (status, error) {
	ended := widenings.ended.Load()
	st, err := statx(dir, name)
	if err != nil || widenings.begun.Load() == ended {
		return st, err
	}
	defer lockMode(st)()
	return statx(dir, name)
}

func (f file) chmod(perm uint32) error {
	defer lockMode(f.status)()
	return f.chmodLocked(perm)
}

// reopenAsOwner opens a file whatever its mode, if that is the user's to change. The job's call to open has been checked
// already, and the mode may have changed since: git writes its objects through files that it made read-only.
func reopenAsOwner(f file, flags int) (*os.File, error) {
	open, err := f.reopenOverriding(flags)
	if err == unix.EACCES {
		open, err = f.borrowWriter(flags)
	}
	if err != unix.EACCES || f.uid != self().uid {
		return open, err
	}
	err = widened(f, func(caller) (err error) {
		open, err = f.reopen(flags)
		return err
	})
	if err != nil {
		open.Close()
		return nil, err
	}
	return open, nil
}

// wideBits let a file's owner read and write it.
const wideBits = 0o600

// widened makes a call while a file has the wideBits. The call must not use statAt or chmod, and changes attributes only through set.
func widened(f file, call func(set caller) error) error { return widenedAll([]file{f}, call) }

func widenedAll(files []file, call func(set caller) error) (err error) {
	var turns []uint64
	for _, f := range files {
		turns = append(turns, turnOf(f.status))
	}
	slices.Sort(turns)
	for _, turn := range slices.Compact(turns) {
		widenings.turns[turn].Lock()
		defer widenings.turns[turn].Unlock()
	}
	widenings.begun.Add(1)
	defer widenings.ended.Add(1)
	own := map[foldermsg.FileID]int{}
	endCount := countAttributeChanges(files)
	defer func() {
		for i, count := range endCount() {
			if id := files[i].id; own[id] > 0 && count > own[id] {
				widenings.crossed.Store(id, nil)
			}
		}
	}()
	for _, f := range files {
		now, failure := statx(f.fd, "")
		if failure != nil {
			return failure
		} else if now.perm()&wideBits == wideBits {
			continue
		} else if f.chmodLocked(now.perm()|wideBits) != nil {
			return unix.EACCES
		}
		own[f.id] = 2 // the widening and the narrowing
		defer func() { err = cmp.Or(f.narrowLocked(now.perm(), wideBits), err) }()
	}
	return call(func(number uintptr, args ...any) (int, error) {
		result, err := plainCall(number, args...)
		if id := files[0].id; err == nil && own[id] > 0 {
			own[id]++
		}
		return result, err
	})
}

// noteCrossings follows a change. Linux sets a whole mode at once, so a chmod that has met a widening may be lost, and no call shows what it was.
func (a *attempt) noteCrossings() {
	const undone = "in spite of its mode: a chmod of the host's may have been undone"
	if _, crossed := widenings.crossed.LoadAndDelete(a.File.Seen.ID); crossed {
		a.problem("the host changed the attributes of %s just as the job wrote it %s", a.hostPaths(), undone)
	}
	for _, dir := range a.shut {
		if _, crossed := widenings.crossed.LoadAndDelete(dir.id); crossed {
			a.problem("the host changed the attributes of a directory just as the job changed %s there %s", a.hostPaths(), undone)
		}
	}
}

// narrowLocked takes away those of some bits that an old mode lacked. It looks again, since the host may have changed the others.
func (f file) narrowLocked(old, bits uint32) error {
	now, err := statx(f.fd, "")
	if err != nil {
		return f.chmodLocked(old)
	}
	return f.chmodLocked(now.perm() &^ (bits &^ old))
}

// A narrowMode is the mode of a file before a change that may widen it.
type narrowMode struct {
	Number uint64
	File   foldermsg.FileID
	Perm   uint32
}

func (was narrowMode) isWidened(st status) bool {
	return was.File == st.id && st.perm() == was.Perm|wideBits
}

// guardMode goes before a change. If that is of bytes or attributes, it notes a mode that may be widened, and puts back one that
// an earlier server has left so.
func (a *attempt) guardMode() error {
	if a.Op < foldermsg.Write || a.ledger.log == nil || self().privileged {
		return nil
	}
	f, _, err := a.find(a.File)
	defer f.close()
	if err != nil || !canWiden(f.status) { // the change itself deals with a file that is not to be had
		return nil
	}
	head := a.ledger.ledgerHead
	if was := head.Narrow; was.Number == a.Number && was.isWidened(f.status) {
		return f.chmod(was.Perm)
	} else if f.perm()&wideBits == wideBits || a.systems.canOverride(f.status) {
		return nil
	}
	head.Narrow = narrowMode{a.Number, f.id, f.perm()}
	return a.ledger.add(record{Head: &head})
}

// narrowDirectories puts back the modes that an earlier server has left wide in a change of names.
func (a *attempt) narrowDirectories() error {
	if a.earlier == nil || a.earlier.Narrow == nil {
		return nil
	}
	for _, name := range []string{path.Dir(a.File.Path), a.File.Path, path.Dir(a.To.Path), cmp.Or(a.To.Path, ".")} {
		f, _, err := a.findByPath(name)
		if err != nil {
			continue
		}
		if i := slices.IndexFunc(a.earlier.Narrow, func(was narrowMode) bool { return was.isWidened(f.status) }); i >= 0 {
			err = f.chmod(a.earlier.Narrow[i].Perm)
		}
		if f.close(); err != nil {
			return err
		}
	}
	return nil
}

// canWiden reports whether the user can change a file's mode, and put it back.
func canWiden(st status) bool {
	return st.uid == self().uid && (st.mode&unix.S_ISGID == 0 || self().isInGroup(st.gid))
}
