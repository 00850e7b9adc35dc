package folder

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

const mountinfo = "/proc/self/mountinfo"

// A mountTable follows the mounts beneath a folder's top, of which inotify says nothing.
type mountTable struct {
	info    *os.File // or nil
	current bool
	beneath []mount
	// repeats has the mounts of file systems that an earlier one has too.
	repeats map[uint64]bool
	view    foldermsg.View
	// byID has the top's own too. wasWritable says that some view has not been ReadOnly.
	byID        map[uint64]mount
	wasWritable bool
}

type mount struct {
	id, parent uint64
	// path is from the folder's top, and root from that of the file system.
	device, root, path string
	readOnly, noExec   bool
}

// OpenMounts returns what tells another process of this one's mounts, and keeps them, or nil. It is kept from Go's poller, which would use up the news of a change.
func OpenMounts() *os.File {
	fd, _ := unix.Open(mountinfo, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return os.NewFile(uintptr(fd), mountinfo)
}

// newMountTable takes over some process's OpenMounts. nil stands for this one's.
func newMountTable(info *os.File) *mountTable {
	if info == nil {
		info = OpenMounts()
	}
	return &mountTable{info: info}
}

func (t *mountTable) close() { t.info.Close() }

// update reports whether the mounts beneath a directory may have changed since the last call.
func (t *mountTable) update(top file) bool {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(t.info.Fd()), Events: unix.POLLPRI}}, 0)
	if t.current && ready == 0 && err == nil {
		return false
	}
	own, now, err := t.read(top)
	if t.current = err == nil; err != nil {
		return false
	}
	t.view, t.byID = viewOf(top, own, now), map[uint64]mount{own.id: own}
	for _, m := range now {
		t.byID[m.id] = m
	}
	if t.wasWritable = t.wasWritable || !t.view.ReadOnly; slices.Equal(now, t.beneath) {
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

func (t *mountTable) read(top file) (own mount, beneath []mount, _ error) {
	path, err := os.Readlink(pathOf(top.fd))
	if err != nil {
		return own, nil, err
	}
	prefix := mountinfoEscapes.Replace(strings.TrimSuffix(path, "/")) + "/"
	table, err := io.ReadAll(io.NewSectionReader(t.info, 0, math.MaxInt64))
	for line := range strings.Lines(string(table)) {
		fields := strings.Split(line, " ")
		if len(fields) <= 5 {
			continue
		}
		id, _ := strconv.ParseUint(fields[0], 10, 64) // Linux wrote them
		parent, _ := strconv.ParseUint(fields[1], 10, 64)
		below, isBeneath := strings.CutPrefix(fields[4], prefix)
		m := mount{id, parent, fields[2], fields[3], below, strings.HasPrefix(fields[5], "ro"), strings.Contains(fields[5], "noexec")}
		if id == top.mount {
			own = m
		} else if isBeneath {
			beneath = append(beneath, m)
		}
	}
	return own, beneath, err
}

// viewOf leaves out the mounts that do not stand on the top's own, since no path from the top leads there.
func viewOf(top file, own mount, beneath []mount) foldermsg.View {
	var x unix.Statx_t
	_ = unix.Statx(top.fd, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID_UNIQUE, &x) // or else the View is not known
	readOnly, shape, rights := own.readOnly, []string{}, []string{fmt.Sprint(own.readOnly)}
	for reached := []uint64{top.mount}; len(reached) > 0; reached = reached[1:] {
		for _, m := range beneath {
			if m.parent == reached[0] {
				reached, readOnly = append(reached, m.id), readOnly && m.readOnly
				shape, rights = append(shape, fmt.Sprintln(m.path, m.device, m.root)), append(rights, fmt.Sprintln(m.path, m.readOnly))
			}
		}
	}
	hash := func(lines []string) uint64 {
		slices.Sort(lines)
		sum := image.Sum(fmt.Append(nil, lines))
		return binary.LittleEndian.Uint64(sum[:])
	}
	return foldermsg.View{Mount: x.Mnt_id, Shape: hash(shape), Rights: hash(rights), ReadOnly: readOnly}
}

// noteMounts has every directory looked at again if something has been mounted or unmounted in the folder, and tells the chip of that.
func (s *server) noteMounts() {
	changed := s.mounts.update(s.top)
	if was, now := s.toldView, s.mounts.view; now != was {
		s.setView(now)
		s.sendLater(foldermsg.Viewed{View: now})
		if was.Mount != 0 && (was.Shape != now.Shape || was.Rights != now.Rights) {
			changed = true
			s.doubtAll()
		}
	}
	if changed {
		s.watcher.suspectAll()
	}
}

// isAlias reports whether a directory was reached through a bind mount, and so may have a second path in the folder. On the chip a
// directory has only one, so it counts as another there.
func (s *server) isAlias(st status) bool { return st.isDir() && s.isOnRepeat(st) }

// isOnRepeat reports whether a file was reached by a further mount of some file system.
func (s *server) isOnRepeat(st status) bool {
	return st.mount != s.top.mount && (st.id.Device == s.top.id.Device || s.mounts.repeats[st.mount])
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
