package folder

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"strconv"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// Changes that are carried to another chip get a ledger of their own, since the first chip may live on. But its servers may have
// made some that they had yet to sync, and only their ledger knows which.

// A Forebear is the journal whose changes an heir has.
type Forebear struct {
	Journal uint64
	// LastTerm is that of the last server which may have made any of them. It is 0 if that is not known.
	LastTerm uint64
	MadeIn   foldermsg.FileID
}

// An archive can be restored any number of times, and no chip knows what another has made of it. So the host has a note for each
// journal, of how far any heir may have got. That proves no change to be there still. It only puts them in doubt.

// ReachSuffix ends the name of such a note.
const ReachSuffix = ".reach"

// HeirsReach returns the last of a journal's changes that any heir may have made on this host, or 0.
func (c Config) HeirsReach(journal uint64) (uint64, error) {
	path, err := c.reachPath(journal)
	if path == "" {
		return 0, err
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(text), 10, 64)
}

// RaiseHeirsReach comes before an heir is sent any change up to a number.
func (c Config) RaiseHeirsReach(journal, through uint64) error {
	path, err := c.reachPath(journal)
	if path == "" {
		return err
	} else if reach, err := c.HeirsReach(journal); err != nil || reach >= through {
		return err
	}
	return hostfile.Write(path, strconv.AppendUint(nil, through, 10))
}

// reachPath is empty for changes that are from no journal.
func (c Config) reachPath(journal uint64) (string, error) {
	if journal == 0 || c.Ledgers == nil {
		return "", nil
	}
	dir, err := c.Ledgers()
	if err != nil {
		return "", err
	}
	return ledgerStem(dir, journal) + ReachSuffix, nil
}

// InheritLedger begins the ledger of an heir, if there is none yet, as a copy of its forebear's. That is of
// use only in the directory in which they were made, and only if no later ones have been made there.
func (c Config) InheritLedger(heir foldermsg.Serving, from Forebear, top *os.File) error {
	st, err := statAt(int(top.Fd()), "")
	if err != nil || st.id != from.MadeIn || c.Ledgers == nil || heir.Synced == heir.Sent {
		return err
	}
	dir, err := c.Ledgers()
	if err != nil || !hostfile.IsGone(ledgerStem(dir, heir.Journal)+".log") {
		return err
	}
	l := newLedger(heir.Journal)
	l.stem = ledgerStem(dir, from.Journal)
	defer l.close()
	atRest := l.holdStill()
	defer l.unlock()
	if err := l.load(); err != nil || l.Boot == "" || l.Synced > heir.Sent {
		return err
	}
	for number := range l.results {
		if number > heir.Sent {
			return nil
		}
	}
	// Archives of 0.2.0 have no term. A later server with other ledgers then shows by what it has synced.
	isLast := l.Term >= from.LastTerm && (from.LastTerm != 0 || l.Synced >= heir.Synced)
	if atRest && isLast && l.recallsAfter(heir.Synced) {
		// The ledger has all that was begun, so the heir takes it over as the next server would have.
		if err := l.hearWitness(); err != nil {
			return err
		}
		l.Term, l.BlindThrough = heir.Term-1, min(l.BlindThrough, heir.Sent)
	} else {
		// With that Term, a change that has no Result counts as one that may have been made: a later server may have had other ledgers.
		l.Term, l.intent = heir.Term, nil
	}
	clear(l.views) // an archive does not say whether the chip has taken other bytes since
	l.stem = ledgerStem(dir, heir.Journal)
	return l.compact()
}

// holdStill takes the lock of another's ledger, whatever its Term, unless a server is making a change.
func (l *ledger) holdStill() bool {
	now, cancel := context.WithCancel(context.Background())
	cancel()
	l.term = math.MaxUint64
	l.termFile, _ = os.OpenFile(l.stem+".term", os.O_RDWR, 0)
	return l.termFile != nil && l.lock(now) == nil
}

// recallsAfter reports whether the ledger still has the Results of the synced changes that follow a number.
func (l *ledger) recallsAfter(number uint64) bool {
	for number++; number <= l.Synced; number++ {
		if _, has := l.results[number]; !has {
			return false
		}
	}
	return true
}
