package folder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// setID are the bits by which a guest could make a program that runs as the host's user.
const setID = unix.S_ISUID | unix.S_ISGID

const accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"

// changeAttributes makes a SetAttributes.
func (a *attempt) changeAttributes() error {
	f, at, err := a.find(a.File)
	if err == unix.ESTALE && a.top.id != a.folder.Top { // in a copy of the folder, the path is all that there is to go by
		f, at, err = a.findByPath(a.File.Path)
	}
	if err == unix.ESTALE && a.hasWaited() && !a.Dispensable && a.replay == nil {
		return errLeft
	} else if err == unix.ESTALE { // the host has removed or replaced the file since
		return nil
	} else if err != nil {
		return err
	}
	defer f.close()
	sets := a.keepLaterAttributes(f)
	if sets&foldermsg.SetsMode != 0 {
		if why := a.checkMode(f, a.File.Path, a.Mode); why != nil {
			sets &^= foldermsg.SetsMode
			a.problem("%s keeps its mode: %v", a.hostPaths(), cause(why))
		}
	}
	known := !f.isRegular() || a.isAsLeft(a.File, f) || a.isHalfMade(f) || a.isSeen(a.File, f.status)
	if !known {
		unseen, err := a.hasUnseenBytes(a.File, f)
		known = err == nil && !unseen
	}
	wasTold := a.isTold(at, f.status)
	a.intent.Found, a.intent.Known = a.stateOf(f.status), known
	if err := a.record(); err != nil {
		return err
	}
	editedAt := a.editedAt(f.status)
	if !known && sets&foldermsg.SetsMtime != 0 && editedAt > a.clock.momentToHost(a.Ctime) { // an older time would hide that from make
		sets &^= foldermsg.SetsMtime
		a.note("%s keeps its time, since the host changed it after the job had set another", a.hostPaths())
	}
	a.dirty.add(f)
	if sets == foldermsg.SetsRoom {
		f.writer = a.handles.writerOf(a.File.Handle, f)
		a.result.NoRoom = errnoOf(reserve(f, a.Offset, a.Size))
		if known { // the change that follows dates it
			sets, a.Mtime, a.Far = foldermsg.SetsMtime, a.clock.toChip(f.version.Mtime), f.far
		}
	}
	if err := a.setAttributes(f, sets); err != nil {
		return err
	}
	now, err := a.systems.stat(f.fd, "")
	if err != nil {
		return err
	}
	isTouch := sets&foldermsg.SetsMtime != 0 && a.now().Sub(time.Unix(0, a.clock.toHost(a.Mtime))).Abs() < 2*time.Second
	if isTouch && !f.isSymlink() && a.isDatedElsewhere(now) {
		if err := f.touch(); err != nil {
			return err
		}
		now, err = a.systems.stat(f.fd, "")
		if err != nil {
			return err
		}
	}
	if a.keepCopy(f.status, now); !known {
		a.noteUnseen(now, editedAt)
	}
	a.leave(at, now, known && now.size() == f.size(), wasTold && a.result.Note+a.result.Problem == "")
	if a.result.File.Version != (foldermsg.Version{}) && (sets&foldermsg.SetsXattrs != 0 || !wasTold || f.mode&0o400 == 0) && a.hasOtherXattrs(f) {
		a.result.File.Version = unlistedVersion(now) // so that the chip takes them from the Listing that follows
		a.noteOwn(at, now, false)
	}
	return nil
}

// hasWaited reports whether a SetAttributes is of a file that an earlier server may have held, or was made before this one came.
func (a *attempt) hasWaited() bool {
	return a.ledger.term > 1 && (a.File.Held || a.Ctime != 0 && a.Ctime < a.servingSince)
}

// hasOtherXattrs reports whether a file's are not those of the change.
func (a *attempt) hasOtherXattrs(f file) bool {
	values, err := userXattrs(pathOf(f.fd), unix.Listxattr, unix.Getxattr)
	return err == nil && !maps.Equal(values, maps.Collect(a.Xattrs.All()))
}

// syncFile makes a SetAttributes that sets nothing.
func (a *attempt) syncFile() error {
	a.result.File = a.expected(a.File)
	if f, _, err := a.find(a.File); err == nil { // or else it has gone
		a.dirty.add(f)
		f.close()
	}
	return nil
}

