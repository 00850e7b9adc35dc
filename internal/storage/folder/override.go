package folder

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// Some calls of a job's must succeed although a mode forbids them: it is root, or it has had the file open since before. A deputy
// makes those in a user namespace of its own, as a rootless container's root would. There no mode binds it in a file that has the
// user's own id and group. It gains no right to any other, and no mode is touched.

// errBound is the refusal of a call that a deputy could not make either.
var errBound = fmt.Errorf("%w: its directory is read-only, and the user cannot change that mode and put it back", unix.EACCES)

// runOverriding is runByDeputy for such steps. It runs none if the host allows no user namespace.
func runOverriding(steps ...*step) error {
	var pins runtime.Pinner
	defer pins.Unpin()
	entry := []*step{newStep(&pins, unix.SYS_UNSHARE, unix.CLONE_NEWUSER)}
	for _, setting := range [][2]string{
		{"setgroups", "deny"}, {"uid_map", fmt.Sprintf("%d %[1]d 1", os.Geteuid())}, {"gid_map", fmt.Sprintf("%d %[1]d 1", os.Getegid())},
	} {
		open := newStep(&pins, unix.SYS_OPENAT, unix.AT_FDCWD, "/proc/self/"+setting[0], unix.O_WRONLY|unix.O_CLOEXEC)
		write := newStep(&pins, unix.SYS_WRITE, 0, setting[1], len(setting[1]))
		write.first, entry = &open.result, append(entry, open, write)
		defer func() {
			if fd, err := open.outcome(); err == nil {
				unix.Close(fd)
			}
		}()
	}
	for _, s := range entry {
		s.vital, s.result = true, -int64(unix.ECANCELED)
	}
	runByDeputy(append(entry, steps...)...)
	if _, err := entry[len(entry)-1].outcome(); err != nil {
		return errBound
	}
	return nil
}

// overridingCall is the caller for such a call.
func overridingCall(number uintptr, args ...any) (int, error) {
	var pins runtime.Pinner
	defer pins.Unpin()
	s := newStep(&pins, number, args...)
	return retryFor(func() (int, error) {
		if err := runOverriding(s); err != nil {
			return 0, err
		}
		return s.outcome()
	})
}

// hasNamespaces is a variable for the sake of tests.
var hasNamespaces = sync.OnceValue(func() bool { return runOverriding() == nil })

// canOverride reports whether a deputy is sure to get past a file's mode. A file server would check it again.
func (all systems) canOverride(st status) bool {
	return st.uid == self().uid && int(st.gid) == os.Getegid() && all.of(st).local && hasNamespaces()
}

// canOverrideIn is canOverride for the files that the user makes in a directory of a local disk.
func canOverrideIn(dir status) bool {
	return (dir.mode&unix.S_ISGID == 0 || int(dir.gid) == os.Getegid()) && hasNamespaces()
}

// reopenOverriding is reopen, by a deputy if the mode is in the way.
func (f file) reopenOverriding(flags int) (*os.File, error) {
	open, err := f.reopen(flags)
	if err != unix.EACCES || f.uid != self().uid || !hasNamespaces() {
		return open, err
	}
	fd, err := overridingCall(unix.SYS_OPENAT, unix.AT_FDCWD, pathOf(f.fd), flags|unix.O_CLOEXEC)
	if err != nil {
		return nil, unwrapBound(err)
	}
	return os.NewFile(uintptr(fd), "the file"), nil
}

func unwrapBound(err error) error {
	if err == errBound {
		return unix.EACCES
	}
	return err
}

// findShut finds the read-only directories that are in the way of a change of names, if it may pass each of them. They are open until end is called.
func (a *attempt) findShut(from, to place) (end func()) {
	end = func() {
		for _, dir := range a.shut {
			dir.close()
		}
	}
	if !a.File.Fills && !a.To.Fills && !a.File.Filled && !a.To.Filled {
		return end
	}
	reparents := to.dir.exists() && from.dir.id != to.dir.id
	for _, dir := range []struct {
		changes, may bool
		in           file
		name         string
	}{
		{a.Op != foldermsg.Link, a.File.Fills, from.dir, "."},
		{to.dir.exists() && (reparents || a.Op == foldermsg.Link), a.To.Fills, to.dir, "."},
		{reparents && from.found.isDir(), a.File.Filled, from.dir, from.name},
		{reparents && to.found.isDir() && a.Op == foldermsg.Exchange, a.To.Filled, to.dir, to.name},
	} {
		if !dir.changes || unix.Faccessat(dir.in.fd, dir.name, unix.W_OK, unix.AT_EACCESS) != unix.EACCES {
			continue
		}
		f, err := a.systems.open(dir.in.fd, dir.name)
		if a.shut = append(a.shut, f); err != nil || !dir.may {
			end()
			a.shut = nil
			return end
		}
	}
	a.widens = slices.ContainsFunc(a.shut, func(f file) bool { return !a.systems.canOverride(f.status) }) &&
		!slices.ContainsFunc(a.shut, func(f file) bool { return !canWiden(f.status) })
	for i := 0; a.widens && i < len(a.shut); i++ {
		a.intent.Narrow = append(a.intent.Narrow, narrowMode{a.Number, a.shut[i].id, a.shut[i].perm()})
	}
	return end
}
