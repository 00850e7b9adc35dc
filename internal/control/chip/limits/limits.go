// Package limits finds out whether this machine has enough files, threads, memory and disk for its share of a chip.
package limits

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// Check fails, with the remedies, if this host cannot start its share of a chip.
func Check(d config.Description) (err error) {
	kernels, hosts := uint64(d.Kernels()), uint64(max(1, len(d.Hosts)))
	for _, l := range hostLimits((uint64(d.Layout().Instances())+hosts-1)/hosts, hosts) {
		if l.have < l.need {
			err = errors.Join(err, fmt.Errorf("%d kernels need %d %s, and there are only %d: %s, or use fewer kernels",
				kernels, l.need, l.what, l.have, fmt.Sprintf(l.remedy, l.need)))
		}
	}
	return err
}

// What one instance needs before any guest runs. Each may come to have a socket to and from every
// other on its host.
const (
	threadsEach = 11
	MemoryEach  = 8 << 20
	SpareFiles  = 128
	leastDisk   = 64 << 10
)

const unlimited = math.MaxUint64

// limit is one thing that the host may have too little of.
type limit struct {
	what       string
	need, have uint64
	remedy     string // with %d for the need
}

// hostLimits is for one of so many hosts, which has so many instances here.
func hostLimits(here, hosts uint64) []limit {
	// A keeper needs most: a socket for each lane of each other instance, and files for the kernels that it keeps.
	files := uint64(replica.Lanes)*(here-1) + here/3 + SpareFiles
	if hosts > 1 { // `rookery host` has a socket for each lane of each instance, and a trunk each way for each of each host
		files += uint64(replica.Lanes) * (here + 2*hosts)
	}
	threads, mebibytes := here*threadsEach, here*MemoryEach>>20
	inUse := threadsInUse()
	processes := Rlimit(unix.RLIMIT_NPROC).Cur
	if os.Getuid() == 0 {
		processes = unlimited
	}
	return []limit{
		// Go raises the soft limit by itself.
		{"open files for each process", files, Rlimit(unix.RLIMIT_NOFILE).Max,
			"raise the hard limit with `ulimit -n %d`, as root or in /etc/security/limits.conf"},
		{"processes and threads", threads, processes, "raise the limit above that with `ulimit -u %d`"},
		{"process ids, with those in use", threads + inUse, readNumber("/proc/sys/kernel/pid_max"),
			"run `sudo sysctl kernel.pid_max=%d`"},
		{"threads, with those in use", threads + inUse, readNumber("/proc/sys/kernel/threads-max"),
			"run `sudo sysctl kernel.threads-max=%d`"},
		{"processes and threads in this control group", threads, cgroupLimit("pids", "pids.max", "pids.max"),
			"raise its pids.max (TasksMax under systemd, --pids-limit in a container) above %d"},
		{"MiB of free memory", mebibytes, availableMemory() >> 20, "end other programs until %d MiB are free"},
		{"MiB of memory in this control group", mebibytes, cgroupLimit("memory", "memory.limit_in_bytes", "memory.max") >> 20,
			"raise its memory.max (MemoryMax under systemd, --memory in a container) above %dM"},
	}
}

func Rlimit(resource int) unix.Rlimit {
	var r unix.Rlimit
	if unix.Getrlimit(resource, &r) != nil {
		return unix.Rlimit{Cur: unlimited, Max: unlimited}
	}
	return r
}

// numberAfter returns the number that follows label in a file. What cannot be read is no limit.
func numberAfter(file, label string) uint64 {
	text, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(text), label)
	if fields := strings.Fields(rest); len(fields) > 0 {
		if n, err := strconv.ParseUint(fields[0], 10, 64); err == nil {
			return n
		}
	}
	return unlimited
}

func readNumber(file string) uint64 { return numberAfter(file, "") }

func threadsInUse() uint64 {
	if n := numberAfter("/proc/loadavg", "/"); n != unlimited {
		return n
	}
	return 0
}

func availableMemory() uint64 {
	return min(numberAfter("/proc/meminfo", "MemAvailable:"), unlimited>>10) << 10
}

// cgroupLimit returns the least of a limit over this process's control group and those above it. The
// limit has a name for each version of control groups, and a host may use either for its controller.
func cgroupLimit(controller, version1, version2 string) uint64 {
	text, _ := os.ReadFile("/proc/self/cgroup")
	return leastOverGroups(string(text), "/sys/fs/cgroup", controller, version1, version2)
}

func leastOverGroups(memberships, root, controller, version1, version2 string) uint64 {
	least := uint64(unlimited)
	for line := range strings.Lines(memberships) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		name := version2
		if controllers == controller {
			name = version1
		} else if controllers != "" {
			continue
		}
		for group = path.Clean("/" + group); ; group = path.Dir(group) {
			least = min(least, readNumber(path.Join(root, controllers, group, name)))
			if group == "/" {
				break
			}
		}
	}
	return least
}

// CheckDisk names a full disk, on which neither instances nor the supervisor could say why they fail.
func CheckDisk(dir string) error {
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil || fs.Blocks == 0 {
		return nil
	}
	free := fs.Bavail
	if os.Getuid() == 0 {
		free = fs.Bfree
	}
	if hostfile.BytesIn(&fs, free) < leastDisk || fs.Files > 0 && fs.Ffree == 0 {
		return fmt.Errorf("the disk that holds %s is full (no space left on device): make room, or keep the chip's state on another", dir)
	}
	return nil
}

// HostMemory is all that this host has, or its control group.
func HostMemory() config.Bytes {
	total := min(numberAfter("/proc/meminfo", "MemTotal:"), unlimited>>10) << 10
	return config.Bytes(min(total, cgroupLimit("memory", "memory.limit_in_bytes", "memory.max")))
}
