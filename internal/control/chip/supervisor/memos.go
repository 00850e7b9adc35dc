package supervisor

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/replica"
)

// memos is the memory in which a supervisor keeps a replica.Memo for each instance. It has no name in any folder, so it cannot be copied or put back.
// An instance that gets none runs all the same: a recovery then waits for every seat, as it does after a restart of the machine.
//
// Instances with no owner outlive their supervisor. Each holds its own memo open, and the next supervisor takes that over, name and all.
// Those of a host are kept in segments (segments.go).
type memos struct {
	name replica.MemoName // of those that it makes
	mu   sync.Mutex       // instances are started side by side
	// all has one for each instance that has been started, so that no two share memory. Each is made once, and has no file
	// if that failed: a later one would be blank, and say that the instance had never run.
	all map[int]memo
	// kept is empty unless the name is that of segments.
	kept kept
}

type memo struct {
	name replica.MemoName
	file *os.File
	// segment is the id of one that is no file, plus one.
	segment int
}

const (
	// memoFD is where an instance finds its file.
	memoFD = 3
	// A file is made with memoTitle, which has its name and its instance, and Linux shows it as memoLink.
	memoTitle = "memo-%d-of-%d"
	memoLink  = "/memfd:" + memoTitle + " (deleted)"
)

// newMemoName is for a supervisor that is to be started with these flags.
func newMemoName(flags []string) replica.MemoName {
	if slices.Contains(flags, process.FirstFlag) {
		return replica.FirstMemo
	}
	return replica.NewMemoName(rand.Uint64())
}

// of returns the memo of an instance.
func (m *memos) of(id int, l replica.Layout) memo {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, tried := m.all[id]; !tried {
		m.all[id] = m.find(id, l.MemoSize())
	}
	return m.all[id]
}

func (m *memos) find(id, size int) memo {
	if len(m.kept) > 0 {
		segment, err := m.kept.of(id, size)
		if err == nil {
			err = hold(segment)
		}
		if err == nil {
			return memo{name: m.name, segment: segment + 1}
		}
		log.Printf("the memo of instance %d will not outlast this process: %v", id, err)
	}
	file, err := newMemoFile(m.name, id, size)
	if err != nil {
		log.Printf("instance %d gets no memo: %v", id, err)
	}
	return memo{name: m.name, file: file}
}

// flags tell an instance of its memo.
func (m memo) flags() []string {
	if m.file == nil && m.segment == 0 {
		return nil
	}
	return []string{process.MemoFlag, fmt.Sprint(m.name), process.SegmentFlag, strconv.Itoa(m.segment)}
}

// takeKept is for a supervisor whose owner has found or begun the segments of its name.
func (m *memos) takeKept(d *statedir.Dir) error {
	if m.kept = findKept(ownSegments(), d); len(m.kept) == 0 || m.kept[0].Name != m.name {
		return errors.New("the memos have just been removed") // the next supervisor gets another name
	}
	return nil
}

// adopt takes over the memo of an instance, if that lives. It comes before any is started.
func (m *memos) adopt(id int, p process.Role) {
	if found := openMemo(id, p, strconv.Itoa(memoFD)); found.file != nil {
		m.all[id] = found
	}
}

// openMemo returns the memo of an instance, if a process has it under this descriptor.
func openMemo(id int, p process.Role, fd string) memo {
	nameAt := func(path string) (name replica.MemoName) {
		link, _ := os.Readlink(path)
		var of int
		if _, err := fmt.Sscanf(link, memoLink, &name, &of); err != nil || of != id {
			return 0
		}
		return name
	}
	pid := p.PID()
	path := fmt.Sprintf("/proc/%d/fd/%s", pid, fd)
	name := nameAt(path)
	if name == 0 {
		return memo{}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return memo{}
	}
	if p.PID() != pid || nameAt(fmt.Sprint("/proc/self/fd/", file.Fd())) != name { // the pid may have been another's by then
		file.Close()
		return memo{}
	}
	return memo{name: name, file: file}
}

// CopyMemo returns a copy of an instance's memo from the first of some processes that has it, or zero.
func CopyMemo(id int, l replica.Layout, holders ...process.Role) replica.Memo {
	for _, p := range holders {
		fds, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.PID())) // one that is dead has none
		for _, fd := range fds {
			if m := openMemo(id, p, fd.Name()); m.file != nil {
				defer m.file.Close()
				bytes := make([]byte, l.MemoSize())
				if _, err := m.file.ReadAt(bytes, 0); err == nil {
					return replica.Memo{Name: m.name, Bytes: bytes}
				}
			}
		}
	}
	return replica.Memo{}
}

func newMemoFile(name replica.MemoName, id, size int) (*os.File, error) {
	fd, err := unix.MemfdCreate(fmt.Sprintf(memoTitle, name, id), unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.Ftruncate(fd, int64(size)); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "memo"), nil
}

// MapMemo is for an instance, which has the flags of its memo among its arguments. A file stays open.
func MapMemo(id int, args []string, l replica.Layout) (replica.Memo, error) {
	name, err := process.FlagValue(process.MemoFlag, args)
	segment, also := process.FlagValue(process.SegmentFlag, args)
	if err = errors.Join(err, also); err != nil || name == 0 {
		return replica.Memo{}, err
	}
	memo := replica.Memo{Name: replica.MemoName(name)}
	if segment != 0 {
		memo.Bytes, err = attachMemo(segment-1, id, memo.Name, l.MemoSize())
	} else {
		memo.Bytes, err = unix.Mmap(memoFD, 0, l.MemoSize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		log.Printf("this process has no memo: %v", err)
		return replica.Memo{}, nil
	}
	return memo, nil
}
