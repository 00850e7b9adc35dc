package folder

import (
	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// While no server is expected, a job is told that it has won a name. The next server must find out whether the host has won it too,
// although an earlier one may have died between its system call and its record of that. spec/leases is the model.

// mark is given to a file by the very call that makes it, and stays until the ledger has the file's id.
const mark = unix.S_ISVTX

// A winner is who has made a change whose effect is there.
type winner uint8

const (
	eitherWon winner = iota
	hostWon
	jobWon
)

// canMark reports whether a Create's file would keep the mark, and could lose it and nothing else.
func (a *attempt) canMark(dir file) bool {
	// Linux takes the set-group-id bit that a directory inherits at a chmod by one who is not in its group.
	losesGroup := a.Mode&unix.S_IFMT == unix.S_IFDIR && dir.mode&unix.S_ISGID != 0 && !self().isInGroup(dir.gid)
	return a.Stake == foldermsg.Contested && a.ledger.log != nil && a.systems.of(dir.status).keepsModes &&
		a.Mode&unix.S_IFMT != unix.S_IFLNK && a.Mode&mark == 0 && !losesGroup
}

// unmark records a new file as the job's, and then takes its mark off.
func (a *attempt) unmark(f *file) error {
	a.intent.Marked, a.intent.Found = true, a.stateOf(f.status)
	if err := a.record(); err != nil {
		return err
	}
	f.mode &^= mark
	return f.chmod(f.perm())
}

// unmarkReplayed is for a Create that has outlasted a loss of power, as the removal of its mark may not have.
func (a *attempt) unmarkReplayed() error {
	made := a.replay.files[a.File.Handle]
	if a.Op != foldermsg.Create || a.Mode&mark != 0 || made.path == "" || !made.untouched {
		return nil
	}
	f, _, _ := a.findByPath(made.path) // or else it has gone since
	defer f.close()
	if f.mode&mark == 0 || a.chipID(f.status) != made.id {
		return nil
	}
	return a.unmark(&f)
}

func (a *attempt) winnerOf(found status) winner {
	switch {
	case a.unmade || !a.inDoubt():
		return hostWon
	case a.earlier != nil && a.earlier.Winner != eitherWon:
		return a.earlier.Winner
	case a.earlier == nil || !a.earlier.Marked:
		return eitherWon
	case found.mode&mark != 0 || a.earlier.Found.ID == a.chipID(found):
		return jobWon
	}
	return hostWon
}

// mayBeMade reports whether an earlier server may have made any part of a change of names, which can then no longer fail.
func (a *attempt) mayBeMade() bool {
	if a.earlier == nil || a.blind {
		return a.blind
	}
	p, err := a.locate(a.File.Path)
	defer p.close()
	taken, _ := statAt(unix.AT_FDCWD, a.ledger.witness()) // see restoreDirectory
	return err != nil || a.earlier.Problem != "" || taken.isDir() || a.winnerOf(p.found) != hostWon
}

// checkWon tells the user if the effect of a change is there already, and not by the job's doing, although the job was told that it had won.
func (a *attempt) checkWon(p place, there bool) {
	if !there || a.Awaited || a.Stake < foldermsg.Contested {
		return
	}
	what := "moved"
	switch a.Op {
	case foldermsg.Create, foldermsg.Link:
		what = "made"
	case foldermsg.Remove:
		what = "removed"
	}
	switch by := a.winnerOf(p.found); {
	case by == hostWon:
		a.reportBothWon(p, what)
	case by == eitherWon:
		a.reportUndecided(p.path, what)
	}
}

// reportUndecided gives only a note after a loss of power, which on Linux too lets a name be won twice.
func (a *attempt) reportUndecided(path, what string) {
	report := a.problem
	if a.blind {
		report = a.note
	}
	report("%s was %s just as the folder's server was lost: if a program on the host has done the same, it and the job were each told that they had come first", a.hostPath(path), what)
}

func (a *attempt) reportBothWon(p place, what string) {
	a.problem("%s was %s both by the job and on the host while the folder was out of reach, and each was told that it had come first", a.hostPath(p.path), what)
}
