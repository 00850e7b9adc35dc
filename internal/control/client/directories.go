package client

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

const openDirFlags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC

// directories finds the host's directory for each of the job's, one name at a time and never through
// a link, and in the end gives them their modes and times.
type directories struct {
	in    *installer
	top   *os.File
	mount uint64                // of the staging folder
	known map[string]*directory // by the job's path
	// chain is the directories that are open, from just below the top down to the last one asked for.
	chain []openDirectory
	// setting is the last directory that was set.
	setting message.Change
	changed map[string]bool // the job's paths
	// unset has why directories of the job's could not be reached. Nothing is put in them, since they would not have their modes.
	unset map[string]error
	// within has the job's changes by their directories.
	within map[string][]*message.Change
}

type directory struct {
	name   string // on the host: another than the job's after a conflict
	made   bool   // by this installer
	dirty  bool   // may have names that are not on the disk
	mode   uint32 // to be set in the end, if not zero
	mtime  *int64 // likewise, if not nil
	theirs image.Mode
	// redated is the time that it was found with, if that is not the one it was taken in with, and no earlier client can have moved it.
	redated *int64
}

type openDirectory struct {
	path string
	fd   int
}

func openDirectories(in *installer) (*directories, error) {
	top, err := hostfile.OpenBeneath(in.topDir, ".", openDirFlags)
	if err != nil {
		return nil, err
	}
	seen, err := look(int(top.Fd()), ".", false)
	d := &directories{in: in, top: top, mount: mountOf(int(in.folder.Fd())), known: map[string]*directory{"": {theirs: seen.Mode}}, changed: map[string]bool{}}
	d.known[""].redated = in.topRedated(in.base)
	d.within, d.unset = map[string][]*message.Change{}, map[string]error{}
	for i, c := range in.changes {
		d.changed[c.Path], d.within[parentOf(c.Path)] = true, append(d.within[parentOf(c.Path)], &in.changes[i])
	}
	return d, err
}

// mountOf is 0 if the mount cannot be told.
func mountOf(dir int) uint64 {
	var st unix.Statx_t
	_ = unix.Statx(dir, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &st)
	return st.Mnt_id
}

// sameMount reports whether a directory is on the mount of the staging folder. If that cannot be told, the rename tells.
func (d *directories) sameMount(fd int) bool {
	mount := mountOf(fd)
	return mount == d.mount || mount == 0 && idOf(fd, ".").device == idOf(int(d.in.folder.Fd()), ".").device
}

func (d *directories) close() {
	d.shorten(0)
	d.top.Close()
}

func (d *directories) shorten(length int) {
	for _, o := range d.chain[length:] {
		unix.Close(o.fd)
	}
	d.chain = d.chain[:length]
}

// open returns a directory that is about to be changed. The descriptor is good until the next call.
func (d *directories) open(dir string, create bool) (int, error) {
	fd, err := d.reach(dir, create)
	if err != nil {
		return -1, err
	}
	k := d.known[dir]
	if k.dirty = true; k.mode != 0 {
		return fd, nil
	}
	if isShut(k.theirs) { // guests are root, and the user may not be
		err := unix.Fchmod(fd, uint32(k.theirs.Perm())|0o700)
		d.endWith(k, fd, k.theirs)
		return fd, err
	}
	if taken := d.takenMode(dir); d.in.again && taken != 0 && isShut(taken) && k.theirs == taken|0o700 {
		d.endWith(k, fd, taken) // an earlier client has opened it so
	}
	return fd, nil
}

// endWith notes the last mode of an open directory, also for the installer of another mount that has it.
func (d *directories) endWith(k *directory, fd int, mode image.Mode) {
	k.mode, d.in.lastModes[idOf(fd, ".")] = uint32(mode), mode
}

// isShut reports whether a directory's mode keeps its owner from changing what is in it.
func isShut(mode image.Mode) bool { return mode&0o300 != 0o300 }

// takenMode is zero unless a directory was taken in at that path.
func (d *directories) takenMode(dir string) image.Mode {
	if node, known := d.in.base.Find(dir); known && d.in.base.Mode(node).Type() == image.Dir {
		return d.in.base.Mode(node)
	}
	return 0
}

