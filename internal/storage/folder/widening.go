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
	err = widened(f, func() (err error) {
		open, err = f.reopen(flags)
		return err
	})
	if err != nil {
		open.Close()
		return nil, err
	}
	return open, nil
}

// widened makes a call while a file's owner may read and write it. The call must not use statAt or chmod.
func widened(f file, call func() error) error {
	const bits = 0o600
	defer lockMode(f.status)()
	widenings.begun.Add(1)
	defer widenings.ended.Add(1)
	now, err := statx(f.fd, "")
	if err != nil {
		return err
	} else if now.perm()&bits == bits {
		return call()
	} else if f.chmodLocked(now.perm()|bits) != nil {
		return unix.EACCES
	}
	err = call()
	return cmp.Or(f.narrowLocked(now.perm(), bits), err)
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
