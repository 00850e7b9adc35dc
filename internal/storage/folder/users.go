package folder

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// If its keeper is lost too, no later server has a file with no name. That matters only if a program on the host uses it too. See journal/who-won.md.

// usersOf tells who else has a regular file open. Unless it is thorough, it neither waits nor searches, and more often cannot tell.
func (s *server) usersOf(handle foldermsg.Handle, f file, thorough bool) foldermsg.Users {
	s.endWriting(handle) // with no name it cannot be run
	var own []*os.File
	if l := s.locks[handle]; l != nil {
		own = l.openFiles()
	}
	if open := s.dirty.systems[f.device]; open != nil {
		if st, err := statAt(int(open.Fd()), ""); err == nil && st.inode() == f.inode() {
			own = append(own, open)
		}
	}
	if open := s.dirty.files[f.inode()]; open != nil && len(own) == 0 {
		own = append(own, open)
	} else if open != nil {
		s.dirty.syncFiles(f.inode())
	}
	on, syncing := s.systems.of(f.status), s.syncStarted > s.synced
	err := trySoleLease(f, own)
	if err == unix.EAGAIN && syncing && thorough {
		s.syncing.Wait()
		syncing, err = false, trySoleLease(f, own)
	}
	switch {
	case err == nil && on.local && !on.layered: // a lease on overlayfs overlooks mappings
		return foldermsg.NoUsers
	case err == unix.EAGAIN && on.local && !syncing && len(own) < 2:
		return foldermsg.SomeUsers
	case thorough && s.isShownInProc(f.id, shownPath(f)):
		return foldermsg.SomeUsers
	case thorough && err == nil && on.local:
		return foldermsg.NoUsers
	case thorough:
		return foldermsg.HiddenUsers
	}
	return foldermsg.UnknownUsers
}

// trySoleLease takes and gives up the lease that Linux grants only to a file's sole user. own are the server's open files for it.
func trySoleLease(f file, own []*os.File) error {
	if len(own) == 0 {
		r, err := f.reopen(unix.O_RDONLY | unix.O_NONBLOCK)
		if err != nil {
			return err
		}
		defer r.Close()
		own = append(own, r)
	}
	_, err := unix.FcntlInt(own[0].Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil {
		_, err = unix.FcntlInt(own[0].Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err
}

func shownPath(f file) string {
	path, _ := os.Readlink(pathOf(f.fd)) // which fails only if it is too long
	return path
}

// isShownInProc reports whether another process that this one may inspect has a file open or mapped, at a path with some ending.
// It goes by that first, since any other file may be on a mount that hangs.
func (s *server) isShownInProc(id foldermsg.FileID, ending string) bool {
	number := []byte(" " + strconv.FormatUint(id.Inode, 10) + " ")
	me, _ := filepath.EvalSymlinks("/proc/self")
	processes, _ := filepath.Glob("/proc/[0-9]*")
	return slices.ContainsFunc(processes, func(process string) bool {
		if process == me {
			return false
		}
		mappings, _ := os.ReadFile(process + "/maps") // or else it has ended, or is hidden
		for line := range bytes.Lines(mappings) {
			if bytes.Contains(line, number) && bytes.Contains(line, []byte(ending)) {
				return true
			}
		}
		return len(descriptorsIn(process, id, ending)) > 0 && !s.isFileKeeper(process)
	})
}

func (s *server) isFileKeeper(process string) bool {
	line, _ := os.ReadFile(process + "/cmdline") // or else it has ended
	words := strings.Split(string(line), "\x00")
	return s.config.FileKeeperCommand != "" && len(words) > 1 && words[1] == s.config.FileKeeperCommand
}

// descriptorsIn returns the links in /proc by which the processes that match a pattern have such a file open.
func descriptorsIn(processes string, id foldermsg.FileID, ending string) []string {
	links, _ := filepath.Glob(processes + "/fd/*")
	return slices.DeleteFunc(links, func(link string) bool {
		var st unix.Stat_t
		target, _ := os.Readlink(link) // or else it has been closed
		return !strings.HasSuffix(target, ending) || unix.Stat(link, &st) != nil || st.Ino != id.Inode
	})
}

// watchUsers goes before a call that may take a file's last name. What it returns must follow the call, and gives the Result its Users.
func (a *attempt) watchUsers(t foldermsg.Target, p place) (after func()) {
	if !p.found.isRegular() || p.found.links > 1 {
		return func() {}
	}
	held, local := a.handles.open[t.Handle], a.systems.of(p.found).local
	if !local || p.found.size() >= roomyFile {
		a.settleKeeper()
	}
	thorough := held != nil || !a.Awaited // a new server has yet to hear what is open
	var f file
	if thorough || local {
		f, _ = a.open(p) // or else they stay unknown
	}
	look := func() {
		a.result.Users = a.usersOf(t.Handle, f, thorough)
		if held != nil && !sameWrites(f.version, a.expected(t).Version) {
			a.result.Users = foldermsg.SomeUsers // until a Written has told of the bytes that one has left
		}
	}
	if thorough && f.exists() { // for the next server, if this one dies in the call
		look()
		a.intent.Users = a.result.Users
	}
	if !local { // on NFS, a removed file that is open keeps its directory
		f.close()
		f = file{}
	}
	return func() {
		a.doomed.close()
		if a.doomed = f; f.exists() {
			now, err := a.systems.stat(f.fd, "")
			if err != nil || now.links > 0 && !a.systems.of(now).layered { // a lower layer's file keeps its count
				a.result.Users = foldermsg.UnknownUsers
				return
			}
			f.status = now
			look()
		}
		if held != nil {
			held.users = a.result.Users
		}
	}
}

// recallUsers is for a change that an earlier server has begun. A program may have opened the file between that one's look and its call.
func (a *attempt) recallUsers() {
	t := a.File
	if a.Op == foldermsg.Rename && a.To.Handle != 0 {
		t = a.To
	} else if a.Op != foldermsg.Remove {
		return
	}
	a.result.Users = a.earlier.Users
	for _, last := range []string{t.Path, a.ledger.witness()} {
		if a.isShownInProc(a.expected(t).ID, "/"+filepath.Base(last)+" (deleted)") {
			a.result.Users = foldermsg.SomeUsers
		}
	}
}
