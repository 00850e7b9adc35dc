package instance

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"
)

// An instance's files are read back after a rest, which is longer if they are large. See replica/scrub.go.
const (
	scrubRest = 30 * time.Second
	scrubRate = 2 << 20 // bytes a second
	// lookGap is the least time from one look that reads files back to the next.
	lookGap = int64(200 * time.Millisecond)
	// lookBytes is how much a look reads back. It holds up the loop.
	lookBytes = 1 << 20
)

// scrubLater is given the bytes that the last round read. The instances of a host do not all wake at once.
func (s *server) scrubLater(bytes int64) {
	time.AfterFunc(scrubRest+rand.N(scrubRest/2)+time.Duration(bytes/scrubRate)*time.Second, func() {
		s.onLoop(func() {
			s.lookForFiles()
			s.node.Scrub(s.scrubLater)
		})
	})
}

// lookForFiles also comes before each status, since whoever sees every instance up may take the next disk.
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
