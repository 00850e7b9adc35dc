package instance

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	coded "rookery/internal/replication/wire"
	"rookery/internal/storage/hostfile"
)

// Each instance notes how far the kernels that it leads are stable, in a file of the state folder that is on none of their disks. So a
// rollback can tell old copies of those from a loss of power. A note is synced before a client sees what it tells of, but any may be missing.
//
// Invariant: the notes are of the present run. They go whenever a chip is about to start with no instance running.

// stableSlot is the room for each kernel's note.
const stableSlot = 64

type stableNote struct {
	file uint32 // its identity
	coded.Position
}

func (s *stableNote) Code(c *coded.Coder) {
	coded.Number(c, &s.file)
	s.Position.Code(c)
}

func stableDir(c hostnet.Chip) string { return filepath.Join(c.State, "stable") }

func stableFile(c hostnet.Chip, id int) string { return filepath.Join(stableDir(c), strconv.Itoa(id)) }

// identityOf tells a file from its copies. Those count for nothing: in a backup of a chip that ran, they may be later than the disks.
// Nor does the file of an earlier chip in the same folder.
func identityOf(c hostnet.Chip, path string) uint32 {
	return coded.Checksum(0, []byte(hostfile.BirthOf(path)+c.Name()))
}

// stableNotes are those of one instance.
type stableNotes struct {
	file *os.File // nil if it cannot be made
	note stableNote
	buf  []byte
	// syncNames has the file found after a loss of power.
	syncNames func() error
}

func openStableNotes(c hostnet.Chip, id int) *stableNotes {
	s := &stableNotes{syncNames: sync.OnceValue(func() error {
		return errors.Join(hostfile.SyncDir(stableDir(c)), hostfile.SyncDir(c.State))
	})}
	if c.Mode().Flushes() {
		_ = os.Mkdir(stableDir(c), 0o700) // it is mostly there
		s.file, _ = hostfile.OpenRegular(stableFile(c, id), os.O_WRONLY|os.O_CREATE)
		s.note.file = identityOf(c, stableFile(c, id))
	}
	return s
}

// write is replica.Config's Stable.
func (s *stableNotes) write(kernel int, p coded.Position) {
	s.note.Position = p
	s.buf = coded.AppendRecord(s.buf[:0], &s.note)
	_, _ = s.file.WriteAt(s.buf, int64(kernel)*stableSlot)
}

// sync is replica.Config's SyncStable.
func (s *stableNotes) sync() error {
	conn, err := s.file.SyscallConn()
	if err != nil {
		return err
	}
	closed := conn.Control(func(fd uintptr) { err = unix.Fdatasync(int(fd)) })
	return errors.Join(closed, err, s.syncNames())
}

// readStable returns the latest note of each kernel.
func readStable(c hostnet.Chip) []coded.Position {
	stable := make([]coded.Position, c.Kernels)
	for id := range c.Size() {
		notes, identity := hostfile.ReadUpTo(stableFile(c, id), c.Kernels*stableSlot), identityOf(c, stableFile(c, id))
		for kernel := 0; kernel < c.Kernels && kernel*stableSlot < len(notes); kernel++ {
			var note stableNote
			if _, state := coded.ReadRecord(notes[kernel*stableSlot:], &note); state == coded.RecordWhole && note.file == identity && note.After(stable[kernel]) {
				stable[kernel] = note.Position
			}
		}
	}
	return stable
}
