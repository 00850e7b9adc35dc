package folder

import (
	"cmp"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// changeNames makes a Create, Remove, Link, Rename or Exchange.
func (a *attempt) changeNames() error {
	if err := a.narrowDirectories(); err != nil {
		return err
	}
	if a.isOvertaken() {
		a.result.File.ID = a.expected(a.File).ID
		if a.Op == foldermsg.Exchange {
			a.result.To.ID = a.expected(a.To).ID
		}
		a.syncAgain(a.Change)
		a.recall(a.Change)
		return nil
	}
	from, err := a.reach(a.File, a.Op != foldermsg.Create)
	if err == unix.ESTALE && a.Op == foldermsg.Create && !a.Awaited {
		from, err = a.locateAnew(a.File.Path)
	}
	if err == unix.ESTALE && a.Op == foldermsg.Remove && !a.Awaited { // it has gone with its directory
		a.checkWon(place{path: a.File.Path}, true)
		return nil
	} else if err != nil {
		return err
	}
	defer from.close()
	if a.changesOnlyCase(from) {
		a.intent.Found = a.stateOf(from.found)
		return a.changeCase(from)
	}
	var to place
	if a.Op != foldermsg.Create && a.Op != foldermsg.Remove {
		to, err = a.reach(a.To, a.To.Handle != 0)
		if err == unix.ESTALE && from.found.exists() && a.Op != foldermsg.Exchange && !a.Awaited {
			to, err = a.locateAnew(a.To.Path)
		}
		if err != nil {
			return err
		}
		defer to.close()
	}
	a.intent.Found = a.stateOf(from.found)
	defer a.findShut(from, to)()
	switch a.Op {
	case foldermsg.Create:
		err = a.create(from)
	case foldermsg.Remove:
		err = a.remove(from)
	case foldermsg.Link:
		err = a.link(from, to)
	case foldermsg.Rename:
		err = a.rename(from, to)
	case foldermsg.Exchange:
		err = a.exchange(from, to)
	}
	if a.Awaited && (err == unix.EEXIST && !to.found.isDir() || err == unix.ENOENT && a.Op != foldermsg.Create) {
		return unix.ESTALE // the host has come between the look and the call
	} else if err != nil {
		return err
	}
	a.result.Dirs = [2]foldermsg.Version{a.noteDirectory(from.dir), a.noteDirectory(to.dir)}
	for i, version := range a.result.Dirs {
		if version != (foldermsg.Version{}) {
			a.result.DirMtimes[i] = a.clock.toChip(version.Mtime)
		}
	}
	return nil
}

// isOvertaken reports whether an earlier server has given a name, which the host has taken away since. A regular file is made
// again, since the job is about to write it.
func (a *attempt) isOvertaken() bool {
	if !a.wasWitnessed() || a.Op == foldermsg.Remove || a.Op == foldermsg.Create && a.Mode&unix.S_IFMT == unix.S_IFREG {
		return false
	}
	p, err := a.locate(cmp.Or(a.To.Path, a.File.Path))
	if err != nil {
		return err == unix.ESTALE
	}
	defer p.close()
	if a.Op == foldermsg.Create {
		there, err := a.isCreated(p)
		return !there && err == nil
	}
	return !a.isExpected(a.File, p.found)
}

// reach locates a Target. If the change is awaited, the host must be as that presumes.
func (a *attempt) reach(t foldermsg.Target, occupied bool) (place, error) {
	if t.Path == "." {
		return place{}, unix.EBUSY
	} else if t.Path == "" && a.Op == foldermsg.Link {
		return a.placeOfHeld(t)
	}
	p, err := a.locate(t.Path)
	if err != nil || !a.Awaited {
		return p, err
	}
	otherDir := t.Dir != foldermsg.FileID{} && t.Dir != a.chipID(p.dir.status)
	if otherDir || occupied != p.found.exists() || occupied && !a.isExpected(t, p.found) {
		p.close()
		return place{}, unix.ESTALE
	}
	return p, nil
}

// noteDirectory is for one whose names have been changed. It returns its version, or zero if that cannot be had.
func (a *attempt) noteDirectory(dir file) foldermsg.Version {
	if !dir.exists() {
		return foldermsg.Version{}
	}
	a.dirty.add(dir)
	now, _ := a.systems.stat(dir.fd, "")
	a.guard.noteChange(dir.status, now)
	if d := a.dirs[a.chipID(dir.status)]; d != nil && d.own == a.summarize(dir.status) {
		d.own = a.summarize(now)
	}
	return now.version
}

// arrived returns the state of a file that has been given a new name, and notes it there. before is its status under the old one.
func (a *attempt) arrived(t foldermsg.Target, before status, wasTold bool, at place) foldermsg.State {
	now, err := a.systems.stat(at.dir.fd, at.name)
	untouched := err == nil && now.id == before.id && sameWrites(now.version, before.version)
	seen := untouched && (before.isDir() || a.isUnwritten(t, before) || a.inDoubt() && sameWrites(now.version, a.expected(t).Version))
	if !seen {
		a.noteOwn(a.nameOf(at), before, false)
		if err == nil && a.followName(t, before, now) {
			return foldermsg.State{ID: now.id}
		}
		return foldermsg.State{ID: a.chipID(before)}
	}
	a.keepCopy(before, now)
	a.noteOwn(a.nameOf(at), now, wasTold)
	return a.stateOf(now)
}

func (a *attempt) vacated(p place) {
	if d := a.dirs[a.chipID(p.dir.status)]; d != nil {
		d.forget(p.name)
	}
}

// letGo closes the descriptors of a file that is about to lose its last name. They would keep its room, and on NFS its directory.
func (a *attempt) letGo(t foldermsg.Target, st status) {
	if !st.isRegular() || st.links > 1 {
		return
	}
	a.handles.drop(t.Handle)
	a.handles.reported.drop(a.chipID(st))
	if !a.systems.of(st).local {
		a.dirty.remove(st)
		a.syncing.Wait()
	}
}

// destroyed forgets a file that has lost a name, if that was its last. The bytes of one that is held can still change.
func (a *attempt) destroyed(st status, held bool) {
	if st.isDir() || st.links == 1 {
		a.dirty.remove(st)
		if !held {
			a.forgetCopy(st.id)
		}
		delete(a.xattrs, a.chipID(st))
		delete(a.lastNames, st.id)
		delete(a.kinships, st.id)
		delete(a.copyUps, st.id)
		delete(a.unlinked, st.id)
		delete(a.dirs, st.id)
		delete(a.paths, st.id)
		delete(a.guard.plain, st.id)
		delete(a.inUse, st.id)
	}
}

func (a *attempt) create(p place) error {
	if err := a.guard.checkNew(p.dir, p.name); err != nil {
		return err
	} else if a.OfDraft && a.Awaited && p.dir.appendOnly {
		return unix.EPERM
	}
	kind := a.Mode & unix.S_IFMT
	if kind == unix.S_IFLNK && a.guard.own.IsTrustedName(p.name) {
		return errForged
	}
	there, err := a.isCreated(p)
	if err != nil {
		return err
	}
	a.checkWon(p, there)
	if !there && p.found.exists() {
		if err := a.keepHostVersion(p); err != nil {
			return err
		}
	}
	holds := a.Awaited && kind == unix.S_IFREG // for the open that makes it
	if holds {
		if err := a.handles.checkRoom(); err != nil {
			return err
		}
	}
	var f file
	defer func() { a.made.Close() }()
	marked := there && a.winnerOf(p.found) == jobWon && a.earlier.Marked
	inherits := kind != unix.S_IFLNK && hasDefaultACL(p.dir)
	if !there {
		mode := a.Mode &^ setID
		if inherits {
			mode |= a.Masked
		}
		if marked = a.canMark(p.dir); marked {
			mode |= mark
		}
		a.unmade, a.intent.Marked, a.intent.Found = true, marked, foldermsg.State{}
		if err := a.recordCall(); err != nil {
			return err
		}
		if f, err = a.makeOpen(p, mode); err == unix.EEXIST && !a.Awaited {
			if p.found, err = a.systems.stat(p.dir.fd, p.name); err == nil || err == unix.ENOENT { // the host has come since the look
				return a.create(p)
			}
			return err
		} else if err != nil {
			return err
		} else if !f.exists() { // it has been made all the same
			a.recall(a.Change)
			return nil
		}
	} else if f, err = a.systems.open(p.dir.fd, p.name); err != nil {
		return err
	}
	defer f.close()
	if f.kind() != kind {
		return unix.EEXIST
	}
	if marked && f.mode&mark != 0 {
		if err := a.unmark(&f); err != nil {
			return err
		}
	}
	// A program on the host may have written the new file already.
	empty := !f.isRegular() || f.size() == 0
	if empty && (!there || a.winnerOf(p.found) != hostWon) {
		a.dress(f, inherits)
	}
	now, err := a.systems.stat(f.fd, "")
	if err != nil {
		return err
	}
	if err := a.checkNoTwin(place{dir: p.dir, name: p.name, found: now}, path.Dir(p.path)); err != nil {
		return err
	}
	if a.result.Generation, a.result.Device = a.generationOf(p, now), a.shownDevice(now); inherits {
		a.result.Mode = now.mode
	}
	a.leave(a.nameOf(p), now, !now.isRegular() || now.size() == 0, now.mode == a.Mode)
	a.dirty.add(f)
	if f.isRegular() {
		if a.handles.keep(a.File.Handle, f); holds {
			_ = a.handles.hold(a.File.Handle, f, false) // or else the Hold that follows takes the descriptor that was kept
			a.handles.open[a.File.Handle].keepWriter(a.made, rivalry{found: now.version})
			a.made = nil
		}
	} else if f.isDir() {
		d := a.track(f, p.path)
		d.told, d.whole, d.own, a.inUse[d.id] = map[string]summary{}, true, a.summarize(now), d
		if above := a.dirs[a.chipID(p.dir.status)]; above != nil && above.casing == foldedCase { // as the chip presumes
			d.casing = foldedCase
		}
		a.watcher.suspect(event{dir: d.id}) // for what the host has put there before the watch
	}
	return nil
}

// isCreated reports whether what is at a place will do for what the change makes.
func (a *attempt) isCreated(p place) (bool, error) {
	switch {
	case p.found.kind() != a.Mode&unix.S_IFMT:
		return false, nil
	case p.found.isRegular():
		willDo := p.found.size() == 0 || a.Stake == foldermsg.Shared && !a.blind || a.winnerOf(p.found) == jobWon
		return willDo, a.guard.checkChange(p.dir, p.name, p.found)
	case p.found.isSymlink():
		target, err := readLink(p.dir.fd, p.name)
		return target == a.LinkTarget, err
	}
	return true, nil
}

// makeOpen makes the file of a Create, and opens it. It returns no file if that cannot be opened, as when the host has taken it away
// at once. That cannot happen to a regular one.
func (a *attempt) makeOpen(p place, mode uint32) (file, error) {
	if mode&unix.S_IFMT != unix.S_IFREG {
		if err := makeNode(a.call, p.dir.fd, p.name, mode, a.LinkTarget); err != nil {
			return file{}, err
		}
		f, err := a.systems.open(p.dir.fd, p.name)
		if err != nil { // the call has succeeded, and a Listing tells the rest
			return file{}, nil
		}
		return f, nil
	}
	access := unix.O_RDONLY
	if mode&wideBits != wideBits && a.isBound() && a.systems.of(p.dir.status).local { // no later open could write it
		access = unix.O_RDWR
	}
	made, err := makeRegular(a.call, p.dir.fd, p.name, access, mode)
	if err != nil {
		return file{}, err
	} else if access == unix.O_RDWR {
		a.made = os.NewFile(uintptr(made), "the file")
	} else {
		defer unix.Close(made)
	}
	fd, err := retryFor(func() (int, error) { return unix.Open(pathOf(made), unix.O_PATH|unix.O_CLOEXEC, 0) })
	if err != nil {
		return file{}, err
	}
	return a.systems.adopt(fd)
}

func makeRegular(call caller, dir int, name string, access int, mode uint32) (fd int, _ error) {
	return call(unix.SYS_OPENAT, dir, name, access|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, int(mode&^unix.S_IFMT))
}

func makeNode(call caller, dir int, name string, mode uint32, target string) error {
	switch mode & unix.S_IFMT {
	case unix.S_IFREG:
		fd, err := makeRegular(call, dir, name, unix.O_RDONLY, mode)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	case unix.S_IFDIR:
		return failureOf(call(unix.SYS_MKDIRAT, dir, name, int(mode&^unix.S_IFMT)))
	case unix.S_IFLNK:
		return failureOf(call(unix.SYS_SYMLINKAT, target, dir, name))
	case unix.S_IFIFO, unix.S_IFSOCK:
		return failureOf(call(unix.SYS_MKNODAT, dir, name, int(mode), 0))
	}
	return unix.EPERM
}

func (a *attempt) remove(p place) error {
	if a.earlier != nil && a.earlier.Winner == hostWon {
		if was, err := a.restoreDirectory(p); was {
			return cmp.Or(err, error(unix.EISDIR))
		}
	}
	replaced := a.wasWitnessed() || a.earlier != nil && a.earlier.Found.ID != a.chipID(p.found) // since an earlier server removed it
	_, diverted := a.ledger.diverted[a.File.Handle]
	if !p.found.exists() || replaced || diverted && !a.isExpected(a.File, p.found) {
		a.checkWon(p, !diverted)
		a.vacated(p)
		a.watcher.suspect(a.nameOf(p))
		return nil
	}
	if err := a.guard.checkChange(p.dir, p.name, p.found); err != nil {
		return err
	}
	a.unmade = true
	free, err := a.clear(a.File, p, a.Mode&unix.S_IFMT == unix.S_IFDIR)
	if err != nil {
		return err
	}
	if !free {
		if err := a.unlink(p); err == unix.ENOENT && !a.Awaited {
			a.checkWon(p, true)
		} else if err != nil {
			return err
		}
	}
	a.vacated(p)
	return nil
}

func (a *attempt) unlink(p place) error {
	flags := 0
	if p.found.isDir() {
		flags = unix.AT_REMOVEDIR
	}
	return a.takeName(a.File, p, &a.result.File, func() error {
		if removed, err := a.unlinkByWitness(p); removed || err != nil {
			return err
		}
		return failureOf(a.call(unix.SYS_UNLINKAT, p.dir.fd, p.name, flags))
	})
}

// takeName records and makes a call that takes a name from a file, if there is one. If the file has other names, it gives its new state.
func (a *attempt) takeName(t foldermsg.Target, p place, state *foldermsg.State, call func() error) error {
	var survivor file
	lives := p.found.links > 1 || a.handles.open[t.Handle] != nil
	if p.found.exists() && !p.found.isDir() && lives && a.isUnwritten(t, p.found) {
		survivor, _ = a.open(p) // without it, the chip learns the new version from a Listing
		defer survivor.close()
	}
	a.letGo(t, p.found)
	defer a.watchUsers(t, p)()
	if err := call(); err != nil {
		return err
	}
	a.destroyed(p.found, survivor.exists())
	a.result.TookLast = p.found.links == 1 && a.isExpected(t, p.found)
	if !p.found.isDir() && p.found.links > 1 {
		state.ID = p.found.id
	}
	if survivor.exists() {
		now, err := a.systems.stat(survivor.fd, "")
		if err == nil && sameWrites(now.version, p.found.version) {
			a.keepCopy(p.found, now)
			if a.unlinked[now.id] = now.version; p.found.links > 1 {
				*state = a.stateOf(now)
			}
		}
	}
	return nil
}

// checkArrival fails if what is at one place must not get the name of another.
func (a *attempt) checkArrival(from, to place) error {
	if !from.found.exists() {
		return unix.ENOENT
	}
	if a.guard.own.IsTrustedName(to.name) && !from.found.isDir() {
		if from.found.links > 1 || a.guard.own.ForgedByFile(to.name, hostfile.At(from.dir.fd, from.name)) {
			return errForged
		}
	}
	err := cmp.Or(a.guard.checkChange(from.dir, from.name, from.found), a.guard.checkNew(to.dir, to.name))
	if err != nil || !to.found.exists() {
		return err
	}
	return a.guard.checkChange(to.dir, to.name, to.found)
}

func (a *attempt) link(from, to place) error {
	if a.isExpected(a.File, to.found) {
		a.checkWon(to, true)
		a.result.File = a.arrived(a.File, to.found, false, to)
		return nil
	}
	if a.guard.own.IsTrustedName(from.name) || a.guard.own.IsTrustedName(to.name) { // it could be written under its other name
		return errForged
	}
	if err := a.checkArrival(from, to); err != nil {
		return err
	}
	if to.found.exists() {
		if err := a.keepHostVersion(to); err != nil {
			return err
		}
	}
	wasTold := a.isTold(a.nameOf(from), from.found)
	linked, err := a.linkByWitness(from, to)
	if !linked && err == nil && from.name == "" {
		err = failureOf(a.call(unix.SYS_LINKAT, unix.AT_FDCWD, pathOf(from.dir.fd), to.dir.fd, to.name, unix.AT_SYMLINK_FOLLOW))
	} else if !linked && err == nil {
		err = failureOf(a.call(unix.SYS_LINKAT, from.dir.fd, from.name, to.dir.fd, to.name, 0))
	}
	if err != nil {
		return err
	}
	a.arrived(a.File, from.found, wasTold, from)
	a.result.File = a.arrived(a.File, from.found, wasTold, to)
	return nil
}

func (a *attempt) rename(from, to place) error {
	if !a.Awaited && a.isExpected(a.File, to.found) && (a.wasWitnessed() || !a.isExpected(a.File, from.found)) {
		a.checkWon(from, true)
		a.vacated(from)
		a.watcher.suspect(a.nameOf(from))
		a.result.File = a.arrived(a.File, to.found, false, to)
		return nil
	}
	if err := a.checkArrival(from, to); err != nil {
		return err
	}
	if to.found.exists() && !a.Awaited {
		same, err := a.haveSameBytes(from, to)
		free := false
		if err == nil && !same {
			free, err = a.clear(a.To, to, from.found.isDir())
		}
		if err != nil {
			return err
		} else if free {
			to.found = status{}
		} else if a.Stake == foldermsg.Vacant && !a.blind {
			a.reportBothWon(to, "made")
		}
	}
	wasTold := a.isTold(a.nameOf(from), from.found)
	if err := a.inheritAccess(from, to); err != nil {
		return err
	}
	err := a.takeName(a.To, to, &a.result.To, func() error {
		if err := a.recordCall(); err != nil {
			return err
		} else if to.found.exists() {
			return failureOf(a.call(unix.SYS_RENAMEAT2, from.dir.fd, from.name, to.dir.fd, to.name, 0))
		}
		return renameToFreeName(a.call, from.dir.fd, from.name, to.dir.fd, to.name)
	})
	if err != nil {
		return err
	}
	a.vacated(from)
	a.result.File = a.arrived(a.File, from.found, wasTold, to)
	return nil
}

// renameToFreeName fails with EEXIST if the new name is taken. NFS and most of FUSE cannot test that in the same call.
func renameToFreeName(call caller, fromDir int, from string, toDir int, to string) error {
	err := failureOf(call(unix.SYS_RENAMEAT2, fromDir, from, toDir, to, unix.RENAME_NOREPLACE))
	if err != unix.EINVAL {
		return err
	}
	_, err = statAt(toDir, to)
	if err != unix.ENOENT {
		return cmp.Or(err, error(unix.EEXIST))
	}
	return failureOf(call(unix.SYS_RENAMEAT2, fromDir, from, toDir, to, 0))
}

func (a *attempt) exchange(from, to place) error {
	if !a.Awaited && a.isExpected(a.File, to.found) {
		a.checkWon(from, true)
		a.result.File, a.result.To = a.arrived(a.File, to.found, false, to), a.arrived(a.To, from.found, false, from)
		return nil
	}
	if err := cmp.Or(a.checkArrival(from, to), a.checkArrival(to, from)); err != nil {
		return err
	}
	fileTold, otherTold := a.isTold(a.nameOf(from), from.found), a.isTold(a.nameOf(to), to.found)
	if err := a.recordCall(); err != nil {
		return err
	}
	if _, err := a.call(unix.SYS_RENAMEAT2, from.dir.fd, from.name, to.dir.fd, to.name, unix.RENAME_EXCHANGE); err != nil {
		return err
	}
	a.result.File, a.result.To = a.arrived(a.File, from.found, fileTold, to), a.arrived(a.To, to.found, otherTold, from)
	return nil
}
