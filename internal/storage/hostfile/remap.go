package hostfile

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Remapping is held for reading by whoever maps a part of a file again that Remap may move, or changes such a second mapping.
var Remapping sync.RWMutex

// Remap has each of this process's shared mappings of some open files show the one that moves has for it, at the same address and offset.
// If they have the same bytes, a thread that is reading one notices nothing. None may be writable.
func Remap(moves map[int]int) error {
	Remapping.Lock()
	defer Remapping.Unlock()
	probes := map[uintptr]int{} // see asMapped
	for from, to := range moves {
		probe, err := unix.Mmap(from, 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		if err != nil {
			return err
		}
		defer unix.Munmap(probe)
		probes[uintptr(unsafe.Pointer(&probe[0]))] = to
	}
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return err
	}
	type span struct {
		start, end, offset uintptr
		rights             string
	}
	moving := map[mappedFile]int{}
	shared := map[mappedFile][]span{}
	for line := range strings.Lines(string(maps)) {
		var s span
		var file mappedFile
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %s", &s.start, &s.end, &s.rights, &s.offset, &file.device, &file.inode); err != nil {
			return fmt.Errorf("/proc/self/maps has %q: %w", line, err)
		}
		if to, is := probes[s.start]; is {
			moving[file] = to
			delete(probes, s.start)
		} else if strings.HasSuffix(s.rights, "s") {
			shared[file] = append(shared[file], s)
		}
	}
	if len(probes) > 0 {
		return errors.New("/proc/self/maps does not show the file")
	}
	for file, to := range moving {
		for _, s := range shared[file] {
			protection := uintptr(unix.PROT_NONE)
			if s.rights[0] == 'r' {
				protection = unix.PROT_READ
			}
			if _, _, errno := unix.Syscall6(unix.SYS_MMAP, s.start, s.end-s.start, protection, unix.MAP_SHARED|unix.MAP_FIXED, uintptr(to), s.offset); errno != 0 {
				return errno
			}
		}
	}
	return nil
}

// A mappedFile is a device and an inode, as /proc/PID/maps writes them.
type mappedFile struct{ device, inode string }
