// Package stamp times a guest's calls by the host's clock.
//
// The guest's own clock moves only with log entries, so it cannot see a wait for a window or for a
// host core. A workload therefore makes the stamp call around a sample of its calls. To the kernel
// that call does nothing; the instance appends its arguments and the host's time to a file.
package stamp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// Variable is the environment variable that names the folder in which instances keep their stamps,
// in place of one in the state folder.
const Variable = "ROOKERY_STAMPS"

// record is one stamp call. A nameless one starts a wait, and a named one ends it.
type record struct {
	Name   [16]byte
	Ticket uint64
	Due    int64 // when the wait began, or 0 if a nameless record with this ticket says
	// Messages is how many the kernel had sent. It wraps round.
	Messages uint32
	Replayed bool
	_        [3]byte
	Time     int64
}

// Recorder returns the function that takes an instance's stamp calls. They are kept only while dir exists.
// Each is written at once, so that a kill loses none. date is the clock from which the instance gives its kernels
// the time, so the length of a wait does not depend on what the host's own clock shows.
func Recorder(dir string, date func() int64) func(args [4]uint64, messages uint64, replayed bool) {
	f := &file{path: filepath.Join(dir, strconv.Itoa(os.Getpid())), fd: -1}
	return func(args [4]uint64, messages uint64, replayed bool) {
		if messages = uint64(uint32(messages)); replayed {
			messages |= 1 << 32
		}
		b := make([]byte, 0, 48)
		for _, word := range [...]uint64{args[0], args[1], args[2], args[3], messages, uint64(date())} {
			b = binary.LittleEndian.AppendUint64(b, word)
		}
		f.append(b)
	}
}

// checkEvery is how long stamps may go to a file that has been removed.
const checkEvery = time.Second

// file is shared by the kernels that an instance runs.
type file struct {
	path string

	mu      sync.Mutex
	fd      int // or -1
	checked time.Time
}

func (f *file) append(b []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.fd >= 0 && time.Since(f.checked) > checkEvery {
		f.closeIfRemoved()
	}
	if f.fd < 0 {
		fd, err := syscall.Open(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_CLOEXEC, 0o600)
		if err != nil { // nobody wants them
			return
		}
		f.fd, f.checked = fd, time.Now()
	}
	// An ordinary call would wake the runtime's monitor, and so add to the waits that it times.
	if _, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, uintptr(f.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b))); errno != 0 {
		log.Printf("lost a stamp: %v", errno)
	}
}

// closeIfRemoved makes a raw call too.
func (f *file) closeIfRemoved() {
	var st syscall.Stat_t
	_, _, errno := syscall.RawSyscall(syscall.SYS_FSTAT, uintptr(f.fd), uintptr(unsafe.Pointer(&st)), 0)
	if f.checked = time.Now(); errno != 0 || st.Nlink == 0 {
		syscall.Close(f.fd)
		f.fd = -1
	}
}

// Wait is one timed call.
type Wait struct {
	Ticket uint64
	Name   string
	End    time.Time
	// Length runs from when the call was due, or else from when it was made.
	Length time.Duration
	// Messages is how many the caller's kernel sent meanwhile. It means something only for a call that
	// had no due time, and that ended on the kernel where it began.
	Messages int64
	// Replayed says that it was timed in a replay. That is right only if no instance had come to the call before.
	Replayed bool
}

// Read returns the waits that the instances have recorded in dir, in no order. A replay stamps a
// call again, later: the earliest stamp counts.
func Read(dir string) ([]Wait, error) {
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	if err != nil {
		return nil, err
	}
	starts, ends := map[uint64]record{}, map[uint64]record{}
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		records := make([]record, len(data)/binary.Size(record{}))
		if _, err := binary.Decode(data, binary.LittleEndian, records); err != nil {
			return nil, err
		}
		for _, r := range records {
			kept := ends
			if r.Name[0] == 0 {
				kept = starts
			}
			if old, ok := kept[r.Ticket]; !ok || r.Time < old.Time {
				kept[r.Ticket] = r
			}
		}
	}
	var waits []Wait
	for ticket, end := range ends {
		start, ok := starts[ticket]
		if end.Due != 0 {
			start, ok = record{Time: end.Due, Messages: end.Messages}, true
		}
		if ok {
			waits = append(waits, Wait{
				Ticket: ticket, Name: string(bytes.TrimRight(end.Name[:], "\x00")), End: time.Unix(0, end.Time),
				Length: time.Duration(end.Time - start.Time), Messages: int64(int32(end.Messages - start.Messages)), Replayed: start.Replayed || end.Replayed,
			})
		}
	}
	return waits, nil
}

// Earliest drops the waits that are only replays of others. Read does so for one host, and a backup replays on another.
// Unless the waits are complete, any replay may be that of one which is missing.
func Earliest(waits []Wait, complete bool) []Wait {
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Or(cmp.Compare(a.Ticket, b.Ticket), a.End.Compare(b.End)) })
	waits = slices.CompactFunc(waits, func(a, b Wait) bool { return a.Ticket == b.Ticket })
	return slices.DeleteFunc(waits, func(w Wait) bool { return w.Replayed && !complete })
}

// Count returns how many stamp calls the instances have recorded in dir so far, replays included.
func Count(dir string) (count int) {
	entries, _ := os.ReadDir(dir) // none, if it is not there yet
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			count += int(info.Size()) / binary.Size(record{})
		}
	}
	return count
}
