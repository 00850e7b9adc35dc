package test

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestInstancesShareNothingWritable(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 8), t.TempDir()
	onHost(t, dir, "echo '#include <stdio.h>' >a.c")
	s := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-c",
		"for k in 0 1 2 3 4 5 6 7; do taskset -c $k sh -c 'while gcc -O2 -c a.c -o /tmp/$$.o; do echo $0; done' $k & done; wait"))
	for k := range 8 {
		s.await(fmt.Sprintln(k))
	}
	for range 20 {
		holders, writable := map[string]map[int]bool{}, map[string]string{}
		for _, inst := range status(t, chip).Instances {
			for _, u := range uses(t, inst.PID) {
				u.file += u.name // a log that is removed hands its inode number on while this looks
				if holders[u.file] == nil {
					holders[u.file] = map[int]bool{}
				}
				if holders[u.file][inst.ID] = true; u.writes {
					writable[u.file] = u.name
				}
			}
		}
		if len(writable) < 8 {
			t.Fatalf("the instances seem to write only to %v", writable)
		}
		for file, name := range writable {
			if len(holders[file]) > 1 {
				t.Fatalf("instances %v share %s, and one can write it", holders[file], name)
			}
		}
	}
}

// A use is a mapping or a descriptor.
type use struct {
	file, name string // file is a device and an inode
	writes     bool
}

func uses(t *testing.T, pid int) (all []use) {
	maps := must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid)))(t)
	for lines := bufio.NewScanner(strings.NewReader(string(maps))); lines.Scan(); {
		var span, perms, offset, device, inode, name string
		_, _ = fmt.Sscan(lines.Text(), &span, &perms, &offset, &device, &inode, &name)
		if inode != "0" { // what is written to a private mapping reaches nobody
			all = append(all, use{device + " " + inode, name, perms[1] == 'w' && perms[3] == 's'})
		}
	}
	fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, fd := range fds {
		var link, file syscall.Stat_t
		name, _ := os.Readlink(fd)
		err := syscall.Lstat(fd, &link)
		if err == nil {
			err = syscall.Stat(fd, &file)
		}
		// All epoll and event descriptors have one inode. A descriptor that is reused meanwhile is missed.
		if again, _ := os.Readlink(fd); err == nil && again == name && !strings.HasPrefix(name, "anon_inode:") {
			device := fmt.Sprintf("%02x:%02x", file.Dev>>8, file.Dev&0xff)
			all = append(all, use{fmt.Sprint(device, " ", file.Ino), name, link.Mode&0o200 != 0})
		}
	}
	return all
}

// An instance whose table of descriptors has to grow stands still for 25 ms.
func TestInstancesStartWithRoomForTheirSockets(t *testing.T) {
	t.Parallel()
	const kernels = 64
	pid := status(t, upWith(t, rookery(t), "--kernels", fmt.Sprint(kernels))).Instances[kernels-1].PID
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)), "FDSize:")
	var size int
	if must(fmt.Sscan(rest, &size))(t); size < 6*kernels {
		t.Errorf("its table has room for %d descriptors", size)
	}
}
