package folder

import (
	"context"
	"math"
	"os"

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
