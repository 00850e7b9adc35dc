package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// Invariant: a guest's errno comes only from its own file. If the Contents or the ledger fail, the job waits, and its client is told why.

// A storeError is a failure of the Contents. It hides its cause from errnoOf.
type storeError struct{ cause error }

func (e storeError) Error() string { return e.cause.Error() }

// ofStore returns nil for nil.
func ofStore(err error) error {
	if err == nil {
		return nil
	}
	return storeError{err}
}

// blameCopy tells whose failure a copy into the Contents has met.
func blameCopy(source *os.File, size int64, err error) error {
	if own, is := errors.AsType[*fs.PathError](err); err == nil || is && own.Path == source.Name() {
		return err
	} else if hostfile.IsFull(err) {
		return ofStore(err)
	}
	_, own := io.Copy(io.Discard, io.NewSectionReader(source, 0, size))
	return cmp.Or(own, ofStore(err))
}

// setbackOf tells a file that does not fit from a disk that another program has filled. The store itself always leaves some room.
func (s *server) setbackOf(e storeError) foldermsg.Setback {
	const leastLeft = 1 << 20
	if errors.Is(e.cause, unix.EFBIG) || hostfile.IsFull(e.cause) && s.config.Contents.Room() >= leastLeft {
		return foldermsg.NoRoom
	}
	return foldermsg.NotNow
}

// explainEvery is how often the clients are told of a wait that goes on.
const explainEvery = time.Minute

func (s *server) explainWait(format string, args ...any) {
	if time.Since(s.explainedAt) < explainEvery {
		return
	}
	s.explainedAt = time.Now()
	note := fmt.Sprintf(format, args...)
	for _, share := range s.pool.sharesOf(s) {
		share.report(Report{Note: note, Urgent: true})
	}
	if s.config.Log != nil {
		s.config.Log(note)
	}
}

// A LedgerError says that a server cannot record changes for now. It refuses new shares with that, and goes on by itself.
type LedgerError struct{ error }

func (e LedgerError) Error() string { return "recording the job's changes: " + e.error.Error() }
func (e LedgerError) Unwrap() error { return e.error }

// awaitLedger returns when a session is worth trying again. Each try would make the folder seem reachable for a moment.
func (s *server) awaitLedger(ctx context.Context, why LedgerError) error {
	s.explainWait("waiting to serve %s: %v", s.hostPath("."), why)
	for {
		for _, share := range s.pool.sharesOf(s) {
			share.settle(why)
		}
		if s.dismiss(); !wait.Sleep(ctx, time.Second) {
			return errUnwanted
		} else if s.probeLedgers() == nil {
			return nil
		}
	}
}

// probeLedgers writes as much as the ledger is going to.
func (s *server) probeLedgers() error {
	dir, err := s.config.Ledgers()
	if err != nil {
		return err
	}
	probe, err := os.CreateTemp(dir, "probe-")
	if err != nil {
		return err
	}
	os.Remove(probe.Name())
	_, err = probe.Write(make([]byte, 64<<10))
	return errors.Join(err, probe.Close())
}

// A DiskError ends a server whose folder's disk has failed to take some changes. The chip keeps those for the next.
type DiskError struct{ error }

func (e DiskError) Unwrap() error { return e.error }
