package hostfile

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unmapped returns those of some files that no process in /proc has mapped shared, and whether that showed the mappings of
// every process on the host. It does not show those outside a container, nor another user's.
func unmapped(paths []string) (cleared []string, sawAll bool) {
	const firstNamespace = "pid:[4026531836]" // PROC_PID_INIT_INO
	processes, _ := filepath.Glob("/proc/[0-9]*")
	if len(paths) == 0 || len(processes) == 0 {
		return nil, false
	}
	space, _ := os.Readlink("/proc/self/ns/pid")
	sawAll = space == firstNamespace && processes[0] == "/proc/1" // which hidepid would leave out
	shared := map[mappedFile]bool{}
	for _, process := range processes {
		err := readMaps(process, func(_, rights string, file mappedFile) {
			if strings.HasSuffix(rights, "s") { // mprotect can make it writable
				shared[file] = true
			}
		})
		sawAll = sawAll && !errors.Is(err, fs.ErrPermission)
	}
	for i, file := range asMapped(paths) {
		if file != (mappedFile{}) && !shared[file] {
			cleared = append(cleared, paths[i])
		}
	}
	return cleared, sawAll
}

// A mappedFile is a device and an inode, as /proc/PID/maps writes them.
type mappedFile struct{ device, inode string }

// asMapped tells what /proc calls each file, or leaves it zero. On overlayfs that need not be what stat says, so it
// maps them, some at a time, and looks.
func asMapped(paths []string) []mappedFile {
	const atOnce = 4096
	files := make([]mappedFile, len(paths))
	for first := 0; first < len(paths); first += atOnce {
		places := map[string]int{}
		var pages [][]byte
		for i := first; i < min(first+atOnce, len(paths)); i++ {
			fd, err := openToLook(unix.AT_FDCWD, paths[i])
			if err != nil {
				continue
			}
			page, err := unix.Mmap(fd, 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
			unix.Close(fd)
			if err == nil {
				pages, places[fmt.Sprintf("%08x", uintptr(unsafe.Pointer(&page[0])))] = append(pages, page), i
			}
		}
		_ = readMaps("/proc/self", func(start, _ string, file mappedFile) { // a file that is not found stays zero
			if i, ours := places[start]; ours {
				files[i] = file
			}
		})
		for _, page := range pages {
			_ = unix.Munmap(page) // a failure only wastes address space
		}
	}
	return files
}

func readMaps(process string, each func(start, rights string, file mappedFile)) error {
	maps, err := os.Open(process + "/maps")
	if err != nil {
		return err
	}
	defer maps.Close()
	lines := bufio.NewScanner(maps)
	for lines.Scan() {
		if f := strings.SplitN(lines.Text(), " ", 6); len(f) >= 5 { // range, rights, offset, device, inode and path
			start, _, _ := strings.Cut(f[0], "-")
			each(start, f[1], mappedFile{f[3], f[4]})
		}
	}
	return lines.Err()
}
