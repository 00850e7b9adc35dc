package instance

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/snapshot"
	"rookery/internal/storage/hostfile"
)

// An instance's files are read back after a rest, which is longer if they are large, and whenever somebody asks whether it is safe to
// take another disk away (Inspect). See replica/scrub.go.
const (
	scrubRest = 30 * time.Second
	scrubRate = 2 << 20 // bytes a second
	// uncachedEvery is how many of those rounds go by for each that reads from the disk itself, and not from the host's cache.
	uncachedEvery = 16
	// inspectPatience is how long Inspect waits for the files to be read back.
	inspectPatience = 2 * time.Second
	// lookGap is the least time from one look that reads files back to the next.
	lookGap = int64(200 * time.Millisecond)
	// lookBytes is how much a look reads back. It holds up the loop.
	lookBytes = 1 << 20
)

// scrubLater is given the number of the round, and the bytes that the last one read. The instances of a host do not all wake at once.
func (s *server) scrubLater(round int, bytes int64) {
	time.AfterFunc(scrubRest+rand.N(scrubRest/2)+time.Duration(bytes/scrubRate)*time.Second, func() {
		if (round+s.cfg.ID)%uncachedEvery == 0 && round >= uncachedEvery {
			s.disk.reloadCache(func(string) bool { return false })
		}
		s.onLoop(func() { s.scrub(func(bytes int64) { s.scrubLater(round+1, bytes) }) })
	})
}

// scrubs lets one round of reading back serve all who have asked before it began.
type scrubs struct {
	running bool
	waiting []func(bytes int64)
	// A thorough round reads all files from the disk itself. One is wanted, or is wanted or under way.
	wantsThorough, owesThorough bool
	// verified is when the last such round began that has ended.
	verified time.Time
}

// verify has a thorough round begin, unless one is under way.
func (s *server) verify() {
	if !s.scrubs.owesThorough {
		s.scrubs.owesThorough = true
		began := time.Now()
		go func() {
			s.disk.reloadCache(snapshot.IsChunk)
			s.onLoop(func() {
				s.scrubs.wantsThorough = true
				s.scrub(func(int64) { s.scrubs.owesThorough, s.scrubs.verified = false, began })
			})
		}()
	}
}

// scrub calls done once a round has ended that began after this call.
func (s *server) scrub(done func(bytes int64)) {
	s.scrubs.waiting = append(s.scrubs.waiting, done)
	s.startScrub()
}

func (s *server) startScrub() {
	served := s.scrubs.waiting
	if s.scrubs.running || len(served) == 0 {
		return
	}
	thorough := s.scrubs.wantsThorough
	s.scrubs.running, s.scrubs.waiting, s.scrubs.wantsThorough = true, nil, false
	s.lookForFiles()
	s.node.Scrub(thorough, func(bytes int64) {
		for _, done := range served {
			done(bytes)
		}
		s.scrubs.running = false
		s.startScrub()
	})
}

// inspect answers Inspect. It is not called on the loop.
func (s *server) inspect() []byte {
	answers := make(chan Status, 2)
	s.onLoop(func() { s.scrub(func(int64) { answers <- s.describe() }) })
	late := time.AfterFunc(inspectPatience, func() {
		s.onLoop(func() {
			status := s.describe()
			if status.State == Up {
				status.Reason = "its files are still being read back, so damage in them may not show yet: `rookery up` waits for that"
			}
			answers <- status
		})
	})
	defer late.Stop()
	return (<-answers).encode()
}

// reloadCache has Linux read the files from the disk again, since its cache would hide rot there until the next reboot.
// All of this is only advice.
func (d *disk) reloadCache(except func(name string) bool) {
	entries, _ := os.ReadDir(d.dir.Name())
	for _, entry := range entries {
		if except(entry.Name()) {
			continue
		}
		f, err := hostfile.OpenRegular(d.Path(entry.Name()), os.O_RDONLY)
		if err != nil {
			continue
		}
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
		_, _ = io.Copy(io.Discard, f) // the blanks at a log's end too, or each write there would wait for a read
		f.Close()
	}
}

// lookForFiles also comes before each status. It is quick, and finds most damage that a program has done.
func (s *server) lookForFiles() {
	if s.failed {
		return
	}
	if s.disk.isDisplaced() {
		s.node.Fail(errDisplaced)
		return
	}
	var bytes int64
	if now() >= s.lookedAt+lookGap {
		s.lookedAt, bytes = now(), lookBytes
	}
	s.node.LookForFiles(bytes)
}

var errDisplaced = errors.New("its folder has been removed, or another has taken its place")

// isDisplaced reports that the next process would not find this folder.
func (d *disk) isDisplaced() bool {
	named, err := os.Stat(d.dir.Name())
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	held, err := d.dir.Stat()
	return err == nil && !os.SameFile(named, held)
}
