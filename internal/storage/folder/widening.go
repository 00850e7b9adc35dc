package folder

import (
	"cmp"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A file that a job has open must be written whatever its mode is by now. Where no deputy can get past that (override.go),
// Linux leaves one way: the server widens the mode for an instant. It never does so for a change of a directory's names.
//
// Invariant: no server of this process sees that mode, or sets another meanwhile.

var widenings struct {
	begun, ended atomic.Uint64
	turns        [64]sync.Mutex
	// crossed has the FileID of each file whose attributes another program has changed amid a widening, until a job is told.
	crossed sync.Map
}

// lockMode keeps other servers from widening a file's mode.
func lockMode(st status) (unlock func()) {
	turn := &widenings.turns[st.id.Inode%uint64(len(widenings.turns))]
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

// widened makes a call while a file's owner may read and write it. The call must not use statAt or chmod,
// and changes attributes only through set.
func widened(f file, call func(set caller) error) error {
	const bits = 0o600
	defer lockMode(f.status)()
	widenings.begun.Add(1)
	defer widenings.ended.Add(1)
	endCount := countAttributeChanges(f)
	now, err := statx(f.fd, "")
	if err != nil {
		endCount()
		return err
	} else if now.perm()&bits == bits {
		endCount()
		return call(plainCall)
	} else if f.chmodLocked(now.perm()|bits) != nil {
		endCount()
		return unix.EACCES
	}
	own := 2 // the widening and the narrowing
	err = call(func(number uintptr, args ...any) (int, error) {
		result, err := plainCall(number, args...)
		if err == nil {
			own++
		}
		return result, err
	})
	err = cmp.Or(f.narrowLocked(now.perm(), bits), err)
	if endCount() > own {
		widenings.crossed.Store(f.id, nil)
	}
	return err
}

// noteCrossing follows a change. Linux sets a whole mode at once, so a chmod that has met a widening may be lost, and no call shows what it was.
func (a *attempt) noteCrossing() {
	if _, crossed := widenings.crossed.LoadAndDelete(a.File.Seen.ID); crossed {
		a.note("the host changed the attributes of %s just as the job wrote it in spite of its mode: a chmod of the host's may have been undone", a.hostPaths())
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
	if was := head.Narrow; was.Number == a.Number && was.File == f.id && f.perm() == was.Perm|0o600 {
		return f.chmod(was.Perm)
	} else if f.perm()&0o600 == 0o600 || a.systems.canOverride(f.status) {
		return nil
	}
	head.Narrow = narrowMode{a.Number, f.id, f.perm()}
	return a.ledger.add(record{Head: &head})
}

// canWiden reports whether the user can change a file's mode, and put it back.
func canWiden(st status) bool {
	return st.uid == self().uid && (st.mode&unix.S_ISGID == 0 || self().isInGroup(st.gid))
}
