package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/wait"
)

// A tenure is a client's right to act on the job's streams. One that has been displaced learns so from the kernel only after all earlier
// messages, and may be stopped meanwhile. So its successor tells it on the host itself. spec/tenures is the model.
//
// It is a file in memory, which the successor finds in /proc and fills with the keys of its own files. A client locks the bytes at a
// file's key while it acts on that, and acts only if the tenure is still empty. The successor waits for those locks.
//
// Invariant: once a client has begun to use a regular file, no earlier one that it can see changes that file or its offset.
//
// All its methods take nil for that of a job which has no next client.
type tenure struct{ file *os.File }

var errTenureOver = errors.New("another client has the job")

func tenureName(nonce uint64) string { return fmt.Sprintf("rookery-client-%x", nonce) }

func beginTenure(nonce uint64) (*tenure, error) {
	fd, err := unix.MemfdCreate(tenureName(nonce), unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &tenure{os.NewFile(uintptr(fd), "tenure")}, nil
}

func (t *tenure) close() { t.file.Close() }

// isOver is also true once it has been closed.
func (t *tenure) isOver() bool {
	if t == nil {
		return false
	}
	_, err := t.file.ReadAt(make([]byte, 1), 0)
	return err != io.EOF
}

// A fileKey stands for a regular file, or is 0. It is the first of message.Streams bytes, one for each stream.
type fileKey int64

func keyOf(stream any) fileKey {
	r, _ := stream.(io.Reader)
	source := describeInput(r)
	if !source.Regular {
		return 0
	}
	const mixer, room = 0x9e3779b97f4a7c15, 8 * fileKey(message.Streams)
	return fileKey((source.File.Device*mixer+source.File.Inode)%(1<<56)+1) * room
}

// lockIn makes a call on so many bytes of a tenure. It returns the type that F_OFD_GETLK finds.
func lockIn(file *os.File, command int, kind int16, start fileKey, length int64) (found int16) {
	lock := unix.Flock_t{Type: kind, Start: int64(start), Len: length}
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.FcntlFlock(fd, command, &lock) }) // only read locks are taken, which never conflict
	}
	return lock.Type
}

// A right is the part of a tenure that is for one stream, and for one goroutine. The zero right never ends.
type right struct {
	tenure *tenure
	// at is 0 for what is no regular file. A call on that may wait for ever, and overwrites nothing.
	at fileKey
}

func (t *tenure) over(stream message.Stream, file any) right {
	key := keyOf(file)
	if t == nil || key == 0 {
		return right{tenure: t}
	}
	return right{t, key + fileKey(stream)}
}

// use reports whether it has called act.
func (r right) use(act func()) bool {
	if r.at != 0 {
		lockIn(r.tenure.file, unix.F_OFD_SETLK, unix.F_RDLCK, r.at, 1)
		defer lockIn(r.tenure.file, unix.F_OFD_SETLK, unix.F_UNLCK, r.at, 1)
	}
	if r.tenure.isOver() {
		return false
	}
	act()
	return true
}

// findTenure returns nil for a client that has ended, or is on another machine, or that /proc hides.
func findTenure(c message.Client) *os.File {
	fds, _ := numbersIn(fmt.Sprintf("/proc/%d/fd", c.PID))
	isTenure := func(path string) bool {
		target, _ := os.Readlink(path)
		return target == "/memfd:"+tenureName(c.Nonce)+message.Deleted
	}
	for _, fd := range fds {
		if path := fmt.Sprintf("/proc/%d/fd/%d", c.PID, fd); isTenure(path) {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
			if err == nil && isTenure(descriptorPath(file)) { // the number may have gone to another file in between
				return file
			}
			file.Close()
		}
	}
	return nil
}

// endTenures returns when no earlier client will act on this one's files any more.
func (s *session) endTenures(ctx context.Context, earlier []message.Client) error {
	keys := []fileKey{keyOf(s.job.Stdin), keyOf(s.job.Stdout), keyOf(s.job.Stderr)}
	for _, c := range earlier {
		if c.Nonce == s.nonce { // it has had to ask twice
			continue
		}
		if theirs := findTenure(c); theirs != nil {
			if err := errors.Join(s.endTenure(ctx, theirs, c.PID, keys), theirs.Close()); err != nil {
				return fmt.Errorf("taking over from the job's earlier client, process %d: %w", c.PID, err)
			}
		}
	}
	return nil
}

func (s *session) endTenure(ctx context.Context, theirs *os.File, pid int, keys []fileKey) error {
	if err := binary.Write(theirs, binary.LittleEndian, keys); err != nil {
		return err
	}
	isUsed := func(key fileKey) bool {
		return key != 0 && lockIn(theirs, unix.F_OFD_GETLK, unix.F_WRLCK, key, int64(message.Streams)) != unix.F_UNLCK
	}
	began, say := time.Now(), s.job.Say
	return wait.Until(ctx, func() bool {
		used := slices.ContainsFunc(keys, isUsed)
		if used && say != nil && time.Since(began) > time.Second {
			say(fmt.Sprintf("waiting for the job's earlier client, process %d, which is in the midst of a call on the same file: if it is stopped, continue it or kill it", pid))
			say = nil
		}
		return !used
	})
}

// spareFileOf keeps the last words of a displaced client from spoiling what its successor writes. They are dropped if that has the
// same file for certain, and otherwise go to the end.
func (t *tenure) spareFileOf(stderr io.Writer) {
	own := describeOutput(stderr, nil)
	if t == nil || own == nil {
		return
	}
	file := stderr.(*os.File)
	for keys, key := io.NewSectionReader(t.file, 0, 1<<20), fileKey(0); binary.Read(keys, binary.LittleEndian, &key) == nil; {
		if key == keyOf(file) {
			_ = letGoOf(file) // or else they are said all the same
			return
		}
	}
	if nextWrite(own) < own.Size {
		_, _ = file.Seek(0, io.SeekEnd) // it cannot fail on a regular file
	}
}