func (d *directories) reach(dir string, create bool) (int, error) {
	if dir == "" {
		return int(d.top.Fd()), nil
	}
	if err := d.unset[dir]; err != nil && create {
		return -1, err
	}
	depth := strings.Count(dir, "/")
	if depth < len(d.chain) && d.chain[depth].path == dir {
		return d.chain[depth].fd, nil
	}
	parent, err := d.reach(parentOf(dir), create)
	if err != nil {
		return -1, err
	}
	k := d.known[dir]
	if k == nil {
		k = &directory{name: path.Base(dir)}
	}
	fd, err := -1, error(unix.ENOTDIR)
	if d.known[dir] != nil || !d.in.isClosed(parent, k.name) {
		fd, err = unix.Openat(parent, k.name, openDirFlags, 0)
	}
	if create && err != nil && unlessAbsent(err) == nil {
		if k.name, err = d.make(dir); err == nil {
			fd, err = unix.Openat(parent, k.name, openDirFlags, 0)
			k.made = true
		}
	}
	if err != nil {
		return -1, err
	}
	d.shorten(depth)
	d.chain = append(d.chain, openDirectory{dir, fd})
	if d.known[dir] == nil {
		seen, err := look(fd, "", false)
		if err != nil { // or it would pass for one that is shut, and be given another mode
			d.shorten(depth)
			return -1, err
		}
		d.known[dir], k.theirs = k, seen.Mode
		if node, known := d.in.base.Find(dir); known && !k.made && seen.Mtime != d.in.base.Mtime(node) && !(d.in.again && d.mayHaveMoved(dir, fd, seen.Mtime)) {
			k.redated = &seen.Mtime
		}
	}
	return fd, nil
}

// stampsApart is the most by which one call dates a directory after the file that it puts there, on the coarsest file system.
const stampsApart = int64(2 * time.Second)

// mayHaveMoved reports whether an earlier client may have given an open directory its time. Then a name that the job has changed
// is no longer as it was taken in, and either is gone, or has a file whose ctime is not much older.
func (d *directories) mayHaveMoved(dir string, fd int, mtime int64) bool {
	return slices.ContainsFunc(d.within[dir], func(c *message.Change) bool {
		var st unix.Stat_t
		if unix.Fstatat(fd, path.Base(c.Path), &st, unix.AT_SYMLINK_NOFOLLOW) == nil && hostfile.Nanoseconds(st.Ctim)+stampsApart < mtime {
			return false
		}
		now, _ := look(fd, path.Base(c.Path), false)
		node, known := d.in.base.Find(c.Path)
		if !known {
			return now.Mode != 0
		}
		was := d.in.entry(node)
		return now.Mode.Type() != was.Mode.Type() || was.Mode.Type() != image.Dir && (now.Mtime != was.Mtime || now.Mode != was.Mode || now.Size != was.Size)
	})
}

// make makes a directory where there is none, and returns the name that it got.
func (d *directories) make(dir string) (string, error) {
	parent, err := d.open(parentOf(dir), true)
	if err != nil {
		return "", err
	}
	name := path.Base(dir)
	if node, ok := d.in.base.Find(dir); ok && d.in.base.Mode(node).Type() != image.Dir {
		if taken := d.in.entry(node); d.in.disposable(parent, name, taken) {
			if _, err := d.in.unlink(parent, dir, taken); err != nil {
				return "", err
			}
		}
	}
	mkdir := func(name string) error { return unix.Mkdirat(parent, name, d.firstMode(dir)) }
	if forges(parent, name, "") {
		aside, err := firstFree(name, mkdir)
		d.in.conflict(dir, aside, isForged)
		return aside, err
	}
	if !d.in.isClosed(parent, name) {
		if err := mkdir(name); err != unix.EEXIST {
			return name, err
		}
		if theirs, _ := look(parent, name, false); theirs.Mode.Type() == image.Dir {
			return name, nil // another job has just made it
		}
	}
	aside, err := firstFree(name, mkdir)
	d.in.conflict(dir, aside, d.in.whyKept(parent, name))
	return aside, err
}

// firstMode is the mode that a directory is made with. Others never have more rights in it than they will in the end.
func (d *directories) firstMode(dir string) uint32 {
	mode := image.Mode(0o755)
	if _, moved := d.in.moved[dir]; moved {
		mode = 0 // it has yet to get its group
	} else if d.setting.Mode != 0 && d.setting.Path == dir {
		mode = d.setting.Mode
	} else if taken := d.takenMode(dir); taken != 0 {
		mode = taken
	}
	return hostPerm(mode) | 0o700
}