// reserve only looks at the room that is free, on a file system that cannot set any aside beyond a file's end.
func reserve(f file, offset, size int64) error {
	w, err := reopenAsOwner(f, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer w.Close()
	err = retry(func() error { return unix.Fallocate(int(w.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, size) })
	if err != unix.EOPNOTSUPP {
		return err
	}
	disk, err := statfs(f.fd)
	if err == nil && disk.Blocks > 0 && size-f.blocks*512 > int64(disk.Bavail)*disk.Frsize {
		return unix.ENOSPC
	}
	return err
}

func (s *server) findByPath(path string) (file, event, error) {
	p, err := s.locate(path)
	if err != nil {
		return file{}, event{}, err
	}
	defer p.close()
	f, err := s.open(p)
	return f, s.nameOf(p), err
}

// checkMode fails if a file must not get a mode.
func (s *server) checkMode(f file, path string, mode uint32) error {
	if f.isDir() {
		return s.guard.checkMode(f.status, mode)
	} else if f.isDevice() && mode&0o666&^f.mode != 0 { // which would open it to others
		return errDevice
	} else if !foldermsg.Exposes(f.mode, mode) {
		return nil
	}
	p, err := s.locate(path)
	defer p.close()
	if err != nil || p.found.id != f.id {
		return nil
	}
	return s.guard.checkChange(p.dir, p.name, p.found)
}

func (s *server) probeMode(ctx context.Context, m foldermsg.ProbeMode) error {
	answer := foldermsg.ModeProbed{Question: m.Question}
	if f, _, err := s.find(m.File); err == nil {
		if why := s.checkMode(f, m.File.Path, m.Mode); why != nil {
			answer.Refusal = fmt.Sprintf("%s keeps its mode: %v", s.hostPath(m.File.Path), cause(why))
		}
		f.close()
	}
	return s.send(ctx, answer)
}

func (a *attempt) setAttributes(f file, sets foldermsg.Attributes) error {
	if sets&foldermsg.SetsXattrs != 0 { // first, since it takes the right to write
		err := a.setXattrs(plainCall, f)
		if err == unix.EACCES && a.systems.canOverride(f.status) { // the chip has checked the job's call
			err = a.setXattrs(overridingCall, f)
		} else if err == unix.EACCES && canWiden(f.status) {
			err = widened(f, func(set caller) error { return a.setXattrs(set, f) })
		}
		if err == unix.EOPNOTSUPP {
			a.result.Note = fmt.Sprintf("the extended attributes of %s were not set, since its file system has none", a.hostPath(a.File.Path))
		} else if err != nil {
			return err
		} else {
			a.noteXattrs(a.chipID(f.status), a.Xattrs)
		}
	}
	if sets&foldermsg.SetsMode != 0 && !f.isSymlink() && a.Mode&^unix.S_IFMT != f.perm() {
		if f.isDir() && a.Mode&0o100 == 0 {
			a.keepFootholdsIn(f)
		}
		if err := f.chmod(a.permitted(f.status, a.Mode)); err != nil {
			return err
		}
	}
	return a.setTimes(f, sets)
}

// permitted is a mode without the set-id bits, but for the one that a directory has already.
func (a *attempt) permitted(st status, mode uint32) uint32 {
	refused := mode & setID
	if st.isDir() {
		refused &^= st.mode & unix.S_ISGID
	}
	if refused != 0 {
		a.result.Note = fmt.Sprintf("%s was not given the set-id bits that the job asked for: Rookery sets none on the host", a.hostPath(a.File.Path))
	}
	return mode &^ (unix.S_IFMT | refused)
}

func (a *attempt) setTimes(f file, sets foldermsg.Attributes) error {
	if sets&(foldermsg.SetsAtime|foldermsg.SetsMtime) == 0 || f.isSymlink() && a.systems.of(f.status).mayFollowLinks {
		return nil
	}
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_OMIT}}
	if a.systems.of(f.status).mayFollowLinks { // one made with libfuse 2 takes both times or none
		times = []unix.Timespec{timespec(f.atime, f.far.Atime), timespec(f.version.Mtime, f.far.Mtime)}
	}
	if sets&foldermsg.SetsAtime != 0 {
		times[0] = timespec(a.clock.toHost(a.Atime), a.Far.Atime)
	}
	mtime := a.clock.toHost(a.Mtime)
	ahead := time.Unix(0, mtime).Sub(a.now())
	// An archive has only the nearest time that fits in nanoseconds. If that is the file's, it stays as it is.
	if sets&foldermsg.SetsMtime != 0 && !(abi.IsFarthest(mtime) && a.Far.Mtime == 0 && mtime/1e9 == f.version.Mtime/1e9) {
		times[1] = timespec(mtime, a.Far.Mtime)
		if a.clock.mayBePresent(ahead) {
			a.dirty.newest = max(a.dirty.newest, shifted(mtime, -int64(a.clock.skew)))
		}
	}
	err := retry(func() error { return unix.UtimesNanoAt(unix.AT_FDCWD, pathOf(f.fd), times, 0) })
	if err == unix.EPERM && f.uid != self().uid { // the chip lets a job give another user's file no time but the present
		return f.touch()
	}
	return err
}

