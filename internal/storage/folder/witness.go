package folder

import (
	"fmt"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// unlink and link leave no sign of who has called them. So each is made as a rename, to or from a private name beside the ledger:
// the witness. Whether that exists tells the next server whether the call was made. It is not in the folder, where the
// host's programs would find it, so it serves only on the ledger's own mount. spec/leases is the model.
//
// Invariant: while the ledger's intent has a Witness, only that change's rename makes or removes the name.

// A testimony is what the witness means if it is there.
type testimony uint8

const (
	noWitness testimony = iota
	meansMade
	meansUnmade
	// byReceipt says that a receipt tells instead: see receipt.go.
	byReceipt
)

func (l *ledger) witness() string { return l.stem + ".witness" }

// hearWitness decides the change that an earlier server has begun, if it can.
func (l *ledger) hearWitness() error {
	i := l.intent
	if i == nil || i.Witness == noWitness {
		return nil
	} else if i.Witness == byReceipt {
		return l.hearReceipt(i)
	}
	st, err := statAt(unix.AT_FDCWD, l.witness())
	if err != nil && err != unix.ENOENT {
		return err
	}
	i.Winner = hostWon
	if there := st.exists() && !st.isDir(); there == (i.Witness == meansMade) {
		i.Winner = jobWon
	}
	i.Witness = noWitness
	return nil
}

// dismissWitness may fail, and later changes then do without one.
func (l *ledger) dismissWitness() { _ = unix.Unlink(l.witness()) }

// canWitness leaves out overlayfs, where a rename may copy the whole file.
func (a *attempt) canWitness(p place) bool {
	on := a.systems.of(p.dir.status)
	return a.Stake == foldermsg.Contested && a.ledger.mount != 0 && a.ledger.mount == p.dir.mount && on.local && !on.layered && !p.found.isDir()
}

// wasWitnessed reports whether an earlier server is known to have made the change.
func (a *attempt) wasWitnessed() bool { return a.earlier != nil && a.earlier.Winner == jobWon }

func (a *attempt) recordWitness(means testimony, by winner) error {
	a.intent.Witness, a.intent.Winner = means, by
	return a.record()
}

// unlinkByWitness makes its own records. If it has not removed the name and gives no error, the plain call is to decide.
func (a *attempt) unlinkByWitness(p place) (removed bool, _ error) {
	if !a.canWitness(p) {
		return false, a.recordCall()
	} else if err := a.recordWitness(meansMade, eitherWon); err != nil {
		return false, err
	}
	if renameToFreeName(plainCall, p.dir.fd, p.name, unix.AT_FDCWD, a.ledger.witness()) != nil {
		return false, a.recordCall()
	}
	if was, err := a.restoreDirectory(p); err != nil {
		return false, err
	} else if was {
		return false, a.recordCall()
	}
	if err := a.recordWitness(noWitness, jobWon); err != nil {
		return true, err
	}
	a.ledger.dismissWitness()
	return true, nil
}

// restoreDirectory undoes that rename if it has taken a directory, which the host had put in the file's place since the look.
func (a *attempt) restoreDirectory(p place) (was bool, _ error) {
	if st, _ := statAt(unix.AT_FDCWD, a.ledger.witness()); !st.isDir() {
		return false, nil
	}
	name := p.name
	for n := 1; ; n++ {
		err := renameToFreeName(plainCall, unix.AT_FDCWD, a.ledger.witness(), p.dir.fd, name)
		if err == unix.EEXIST {
			name = withSuffix(p.name, numbered(KeptSuffix, n))
			continue
		} else if err != nil {
			a.ledger.failure = fmt.Errorf("the host's directory %s is now %s, and cannot be put back: %w", a.hostPath(p.path), a.ledger.witness(), err)
		} else if name != p.name {
			a.problem(conflictText, a.hostPath(p.path), printable(name))
		}
		return true, a.ledger.failure
	}
}

// linkByWitness is unlinkByWitness for a link.
func (a *attempt) linkByWitness(from, to place) (linked bool, _ error) {
	if !a.canWitness(to) || unix.Linkat(from.dir.fd, from.name, unix.AT_FDCWD, a.ledger.witness(), 0) != nil {
		return false, a.recordCall()
	}
	if err := a.recordWitness(meansUnmade, eitherWon); err != nil {
		return false, err
	}
	if renameToFreeName(plainCall, unix.AT_FDCWD, a.ledger.witness(), to.dir.fd, to.name) == nil {
		return true, nil
	}
	if err := a.recordCall(); err != nil {
		return false, err
	}
	a.ledger.dismissWitness()
	return false, nil
}
