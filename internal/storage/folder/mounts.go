package folder

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

const mountinfo = "/proc/self/mountinfo"

// A mountTable follows the mounts beneath a folder's top, of which inotify says nothing.
type mountTable struct {
	fd      int // of mountinfo, or -1
	current bool
	beneath []mount
	// repeats has the mounts of file systems that an earlier one has too.
	repeats map[uint64]bool
}

type mount struct {
	id           uint64
	device, path string
}

// newMountTable keeps its descriptor from Go's poller, which would use up the news of a change.
func newMountTable() *mountTable {
	fd, _ := unix.Open(mountinfo, unix.O_RDONLY|unix.O_CLOEXEC, 0) // or else it is read each time
	return &mountTable{fd: fd}
}

func (t *mountTable) close() { unix.Close(t.fd) }

// update reports whether the mounts beneath a directory may have changed since the last call.
func (t *mountTable) update(top file) bool {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(t.fd), Events: unix.POLLPRI}}, 0)
	if t.current && t.fd >= 0 && ready == 0 && err == nil {
		return false
	}
	now, err := mountsBeneath(top)
	if t.current = err == nil; err != nil || slices.Equal(now, t.beneath) {
		return false
	}
	t.beneath, t.repeats = now, map[uint64]bool{}
	devices := map[string]bool{}
	for _, m := range now {
		t.repeats[m.id], devices[m.device] = devices[m.device], true
	}
	return true
}

var mountinfoEscapes = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

func mountsBeneath(top file) (mounts []mount, _ error) {
	path, err := os.Readlink(pathOf(top.fd))
	if err != nil {
		return nil, err
	}
	prefix := mountinfoEscapes.Replace(strings.TrimSuffix(path, "/")) + "/"
	table, err := os.ReadFile(mountinfo)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > 4 && strings.HasPrefix(fields[4], prefix) {
			id, _ := strconv.ParseUint(fields[0], 10, 64) // Linux wrote it
			mounts = append(mounts, mount{id, fields[2], fields[4]})
		}
	}
	return mounts, err
}

// noteMounts has every directory looked at again if something has been mounted or unmounted in the folder.
func (s *server) noteMounts() {
	if s.mounts.update(s.top) {
		s.watcher.suspectAll()
	}
}

// isAlias reports whether a directory was reached through a bind mount, and so may have a second path in the folder. On the chip a
// directory has only one, so it counts as another there.
func (s *server) isAlias(st status) bool {
	return st.isDir() && st.mount != s.top.mount && (st.id.Device == s.top.id.Device || s.mounts.repeats[st.mount])
}

// isMirrored reports whether a change is of a directory that the chip also knows by another path.
func (s *server) isMirrored(c foldermsg.Change) bool {
	return slices.ContainsFunc([]foldermsg.Target{c.File, c.To}, func(t foldermsg.Target) bool {
		d := s.dirs[t.Dir]
		if t.Dir == (foldermsg.FileID{}) && t.Path != "" {
			d = s.dirs[s.folder.Top]
		}
		return d != nil && s.paths[d.hostID] > 1
	})
}
