package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// A key may be on a network disk that has stopped answering, and a job waits only for the disks that it uses.
//
// Invariant: no call is made on such a key until its file system has answered one for the job.

// A FarKey is a real path that may have a key, and leads through a file system that can stall. Device is that of the key.
type FarKey struct {
	Device uint64
	Path   string
}

func canStall(kind string) bool {
	kind, _, _ = strings.Cut(kind, ".")
	return slices.Contains([]string{"fuse", "fuseblk", "virtiofs", "nfs", "nfs4", "cifs", "smb3", "9p", "ceph", "afs", "lustre"}, kind)
}

// HideKeys hides those of some real paths that have keys.
func (l *Limits) HideKeys(paths []string, own OwnFolders) {
	if len(paths) == 0 {
		return
	}
	table, _ := os.ReadFile(mountinfo) // without it, each is looked at now
	for _, path := range paths {
		if device, near := farMount(string(table), path); near != "" {
			l.Fix(near) // or a job could move the mount away from the path
			l.FarKeys = append(l.FarKeys, FarKey{device, path})
		} else if own.IsKey(path) {
			l.Hide(path)
		}
	}
}

// farMount returns the device of a real path, and the directory above the first mount on its way that can stall, or "".
// The root is left out, since nothing runs while that stalls.
func farMount(table, path string) (device uint64, near string) {
	escaped, deepest := mountinfoEscapes.Replace(path), ""
	for line := range strings.Lines(table) {
		fields := strings.Split(line, " ")
		end := slices.Index(fields, "-")
		if end < 6 || end+1 == len(fields) || fields[4] == "/" || !hostfile.Within(escaped, fields[4]) {
			continue
		}
		if len(fields[4]) >= len(deepest) {
			var major, minor uint32
			_, _ = fmt.Sscanf(fields[2], "%d:%d", &major, &minor) // Linux wrote them
			device, deepest = unix.Mkdev(major, minor), fields[4]
		}
		above := filepath.Join("/", strings.Join(strings.Split(path, "/")[:strings.Count(fields[4], "/")], "/"))
		if canStall(fields[end+1]) && (near == "" || len(above) < len(near)) {
			near = above
		}
	}
	return device, near
}

// Meet hides the FarKeys on the file system of an open folder. Its server may have other mounts than this process, and miss them.
func (l *Limits) Meet(top *os.File, own OwnFolders) {
	if len(l.FarKeys) == 0 {
		return
	}
	st, _ := statAt(int(top.Fd()), "") // its server tells of a folder that cannot be looked at
	var found Limits
	for _, key := range l.FarKeys {
		if key.Device == st.device && own.IsKey(key.Path) {
			found.Hide(key.Path)
		}
	}
	l.Add(found)
}

// meet hides the keys on the file system of something that has just been found.
func (g *guard) meet(st status) {
	for _, path := range g.farKeys[st.device] {
		if g.own.IsKey(path) {
			var l Limits
			l.Hide(path)
			g.add(l)
		}
	}
	delete(g.farKeys, st.device)
}
