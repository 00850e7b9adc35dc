package folder

import (
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// mayLease reports whether nothing is known that would make a change of a name fail in a directory, or hide one of the host's.
func (s *server) mayLease(dir file) bool {
	const leastFiles, leastBytes = 1 << 12, 64 << 20
	d := s.dirs[s.chipID(dir.status)]
	if d == nil || !d.covered || !d.whole || d.hides || s.paths[d.hostID] > 1 || s.diverged || len(s.guard.hidden[dir.inode()])+len(s.guard.fixed[dir.inode()]) > 0 {
		return false
	}
	disk, err := statfs(dir.fd)
	takesAnyName := hostfile.KeepsTimes(&disk) || disk.Type == unix.TMPFS_MAGIC
	return err == nil && takesAnyName && (disk.Files == 0 || disk.Ffree > leastFiles) && disk.Bavail*uint64(disk.Frsize) > leastBytes
}

// checkWon reports that a change which was Assumed has lost its name to the host, although the job was told that it had won.
func (a *attempt) checkWon(p place, lost bool) {
	if lost && a.Assumed == foldermsg.Contested && !a.inDoubt() {
		what := map[foldermsg.Op]string{foldermsg.Create: "made", foldermsg.Remove: "removed"}[a.Op]
		a.problem("%s was %s both by the job and on the host at the same moment, and each was told that it had come first", a.hostPath(p.path), what)
	}
}

// precedesCall reports whether the host's last write to a file came before the guest's call that was Assumed. On Linux that call would
// have removed it too.
func (a *attempt) precedesCall(found status) bool {
	const clockError = int64(250 * time.Millisecond)
	if a.Assumed == foldermsg.NotAssumed || a.inDoubt() || !a.isExpected(a.File, found) {
		return false
	}
	return sameWrites(found.version, a.expected(a.File).Version) || found.version.Ctime < a.clock.toHost(a.Date)-clockError
}

// backdate gives a directory the time of the guest's call, or else it would be newer than what the job has made since.
func (a *attempt) backdate(dir file) {
	d := a.dirs[a.chipID(dir.status)]
	if a.Assumed == foldermsg.NotAssumed || a.inDoubt() || d == nil || d.own != a.summarize(dir.status) {
		return
	}
	date := a.clock.toHost(a.Date)
	if was := dir.version.Mtime; was <= a.now().UnixNano() {
		date = max(date, was)
	}
	a.dirty.newest = max(a.dirty.newest, shifted(date, -int64(a.clock.skew)))
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(date)}
	_ = unix.UtimesNanoAt(dir.fd, ".", times, 0) // or else it keeps the time of the change itself
}
