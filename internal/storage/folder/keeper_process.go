package folder

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// Nearly every job has a file open, and a process for each would cost more than a short job does. So the keepers of files that the
// servers of one process start share one process. That ends once their starter and they have.

// SharedKeepers is the starter's end. It is safe for concurrent use.
type SharedKeepers struct {
	// Launch starts a process that calls KeepAll with a copy of the socket.
	Launch func(ledgers string, control *os.File) error

	mu      sync.Mutex
	control *os.File // or nil
}

// Start is for Config.StartFileKeeper.
func (s *SharedKeepers) Start(k Keeping, listener *os.File) error {
	text, err := json.Marshal(k)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	send := func() error { return sendDescriptors(s.control, text, []int{int(listener.Fd())}, unix.MSG_DONTWAIT) }
	if s.control != nil && send() == nil {
		return nil
	}
	s.control.Close()
	ours, theirs, err := socketPair()
	if s.control = ours; err != nil {
		return err
	}
	defer theirs.Close()
	if err := s.Launch(filepath.Dir(k.Ledger), theirs); err != nil {
		return err
	}
	return send()
}

// KeepAll is the life of that process. keep is to call Keep.
func KeepAll(control *os.File, keep func(k Keeping, listener *os.File)) {
	var keepers sync.WaitGroup
	defer keepers.Wait()
	for text := make([]byte, 1<<15); ; {
		isReadable(control, forever)
		size, fds, err := receiveDescriptors(control, text, 1)
		var k Keeping
		if err != nil && err != unix.EAGAIN {
			return
		} else if len(fds) == 1 && json.Unmarshal(text[:size], &k) == nil {
			keepers.Go(func() { keep(k, os.NewFile(uintptr(fds[0]), "a keeper's socket")) })
		} else {
			closeAll(fds)
		}
	}
}
