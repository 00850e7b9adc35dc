package folder

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/wait"
)

// A server that is dismissed for its silence has the jobs' locks until it wakes, and the next would take it for a program of the
// host's that has won them. So a server that has any also has a banner: a record lock on the ledger's term file,
// at the offset that is its pid.
//
// Invariant: the banner outlasts the locks, also when the server is killed. Linux then closes its files one by one, and may take long
// between two. But a file that is on its way through a socket comes after all that had a descriptor, so the record lock is on one of those.
// If it cannot be sent, as when the user has too many files in sockets, the banner is still up while the server lives.
type banner struct {
	// carrier is the socket, or nil. termFile has the lock, and is for reading the term once the ledger is closed.
	carrier, termFile *os.File
}

func newBanner(path string, pid int) (*banner, error) {
	locked, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(locked.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(pid), Len: 1}); err != nil {
		locked.Close()
		return nil, err
	}
	b := &banner{termFile: locked}
	if pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0); err == nil {
		_ = unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(int(locked.Fd())), nil, unix.MSG_DONTWAIT)
		unix.Close(pair[0])
		b.carrier = os.NewFile(uintptr(pair[1]), "banner")
	}
	return b, nil
}

func (b *banner) close() {
	if b != nil {
		b.carrier.Close()
		b.termFile.Close()
	}
}

// showBanner follows each change of the locks. If it fails, the next server does not wait.
func (s *server) showBanner() {
	if len(s.locks) == 0 {
		s.banner.close()
		s.banner = nil
	} else {
		s.openBanner()
	}
}

// raiseBanner goes before a lock is taken. So a server that has been replaced takes none, and the next misses none that is being taken.
func (s *server) raiseBanner(ctx context.Context) error {
	err := s.ledger.lock(ctx)
	if err == nil {
		s.openBanner()
		s.ledger.unlock()
	}
	return err
}

func (s *server) openBanner() {
	if s.banner == nil && s.session != nil && s.ledger != nil && s.ledger.termFile != nil {
		s.banner, _ = newBanner(s.ledger.termFile.Name(), os.Getpid())
	}
}

// awaitOthersLocks gives an earlier server some time to wake and let go. One that is dying has all the time that it needs.
func (s *server) awaitOthersLocks(ctx context.Context) {
	if s.banner != nil {
		return
	}
	for deadline := time.Now().Add(claimWithin); time.Now().Before(deadline); {
		other := unix.Flock_t{Type: unix.F_WRLCK}
		if unix.FcntlFlock(s.ledger.termFile.Fd(), unix.F_OFD_GETLK, &other) != nil || other.Type == unix.F_UNLCK || !wait.Sleep(ctx, 5*time.Millisecond) {
			return
		}
		if isDying(int(other.Start)) {
			deadline = time.Now().Add(claimWithin)
		}
	}
}

// isDying reports whether a process has been killed or has begun to exit. It keeps its files while any of its threads waits for a disk.
func isDying(pid int) bool {
	// These count from the field after the name: see proc_pid_stat(5).
	const flagsField, signalsField, pfExiting = 6, 28, 0x4
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // or else it has gone, or is hidden
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= signalsField {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsField], 10, 64)
	pending, _ := strconv.ParseUint(fields[signalsField], 10, 64)
	return flags&pfExiting != 0 || pending&(1<<(unix.SIGKILL-1)) != 0
}

// standBy lets go of the locks once another server has taken over, or has had the time to.
func (s *server) standBy() {
	switch {
	case s.serving || len(s.locks) == 0:
	case time.Now().After(s.keepsLocksUntil) || s.banner != nil && checkTerm(s.banner.termFile, s.locksTerm) == errReplaced:
		s.dropLocks(anyLock)
	default:
		s.stoodBy = time.After(50 * time.Millisecond)
	}
}
