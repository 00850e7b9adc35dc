package folder

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/wait"
)

// A server that is dismissed for its silence has the jobs' locks until it wakes, and the next would take it for a program of the
// host's that has won them. So a server that has any also has a banner: a record lock on the ledger's term file.

// showBanner follows each change of the locks. If it fails, the next server does not wait.
func (s *server) showBanner() {
	if len(s.locks) == 0 {
		s.banner.Close()
		s.banner = nil
	} else if s.banner == nil && s.session != nil && s.ledger != nil && s.ledger.termFile != nil {
		s.banner, _ = os.Open(s.ledger.termFile.Name())
		_ = unix.FcntlFlock(s.banner.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
}

// awaitOthersLocks gives an earlier server some time to wake and let go.
func (s *server) awaitOthersLocks(ctx context.Context) {
	if s.banner != nil {
		return
	}
	for deadline := time.Now().Add(claimWithin); time.Now().Before(deadline); {
		other := unix.Flock_t{Type: unix.F_WRLCK}
		if unix.FcntlFlock(s.ledger.termFile.Fd(), unix.F_OFD_GETLK, &other) != nil || other.Type == unix.F_UNLCK || !wait.Sleep(ctx, 5*time.Millisecond) {
			return
		}
	}
}

// standBy lets go of the locks once another server has taken over, or has had the time to.
func (s *server) standBy() {
	switch {
	case s.serving || len(s.locks) == 0:
	case time.Now().After(s.keepsLocksUntil) || checkTerm(s.banner, s.locksTerm) == errReplaced:
		s.dropLocks(anyLock)
	default:
		s.stoodBy = time.After(50 * time.Millisecond)
	}
}
