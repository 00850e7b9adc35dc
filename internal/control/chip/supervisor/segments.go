package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A host's instances end with its `rookery host`, so none is left to hand its memo on. Those memos are System V segments instead, which
// last until the machine restarts. They have no name in any folder either, and are found by the label that each begins with.
//
// Invariant: a name is used again only with every segment that was ever made under it. One that was made anew would be blank, and say
// that its instance had never run. So each label counts the segments that there have been.

// A label fills the start of a segment, and the memo follows at labelSize.
type label struct {
	Magic [16]byte
	// Folder stands for the very state folder, and no copy of it. Host stands for the chip, and the host's place in it.
	Folder, Host image.Hash
	Name         replica.MemoName
	// Instance is noInstance in the segment that is made with the name.
	Instance int32
	Count    int32
	State    [unix.PathMax]byte
}

const (
	labelSize  = 8 << 10
	noInstance = -1
)

var labelMagic = [16]byte([]byte("rookery's memo 1"))

type segment struct {
	id int
	// users counts the processes that had it attached when it was listed.
	users int
	label
}

// keepsMemos reports whether a chip's are segments. On fewer hosts no majority outlasts a lost one.
func keepsMemos(d *statedir.Dir) bool { return len(d.Hosts) >= replica.LeastHosts }

func folderAt(state string) image.Hash {
	var st unix.Stat_t
	_ = unix.Stat(state, &st) // one that is missing is like no other
	return image.Sum(fmt.Append(nil, st.Dev, " ", hostfile.BirthOf(state)))
}

func labelFor(d *statedir.Dir, name replica.MemoName) label {
	l := label{Magic: labelMagic, Folder: folderAt(d.State), Host: image.Sum(fmt.Append(nil, d.Instances().Identity, " ", d.Here)), Name: name, Instance: noInstance}
	copy(l.State[:], d.State)
	return l
}

// attached calls use with a segment's bytes.
func attached(id int, use func([]byte) error) error {
	bytes, err := unix.SysvShmAttach(id, 0, 0)
	if err != nil {
		return os.NewSyscallError("shmat", err)
	}
	return errors.Join(use(bytes), unix.SysvShmDetach(bytes))
}

func (s segment) writeLabel() error {
	return attached(s.id, func(bytes []byte) error {
		_, err := binary.Encode(bytes, binary.LittleEndian, s.label)
		return err
	})
}

func (s segment) remove() { _, _ = unix.SysvShmCtl(s.id, unix.IPC_RMID, nil) } // another host's sweep may have been first

// hold keeps a segment, even if somebody removes it, until this process ends.
func hold(id int) error {
	_, err := unix.SysvShmAttach(id, 0, unix.SHM_RDONLY)
	return os.NewSyscallError("shmat", err)
}

// segmentMode has a bit that means nothing to Linux, by which other programs' segments are passed over without being attached.
const segmentMode = 0o700

// ownSegments lists this user's, of all chips.
func ownSegments() (all []segment) {
	table, _ := os.ReadFile("/proc/sysvipc/shm") // without it each start has a new name
	for line := range strings.Lines(string(table)) {
		var s segment
		var skipped int64
		var mode, user, maker int
		_, err := fmt.Sscanf(line, "%d %d %o %d %d %d %d %d %d %d", &skipped, &s.id, &mode, &skipped, &skipped, &skipped, &s.users, &user, &skipped, &maker)
		if err != nil || mode != segmentMode || user != os.Geteuid() || maker != user {
			continue
		}
		err = attached(s.id, func(bytes []byte) error {
			_, err := binary.Decode(bytes, binary.LittleEndian, &s.label)
			return err
		})
		if err == nil && s.Magic == labelMagic {
			all = append(all, s)
		}
	}
	return all
}

// kept is the segments of one name.
type kept []segment

// findKept returns those of a host, or none unless it has all that there have been.
func findKept(all []segment, d *statedir.Dir) kept {
	own := labelFor(d, 0)
	k := slices.DeleteFunc(slices.Clone(all), func(s segment) bool { return s.Folder != own.Folder || s.Host != own.Host })
	if slices.ContainsFunc(k, func(s segment) bool { return s.Name != k[0].Name || int(s.Count) > len(k) }) {
		return nil
	}
	return k
}

// keep returns a host's segments. If it has none, or is to begin anew, it begins some under a fresh name.
// It returns none where a segment cannot be made, or found again: the memos are then files.
// It also removes those of folders that are gone, unless they are in use: their host may see other mounts.
func keep(d *statedir.Dir, fresh replica.MemoName) kept {
	all, own := ownSegments(), labelFor(d, fresh)
	k := findKept(all, d)
	if fresh == replica.FirstMemo {
		k = nil
	}
	for _, s := range all {
		inUse := slices.ContainsFunc(all, func(other segment) bool { return other.Folder == s.Folder && other.users > 0 })
		if s.Folder == own.Folder && !slices.Contains(k, s) || !inUse && s.Folder != folderAt(unix.ByteSliceToString(s.State[:])) {
			s.remove()
		}
	}
	if len(k) == 0 {
		if _, err := k.add(own, 0); err == nil && len(findKept(ownSegments(), d)) == 0 { // kernel.shm_rmid_forced has ended it, or /proc hides it
			k[0].remove()
			return nil
		}
	}
	return k
}

// add makes a segment for a memo of some size. It is counted first, so the others are not used again if it cannot be made.
func (k *kept) add(l label, size int) (id int, err error) {
	l.Count = 1
	for i := range *k {
		s := &(*k)[i]
		s.Count++
		l.Count, err = max(l.Count, s.Count), errors.Join(err, s.writeLabel())
	}
	if err != nil {
		return 0, err
	}
	s := segment{label: l}
	if s.id, err = unix.SysvShmGet(unix.IPC_PRIVATE, labelSize+size, unix.IPC_CREAT|segmentMode); err != nil {
		return 0, os.NewSyscallError("shmget", err)
	}
	if err := s.writeLabel(); err != nil {
		s.remove()
		return 0, err
	}
	*k = append(*k, s)
	return s.id, nil
}

// of returns the id of an instance's segment, which it makes if there is none.
func (k *kept) of(instance, size int) (id int, err error) {
	if i := slices.IndexFunc(*k, func(s segment) bool { return int(s.Instance) == instance }); i >= 0 {
		return (*k)[i].id, nil
	}
	l := (*k)[0].label
	l.Instance = int32(instance)
	return k.add(l, size)
}

// attachMemo returns the memo in a segment, if that is still the one that an instance was meant to get.
func attachMemo(id, instance int, name replica.MemoName, size int) ([]byte, error) {
	bytes, err := unix.SysvShmAttach(id, 0, 0)
	if err != nil {
		return nil, os.NewSyscallError("shmat", err)
	}
	var l label
	if _, err := binary.Decode(bytes, binary.LittleEndian, &l); err != nil || l.Magic != labelMagic || l.Name != name || int(l.Instance) != instance || len(bytes) < labelSize+size {
		return nil, errors.Join(errors.New("its segment has been replaced"), unix.SysvShmDetach(bytes))
	}
	return bytes[labelSize:][:size], nil
}
