package folder

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// A job's record locks are those of an open file here, and no server waits for one, so Linux sees no circle that runs through a job.
// The server follows the host's part of it in /proc/locks, and the chip the rest.

// A listedLock is a line of that, or of a descriptor's fdinfo.
type listedLock struct {
	// pid is that of a process's record lock, and -1 for an open file's.
	pid  int
	file string // its device and inode
	foldermsg.Range
}

// A listedWait is a process's, for a lock.
type listedWait struct{ wanted, obstacle listedLock }

// parseLocks passes over all but record locks. Waits are by pid.
func parseLocks(text string) (held []listedLock, waits map[int]listedWait) {
	waits = map[int]listedWait{}
	var obstacle listedLock
	for line := range strings.Lines(text) {
		_, rest, _ := strings.Cut(strings.TrimPrefix(line, "lock:"), ": ")
		rest, isWait := strings.CutPrefix(strings.TrimSpace(rest), "->")
		words := strings.Fields(rest) // such as POSIX ADVISORY WRITE 1234 08:01:5678 0 EOF
		if len(words) != 7 || words[0] != "POSIX" && words[0] != "OFDLCK" {
			continue
		}
		l := listedLock{file: words[4], Range: foldermsg.Range{Type: abi.F_RDLCK, Last: math.MaxInt64}}
		l.pid, _ = strconv.Atoi(words[3])
		l.First, _ = strconv.ParseInt(words[5], 10, 64)
		if last, err := strconv.ParseInt(words[6], 10, 64); err == nil {
			l.Last = last
		}
		if words[2] == "WRITE" {
			l.Type = abi.F_WRLCK
		}
		if !isWait {
			held, obstacle = append(held, l), l
		} else if l.pid > 0 {
			waits[l.pid] = listedWait{l, obstacle}
		}
	}
	return held, waits
}

// noteRanged follows each change of the server's locks, since a circle may run through another folder.
func (s *server) noteRanged() {
	files := map[foldermsg.Handle]uintptr{}
	for handle, l := range s.locks {
		if len(l.ranges) > 0 {
			files[handle] = l.ranged.Fd()
		}
	}
	if len(files) > 0 {
		s.pool.ranged.Store(s, files)
	} else {
		s.pool.ranged.Delete(s)
	}
}

// awaitedBehind returns what the process that is in the way of some ranges waits for in the end, if that is a job's lock.
func (s *server) awaitedBehind(l *lockedFile, ranges []foldermsg.Range) foldermsg.Awaited {
	const longestChain = 10 // as Linux's
	files := map[foldermsg.Handle]uintptr{}
	for _, some := range s.pool.ranged.Range {
		maps.Copy(files, some.(map[foldermsg.Handle]uintptr))
	}
	i := slices.IndexFunc(ranges, func(r foldermsg.Range) bool { return !l.covers(r) })
	if len(files) == 0 || i < 0 || l.ranged == nil {
		return foldermsg.Awaited{}
	}
	holder := hostRange(ranges[i])
	if unix.FcntlFlock(l.ranged.Fd(), unix.F_OFD_GETLK, holder) != nil || holder.Type == unix.F_UNLCK || holder.Pid <= 0 {
		return foldermsg.Awaited{}
	}
	text, _ := os.ReadFile("/proc/locks") // or else no circle is found
	_, waits := parseLocks(string(text))
	w := waits[int(holder.Pid)]
	for steps := 0; w.obstacle.pid > 0 && steps < longestChain; steps++ {
		w = waits[w.obstacle.pid]
	}
	if w.obstacle.pid >= 0 {
		return foldermsg.Awaited{}
	}
	for handle, fd := range files {
		info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd)) // or else it has just been closed
		if own, _ := parseLocks(string(info)); slices.Contains(own, w.obstacle) {
			return foldermsg.Awaited{File: handle, Range: w.wanted.Range}
		}
	}
	return foldermsg.Awaited{}
}
