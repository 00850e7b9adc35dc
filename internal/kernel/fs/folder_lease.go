package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A round trip to the host for each name is most of the time of tar x and rm -r. So in a directory that the server has leased, some
// changes are Assumed: the call returns at once, and the host follows. See journal/leases.md, and spec/leases.
//
// An open that may create a file decides nothing between two programs, so it is always assumed. O_EXCL and unlink do, and Linux has no
// way to keep the host's programs out. They are assumed only in a long run of their kind with no sign of a rival, and only as tar and rm make them:
// new names in directories that the job has made, and removals among which there are directories.
//
// Invariant: if the job and a program of the host's both win a name, the job ends with a Problem.

const (
	// leaseTime is how long the server's word holds that a directory takes changes.
	leaseTime = node.Second
	// mostAssumed bounds the changes that have no Result, so that the host is never far behind.
	mostAssumed = 512
)

// leastRun is how many changes of a kind are awaited first, and calmHost how long the host must have changed no name. Tests lower them.
var leastRun, calmHost = 32, int64(5 * node.Second)

// A hostLease is given by one server.
type hostLease struct {
	folder uint32
	term   uint64
	until  int64
}

// nameRuns counts the latest changes of names in a folder, since the last of another kind.
type nameRuns struct {
	made, removed, removedDirectories int
	// calmFrom is calmHost after the last sign of a rival.
	calmFrom int64
}

// noteRival follows a change of a name by the host, or one of the chip's that has failed.
func (r *nameRuns) noteRival(n *node.Node) { *r = nameRuns{calmFrom: n.Now() + calmHost} }

// restart follows what could start a rival: a new job, or input to one.
func (r *nameRuns) restart() { *r = nameRuns{calmFrom: r.calmFrom} }

func (r *nameRuns) count(op foldermsg.Op, isDir bool) {
	switch op {
	case foldermsg.Create:
		r.made, r.removed, r.removedDirectories = r.made+1, 0, 0
	case foldermsg.Remove:
		r.made, r.removed, r.removedDirectories = 0, r.removed+1, r.removedDirectories+count(isDir)
	case foldermsg.Rename, foldermsg.Exchange: // which is how a lock file's holder often ends
		r.restart()
	}
}

// isLeased reports whether a directory's names may be changed with no word from the host.
func (g *gateway) isLeased(n *node.Node, f *folder, dir node.Name) bool {
	lease := g.files.Look(dir).directory.lease
	return lease.folder == f.number && lease.term == f.journal.term && n.Now() < lease.until && isOwnToChange(n, dir)
}

// mayAssume reports whether the change need not be awaited.
func (c *nameChange) mayAssume(n *node.Node, g *gateway, f *folder) bool {
	j, runs, dir, subject := &f.journal, &f.runs, c.names[0].Dir, c.entries[0]
	if !g.isLeased(n, f, dir) || !f.reachable() || f.absence.catchingUp > 0 || j.last-j.answered >= mostAssumed {
		return false
	}
	calm := n.Now() >= runs.calmFrom
	switch {
	case c.op == foldermsg.Create:
		return c.opens || calm && runs.made >= leastRun && g.files.Look(dir).directory.madeBy == c.volume.Mount
	case c.op != foldermsg.Remove || !calm || runs.removed < leastRun || runs.removedDirectories == 0:
		return false
	case subject.isDir():
		return g.isLeased(n, f, subject.Inode)
	}
	return !g.files.Look(subject.Inode).isTheHosts() || isOwnToChange(n, subject.Inode)
}

// isOwnToChange reports whether the host lets the account write a file that is homed here, which is so of none that is protected.
func isOwnToChange(n *node.Node, name node.Name) bool {
	in := part.Of(n).inodes.Look(name)
	return in != nil && !in.Foreign && in.Denied&abi.W_OK == 0 && (in.directory == nil || in.Denied == 0)
}

// takeLease is for the first Result of a change.
func (g *gateway) takeLease(n *node.Node, f *folder, c *change, result *foldermsg.Result) {
	failed := result.Errno != 0 || result.Problem != ""
	if failed {
		f.runs.noteRival(n)
	}
	dir := g.files.Get(c.names[0].Dir)
	if dir == nil || !failed && !c.message.Awaited {
		return
	}
	dir.directory.lease = f.newLease(n, result.Leased)
	if made := g.files.Get(c.files[0]); c.message.Op == foldermsg.Create && made != nil && made.directory != nil {
		made.directory.lease = dir.directory.lease
	}
}

func (f *folder) newLease(n *node.Node, given bool) hostLease {
	if !given {
		return hostLease{}
	}
	return hostLease{f.number, f.journal.term, n.Now() + leaseTime}
}