func timespec(ns, beyond int64) unix.Timespec {
	t := abi.JoinTime(ns, beyond)
	return unix.Timespec{Sec: t.Sec, Nsec: t.Nsec}
}

func (a *attempt) setXattrs(call caller, f file) error {
	if !f.isRegular() && !f.isDir() {
		return unix.EOPNOTSUPP
	}
	had, err := userXattrs(pathOf(f.fd), unix.Listxattr, unix.Getxattr)
	if err != nil {
		return err
	}
	wanted := maps.Collect(a.Xattrs.All())
	if len(a.XattrNames) > 0 {
		isOther := func(name, _ string) bool { return !slices.Contains(a.XattrNames, name) }
		maps.DeleteFunc(had, isOther)
		maps.DeleteFunc(wanted, isOther)
	}
	for name := range had {
		if _, stays := wanted[name]; stays {
			continue
		}
		_, err := call(unix.SYS_REMOVEXATTR, pathOf(f.fd), name)
		if err != nil && err != unix.ENODATA {
			return err
		}
	}
	for name, value := range wanted {
		// Other namespaces would let a guest grant a program the host's privileges.
		if old, there := had[name]; there && old == value || !strings.HasPrefix(name, "user.") {
			continue
		}
		if _, err := call(unix.SYS_SETXATTR, pathOf(f.fd), name, []byte(value), len(value), 0); err != nil {
			return err
		}
	}
	return nil
}

// dress gives a new file its mode, which this process's umask may have cut, and its time. A file system that keeps neither
// still gets the file, so it cannot fail. Under a default ACL Linux applies no umask, and a chmod would widen what that allows.
func (a *attempt) dress(f file, underACL bool) {
	perm := a.permitted(f.status, a.Mode) | f.mode&unix.S_ISGID
	if !f.isSymlink() && perm != f.perm() && !underACL {
		_ = f.chmod(perm)
	}
	if !a.isDatedElsewhere(f.status) {
		_ = a.setTimes(f, foldermsg.SetsMtime)
	}
}

func hasDefaultACL(dir file) bool {
	size, err := retryFor(func() (int, error) { return unix.Getxattr(pathOf(dir.fd), defaultACL, nil) })
	return err == nil && size > 0
}

// inheritAccess comes before a rename. A job sees no owner, group or ACL of the host's, so a tool such as `sed -i` cannot give
// them to the file that it has made to replace another. Without its ACL, the mode would open that file to its group.
func (a *attempt) inheritAccess(from, to place) error {
	_, jobsOwn := a.ledger.left[a.File.Handle]
	if !jobsOwn || !from.found.isRegular() || !to.found.isRegular() || from.found.links > 1 || from.found.uid != self().uid {
		return nil
	}
	old, err := a.open(to)
	if err != nil {
		return err
	}
	defer old.close()
	f, err := a.open(from)
	if err != nil {
		return err
	}
	defer f.close()
	_ = copyOwner(old, f) // on Linux too, that is kept only where it can be
	if f.perm() != old.perm() {
		return nil
	}
	return copyACL(old, f)
}

// copyAccess lets those use a new file who could use an old one. With an ACL, the group's bits of the mode are its mask, so the mode comes last.
func copyAccess(old, f file) error {
	if err := errors.Join(copyOwner(old, f), copyACL(old, f)); err != nil {
		return errors.Join(err, f.chmod(0o600))
	}
	return f.chmod(old.perm() &^ setID)
}

func copyOwner(old, f file) error {
	owner := f.uid
	if self().privileged {
		owner = old.uid
	}
	if owner == f.uid && old.gid == f.gid {
		return nil
	}
	return retry(func() error { return unix.Chown(pathOf(f.fd), int(owner), int(old.gid)) })
}

func copyACL(old, f file) error {
	size, err := retryFor(func() (int, error) { return unix.Getxattr(pathOf(old.fd), accessACL, nil) })
	if err == unix.ENODATA || err == unix.EOPNOTSUPP {
		return nil
	} else if err != nil {
		return err
	}
	acl := make([]byte, size)
	size, err = retryFor(func() (int, error) { return unix.Getxattr(pathOf(old.fd), accessACL, acl) })
	if err != nil {
		return err
	}
	return retry(func() error { return unix.Setxattr(pathOf(f.fd), accessACL, acl[:size], 0) })
}