// set makes a directory of the job's, and notes its mode and time for the end.
func (d *directories) set(c message.Change) error {
	d.setting = c
	fd, err := d.open(c.Path, true)
	if err == unix.EACCES && d.in.again && d.reopen(c) {
		fd, err = d.open(c.Path, true)
	}
	k := d.known[c.Path]
	if err != nil {
		if k == nil {
			d.unset[c.Path] = err
		}
		return err
	}
	a, moved := d.in.moved[c.Path]
	theirs := cmp.Or(d.in.lastModes[idOf(fd, ".")], k.theirs)
	// The host has made the directory meanwhile, or given it a mode, unless that was an earlier client or this one (copyback.go, divert).
	hostsMode := !k.made && theirs != d.takenMode(c.Path) && theirs != c.Mode && !d.in.lastResort && !(d.in.again && d.isHalfDone(fd, c, theirs))
	if moved && !hostsMode {
		c.Mode = a.give(hostfile.At(fd, "."), c.Mode)
	}
	d.in.noteInPlace(fd, ".")
	k.mtime = &c.Mtime
	node, known := d.in.base.Find(c.Path)
	switch {
	case known && !moved && !k.made && d.in.base.Mode(node) == c.Mode:
	case hostsMode:
		d.in.notes = append(d.in.notes, fmt.Sprintf("conflict: %s %s, so it keeps its mode of %03o: the job's is %03o",
			path.Join(d.in.top, c.Path), changedOnHost, theirs.Perm(), c.Mode.Perm()))
	case d.in.exposes(fd, k.theirs, c.Mode):
		d.in.notes = append(d.in.notes, fmt.Sprintf("%s keeps its mode, since it leads to a state folder or a store", path.Join(d.in.top, c.Path)))
	default:
		d.endWith(k, fd, c.Mode)
		err = narrow(fd, c.Mode)
		if open := c.Mode | 0o700 | k.theirs&unix.S_ISGID; k.made && open != k.theirs { // so that isHalfDone need not know this client's umask
			_ = unix.Fchmod(fd, hostPerm(open)) // settle tells of a refusal
		}
	}
	var taken image.Xattrs
	if known && d.in.base.Mode(node).Type() == image.Dir {
		taken = d.in.base.Xattrs(node)
	}
	d.in.setXattrs(fd, c.Path, taken, c.Xattrs)
	return err
}

// keepTime is for an open directory in which a file is to be replaced. The job may not have touched it, if that is another
// name of a file which it has moved. Its time is then to stay as it is.
func (d *directories) keepTime(dir string) {
	if k := d.known[dir]; dir != "" && !d.changed[dir] && !k.made && d.takenMode(dir) != 0 {
		node, _ := d.in.base.Find(dir)
		k.mtime = new(d.in.base.Mtime(node))
	}
}

// isHalfDone reports whether an earlier client may have left an open directory with the mode theirs, on its way to the job's.
func (d *directories) isHalfDone(fd int, c message.Change, theirs image.Mode) bool {
	for _, from := range []image.Mode{c.Mode, cmp.Or(d.takenMode(c.Path), c.Mode)} {
		for _, mode := range []image.Mode{from, from | 0o700, narrowed(from, c.Mode), narrowed(from|0o700, c.Mode)} {
			if (mode^theirs)&^unix.S_ISGID == 0 { // that bit can be inherited, or refused in silence
				return true
			}
		}
	}
	// Any other is that of mkdir, and lasts only until set has returned. A chmod of the host's shows in the times, but so does give.
	var st unix.Stat_t
	_, moved := d.in.moved[c.Path]
	if unix.Fstat(fd, &st) != nil || st.Ctim != st.Mtim && !(moved && theirs&0o777 == 0o700) {
		return false
	}
	entries, err := os.ReadDir(hostfile.At(fd, "."))
	return err == nil && len(entries) == 0
}

