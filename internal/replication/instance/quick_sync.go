package instance

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/rawio"
)

// To hand a sync to another thread, and to be woken by that, takes as long as a quick disk needs for it. So the loop makes a sync itself
// for as long as those have all been quick. One that is not holds the instance up once, as a pause would.
//
// Between hosts nearly all that a keeper sends waits for its sync anyway, and syncs that overlap are more and smaller. That pays only from
// slowSync on: see journal/syncs-beside-the-loop.md.
const quickSync, slowSync = int64(250 * time.Microsecond), int64(time.Millisecond)

// syncTimes is about the longest that syncs of logs have lately taken. It is zero until one has been made.
type syncTimes struct{ longest int64 }

func (t *syncTimes) note(took, quick int64) {
	t.longest = max(min(took, 4*quick), t.longest*3/4, 1)
}

// syncLogs is replica.Config's SyncLogs.
func (s *server) syncLogs(sync func() error, done func(error)) {
	took, quick := int64(0), quickSync
	if s.cfg.Chip.Mode().SavesBySync() {
		quick = slowSync
	}
	timed := func() error {
		began := now()
		defer func() { took = now() - began }()
		return sync()
	}
	finish := func(err error) {
		s.syncTimes.note(took, quick)
		done(err)
	}
	if longest := s.syncTimes.longest; longest == 0 || longest > quick {
		s.syncBeside(timed, finish)
		return
	}
	s.Flush()
	finish(timed())
}

// A syncThread sleeps in a system call of its own. So one write wakes it, and the loop need not make way for it as for a new goroutine,
// which would take some five more switches of threads. It belongs to the loop.
type syncThread struct {
	bell   int // an eventfd
	work   chan func()
	isBusy bool
}

// syncBeside is Background, by that thread if it is free.
func (s *server) syncBeside(sync func() error, done func(error)) {
	t := &s.syncThread
	if t.work == nil {
		t.start()
		s.poller.Park()
	}
	if t.work == nil || t.isBusy {
		s.Background(sync, done)
		return
	}
	t.isBusy = true
	t.give(func() {
		err := sync()
		s.onLoop(func() {
			t.isBusy = false
			done(err)
		})
	})
}

func (t *syncThread) start() {
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_SEMAPHORE)
	if err != nil {
		return
	}
	work := make(chan func(), 2) // the end may follow a sync
	t.bell, t.work = bell, work
	go func() {
		defer unix.Close(bell)
		for count := make([]byte, 8); ; {
			if _, err := unix.Read(bell, count); err == unix.EINTR {
				continue
			}
			next := <-work
			if next == nil {
				return
			}
			next()
		}
	}()
}

// give ends the thread if work is nil.
func (t *syncThread) give(work func()) {
	if t.work != nil {
		t.work <- work
		rawio.Call(unix.SYS_WRITE, t.bell, binary.NativeEndian.AppendUint64(nil, 1), 0)
	}
}
