package chip

import (
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/replica"
)

// memos is the memory in which a supervisor keeps a replica.Memo for each instance. It has no name in any folder, so it cannot be copied or put back.
// An instance that gets none runs all the same: a recovery then waits for every seat, as it does after a restart of the supervisor.
type memos struct {
	name replica.MemoName
	mu   sync.Mutex // instances are started side by side
	// files has one for each instance that has been started, so that no two share memory. Each is made once, and stays nil
	// if that failed: a later one would be blank, and say that the instance had never run.
	files map[int]*os.File
}

// memoFD is where an instance finds its file.
const memoFD = 3

// newMemoName is for a supervisor that is to be started with these flags.
func newMemoName(flags []string) replica.MemoName {
	if slices.Contains(flags, firstFlag) {
		return replica.FirstMemo
	}
	return replica.NewMemoName(rand.Uint64())
}

// of returns the file of an instance, or nil.
func (m *memos) of(id int, l replica.Layout) *os.File {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, tried := m.files[id]; !tried {
		var err error
		if m.files[id], err = newMemoFile(l.MemoSize()); err != nil {
			log.Printf("instance %d gets no memo: %v", id, err)
		}
	}
	return m.files[id]
}

func newMemoFile(size int) (*os.File, error) {
	fd, err := unix.MemfdCreate("memo", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.Ftruncate(fd, int64(size)); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "memo"), nil
}

// mapMemo is for an instance that has been given a name, and so a file, or else zero.
func mapMemo(name replica.MemoName, l replica.Layout) replica.Memo {
	if name == 0 {
		return replica.Memo{}
	}
	defer unix.Close(memoFD)
	bytes, err := unix.Mmap(memoFD, 0, l.MemoSize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		log.Printf("this process has no memo: %v", err)
		return replica.Memo{}
	}
	return replica.Memo{Name: name, Bytes: bytes}
}