// reopen is for a directory that the user may not read. It reports whether that has the job's mode, which an earlier
// client may have given it, and has now been opened as that client had it.
func (d *directories) reopen(c message.Change) bool {
	parent, err := d.reach(parentOf(c.Path), false)
	name := path.Base(c.Path)
	if err != nil || d.in.isClosed(parent, name) {
		return false
	}
	fd, err := unix.Openat(parent, name, openDirFlags|unix.O_PATH, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	seen, _ := look(fd, "", false)
	return seen.Mode == c.Mode && unix.Chmod(hostfile.At(fd, ""), hostPerm(c.Mode)|0o700) == nil
}

// narrow takes from the group and from others whatever they will not have once an open directory has its last mode.
// It returns when that is on the disk, since the job's files come next, and may rely on it.
func narrow(dir int, last image.Mode) error {
	seen, err := look(dir, ".", false)
	mode := narrowed(seen.Mode, last)
	if err != nil || mode == seen.Mode {
		return err
	}
	if unix.Fchmod(dir, hostPerm(mode)) != nil {
		return nil // the user may not, and so the job could not have on the host: settle tells of it
	}
	return hostfile.SyncAll(1, func(int) (*os.File, error) { return os.Open(hostfile.At(dir, ".")) })
}

func narrowed(mode, last image.Mode) image.Mode { return mode&^(0o077&^last) | last&unix.S_ISVTX }

// forget is for a directory that has been removed. One that stays may have a mode to go back to.
func (d *directories) forget(dir string) {
	d.shorten(min(len(d.chain), strings.Count(dir, "/")))
	delete(d.known, dir)
}

// deepestFirst lists the known directories, each after all that it holds.
func (d *directories) deepestFirst() []string {
	list := slices.Sorted(maps.Keys(d.known))
	slices.Reverse(list)
	return list
}

// hostPath is the way from the top to one of the job's directories.
func (d *directories) hostPath(dir string) string {
	if dir == "" {
		return "."
	}
	name := path.Base(dir)
	if k := d.known[dir]; k != nil {
		name = k.name
	}
	return d.hostPath(parentOf(dir)) + "/" + name
}

// sync returns when the names that were changed are on the disk.
func (d *directories) sync() error {
	var paths []string
	for dir, k := range d.known {
		if k.dirty {
			paths, k.dirty = append(paths, d.hostPath(dir)), false
		}
	}
	err := hostfile.SyncAll(len(paths), func(i int) (*os.File, error) { return hostfile.OpenBeneath(d.top, paths[i], openDirFlags) })
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok && pathErr.Op == "open" { // its mode shuts the user out, or it has gone
		return os.NewSyscallError("syncfs", unix.Syncfs(int(d.top.Fd())))
	}
	return err
}

// refusalsOfTime are no failures, since no later try would do better. Only a directory's owner may set its time, and a folder
// can be shared, read-only above a writable mount, on a file system that keeps no such times, or removed by the host.
// EOVERFLOW is the refusal for an owner or group that a mount does not map.
var refusalsOfTime = []error{unix.EPERM, unix.EACCES, unix.EOVERFLOW, unix.EROFS, unix.ENOSYS, unix.EOPNOTSUPP, unix.EINVAL, unix.ENOENT, unix.ESTALE}

// settle sets modes and times, now that nothing more will be put in, and returns when they are on the disk.
func (d *directories) settle() (err error) {
	for _, dir := range d.deepestFirst() {
		k := d.known[dir]
		fd, gone := d.reach(dir, false)
		if gone != nil {
			// One that the host has removed or shut is the host's.
			if (k.mtime != nil || k.mode != 0) && unlessAbsent(gone) != nil && gone != unix.EACCES {
				err = errors.Join(err, fmt.Errorf("%s: %w", dir, gone))
			}
			continue
		}
		if k.dirty = k.mtime != nil || k.mode != 0; k.mtime != nil {
			if failure := setMtime(fd, ".", d.lastTime(dir, fd)); failure != nil && !slices.Contains(refusalsOfTime, failure) {
				err = errors.Join(err, fmt.Errorf("setting the time of %s: %w", path.Join(d.in.top, dir), failure))
			}
		}
		if k.mode != 0 {
			err = errors.Join(err, unix.Fchmod(fd, hostPerm(image.Mode(k.mode))))
		}
	}
	return errors.Join(err, d.sync())
}

// lastTime is the job's time for an open directory, unless that would hide a change of the host's from make.
func (d *directories) lastTime(dir string, fd int) int64 {
	k := d.known[dir]
	if d.in.lastResort { // the folder is this client's own
		return *k.mtime
	}
	// Its time may have been moved by this client, or by an earlier one. Then only its names can tell.
	if now, err := look(fd, ".", false); err == nil && d.hostChangedNames(dir, fd) {
		return max(*k.mtime, now.Mtime)
	}
	if k.redated != nil && (dir != "" || !d.in.again) { // an earlier client had its staging folder in the top
		return max(*k.mtime, *k.redated)
	}
	return *k.mtime
}

// hostChangedNames reports whether an open directory has gained or lost a name that the job has left alone.
func (d *directories) hostChangedNames(dir string, fd int) bool {
	entries, err := os.ReadDir(hostfile.At(fd, "."))
	if err != nil {
		return false
	}
	missing := 0
	if node, known := d.in.base.Find(dir); known {
		first, count := d.in.base.Children(node)
		for n := first; n < first+image.Node(count); n++ {
			if !d.changed[path.Join(dir, d.in.base.Name(n))] {
				missing++
			}
		}
	}
	for _, e := range entries {
		switch full := path.Join(dir, e.Name()); {
		case d.changed[full]:
		case inTree(d.in.base, full):
			missing--
		case e.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 && !d.in.isClosed(fd, e.Name()): // it would have been taken in
			return true
		}
	}
	return missing > 0
}
