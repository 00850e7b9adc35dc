package folder

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A ledger records which changes have been made, so that a server which follows one that was lost makes each only once.
//
// It is two files. JOURNAL.term has the Term of the latest server and a receipt, and is locked while a change is made. JOURNAL.log
// has one record in JSON on each line. A ledger with no files serves a chip that ends with this process.
type ledger struct {
	journal, term uint64
	stem          string // of the files' paths
	termFile, log *os.File
	mount         uint64 // of those, or 0
	// size is that of the log, and compactSize what that was when it was last written anew.
	size, compactSize int
	// muchRoom is as in mayRecord.
	muchRoom uint64
	// failure is the first of a write. No change is made after that.
	failure error

	ledgerHead
	// intent is that of the last change which was begun, unless it has a Result.
	intent *intent
	// results are those of the changes that the chip may send again.
	results map[uint64]foldermsg.Result
	// left has the state in which the chip's last change left each file.
	left     map[foldermsg.Handle]foldermsg.State
	diverted map[foldermsg.Handle]diversion
	views    map[foldermsg.Handle]*view
}

type ledgerHead struct {
	Boot string
	Term uint64
	// Synced is the last change that is on the disk.
	Synced uint64
	// BlindThrough is the last change that may have been made although the ledger has no record of it.
	BlindThrough uint64
	// OnceMade is the last change that had a Result before a loss of power, which may have undone it.
	OnceMade uint64 `json:",omitempty"`
	// Narrow is zero unless its change has been begun, and has no Result.
	Narrow narrowMode `json:",omitzero"`
}

// An intent is what a server found just before it changed the host.
type intent struct {
	Number uint64
	Time   int64
	// Found is what was at File, and Known says that the chip knew all its bytes.
	Found   foldermsg.State
	Known   bool   `json:",omitempty"`
	Problem string `json:",omitempty"`
	Resend  bool   `json:",omitempty"`
	// Marked says that a Create gives its file the mark. Found is then that file, from before the mark is taken off.
	Marked bool `json:",omitempty"`
	// Witness is as in witness.go. Winner is who has made the change, if its effect is there.
	Witness testimony `json:",omitempty"`
	Winner  winner    `json:",omitempty"`
	// Appended is how much of an Append has been made, at least. It is exact unless the Winner is eitherWon.
	Appended int `json:",omitempty"`
	// Users are those of the file that was about to lose its last name.
	Users foldermsg.Users `json:",omitempty"`
	// Narrow are the directories that are widened for the call.
	Narrow []narrowMode `json:",omitempty"`
}

// A record is one line of the log. A zero State in Left says that the file has gone.
type record struct {
	Head     *ledgerHead                          `json:",omitempty"`
	Intent   *intent                              `json:",omitempty"`
	Results  []foldermsg.Result                   `json:",omitempty"`
	Left     map[foldermsg.Handle]foldermsg.State `json:",omitempty"`
	Diverted map[foldermsg.Handle]diversion       `json:",omitempty"`
	Views    map[foldermsg.Handle]*viewRecord     `json:",omitempty"`
	// Afresh is a file whose earlier diversion has ended.
	Afresh foldermsg.Handle `json:",omitempty"`
}

// errReplaced says that the chip has given the folder to another server.
var errReplaced = errors.New("another server has taken the folder over")

func newLedger(journal uint64) *ledger {
	return &ledger{journal: journal, muchRoom: 16 * mostViewBytes, results: map[uint64]foldermsg.Result{}, left: map[foldermsg.Handle]foldermsg.State{},
		diverted: map[foldermsg.Handle]diversion{}, views: map[foldermsg.Handle]*view{}}
}

// ledgersID names the directory of the server's ledgers. It is zero if there is none, or if that cannot be had, which beginServing reports.
func (s *server) ledgersID() foldermsg.FileID {
	if s.config.Ledgers == nil {
		return foldermsg.FileID{}
	}
	dir, _ := s.config.Ledgers()
	st, err := statAt(unix.AT_FDCWD, dir)
	if dir == "" || err != nil {
		return foldermsg.FileID{}
	}
	return st.id
}

// openLedger takes over the ledger of a journal in a folder, after which no earlier server makes any change.
func openLedger(ctx context.Context, dir string, m foldermsg.Serving) (l *ledger, err error) {
	l = newLedger(m.Journal)
	l.term, l.stem = m.Term, ledgerStem(dir, m.Journal)
	err = l.openTerm(ctx)
	if err == nil {
		err = l.takeOver(m)
		l.unlock()
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// openTerm returns with the lock held, unless it fails.
func (l *ledger) openTerm(ctx context.Context) (err error) {
	for {
		l.termFile, err = os.OpenFile(l.stem+".term", os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if err := l.lock(ctx); err != nil {
			return err
		}
		st, err := statAt(int(l.termFile.Fd()), "")
		if err != nil || st.links > 0 {
			return err
		}
		l.termFile.Close() // the last server has just removed it
	}
}

func ledgerStem(dir string, journal uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%016x", journal))
}

func (l *ledger) load() error {
	text, err := os.ReadFile(l.stem + ".log")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range bytes.Lines(text) {
		var r record
		if json.Unmarshal(line, &r) != nil { // a record that was cut short, so its change was not begun or is in doubt
			break
		}
		l.apply(r)
	}
	return nil
}

func (l *ledger) takeOver(m foldermsg.Serving) error {
	if _, err := l.termFile.WriteAt(binary.LittleEndian.AppendUint64(nil, m.Term), 0); err != nil {
		return err
	}
	if err := l.load(); err != nil {
		return err
	}
	if l.Boot != self().boot { // a record may have reached the disk without its change
		l.distrust()
	}
	// A server that had this ledger and is not in it was lost before it made any change.
	if l.Boot != self().boot || l.Term >= m.Term || m.Term-l.Term-1 > m.SameLedgers {
		l.BlindThrough = m.Sent
		clear(l.views)
	}
	// A chip that has been put back to a backup gives out the same numbers again.
	maps.DeleteFunc(l.results, func(number uint64, _ foldermsg.Result) bool { return number <= m.Synced || number > m.Sent })
	maps.DeleteFunc(l.views, func(_ foldermsg.Handle, v *view) bool { return v.last > m.Sent })
	if l.intent != nil && l.intent.Number > m.Sent {
		l.intent = nil
	}
	if l.Narrow.Number > m.Sent {
		l.Narrow = narrowMode{}
	}
	l.Boot, l.Term, l.Synced = self().boot, m.Term, min(l.Synced, m.Sent)
	if l.OnceMade > m.Sent { // those were another history's
		l.OnceMade = 0
	}
	if st, err := statAt(int(l.termFile.Fd()), ""); err == nil {
		l.mount = st.mount
	}
	if err := l.hearWitness(); err != nil {
		return err
	}
	if err := l.compact(); err != nil {
		return err
	}
	l.dismissWitness()
	return nil
}

// distrust forgets the changes that have not been synced.
func (l *ledger) distrust() {
	for number := range l.results {
		if number > l.Synced {
			l.OnceMade = max(l.OnceMade, number)
			delete(l.results, number)
		}
	}
	l.intent, l.Narrow = nil, narrowMode{}
}

func (l *ledger) apply(r record) {
	if r.Head != nil {
		l.ledgerHead = *r.Head
	}
	for _, result := range r.Results {
		l.results[result.Number] = result
		if l.begun(result.Number) != nil {
			l.intent = nil
		}
		if l.Narrow.Number == result.Number {
			l.Narrow = narrowMode{}
		}
	}
	if r.Intent != nil {
		l.intent = r.Intent
	}
	for handle, state := range r.Left {
		l.left[handle] = state
		if state == (foldermsg.State{}) {
			delete(l.left, handle)
		}
	}
	delete(l.diverted, r.Afresh)
	maps.Copy(l.diverted, r.Diverted)
	l.applyViews(r)
}

// compact writes the log anew, as one record.
func (l *ledger) compact() error {
	all := record{Head: &l.ledgerHead, Intent: l.intent, Left: l.left, Diverted: l.diverted, Views: map[foldermsg.Handle]*viewRecord{}}
	for handle, v := range l.views {
		all.Views[handle] = v.record(v.changes...)
	}
	for _, result := range l.results {
		all.Results = append(all.Results, result)
	}
	log, err := os.OpenFile(l.stem+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	size, err := writeRecord(log, all)
	if err == nil {
		err = os.Rename(log.Name(), l.stem+".log")
	}
	if err != nil {
		log.Close()
		return errors.Join(err, os.Remove(log.Name()))
	}
	l.log.Close()
	l.log, l.size, l.compactSize = log, size, size
	return nil
}

func writeRecord(w io.Writer, r record) (int, error) {
	line, err := json.Marshal(r)
	if err != nil {
		return 0, err
	}
	return w.Write(append(line, '\n'))
}

// add needs the lock.
func (l *ledger) add(r record) error {
	const slack = 8 << 20
	l.apply(r)
	if l.log == nil || l.failure != nil {
		return l.failure
	}
	size, err := writeRecord(l.log, r)
	l.size += size
	if err == nil && l.size > 2*l.compactSize+slack {
		err = l.compact()
	}
	if err != nil {
		return l.fail(err)
	}
	return nil
}

func (l *ledger) fail(err error) error {
	l.failure = LedgerError{err}
	return l.failure
}

func (l *ledger) begin(i intent) error { return l.add(record{Intent: &i}) }

// begun returns the intent of a change that has no Result, or nil.
func (l *ledger) begun(number uint64) *intent {
	if l.intent != nil && l.intent.Number == number {
		return l.intent
	}
	return nil
}

func (l *ledger) finish(c foldermsg.Change, result foldermsg.Result, views map[foldermsg.Handle]*viewRecord) error {
	r := record{Results: []foldermsg.Result{result}, Views: views}
	if result.Errno == 0 {
		r.Left = map[foldermsg.Handle]foldermsg.State{c.To.Handle: result.To}
		r.Left[c.File.Handle] = result.File
		delete(r.Left, 0)
	}
	if d, diverted := l.diverted[c.File.Handle]; diverted {
		r.Diverted = map[foldermsg.Handle]diversion{c.File.Handle: d}
	} else if c.Afresh {
		r.Afresh = c.File.Handle
	}
	return l.add(r)
}

// noteSynced is for changes that are on the disk. It forgets the Results up to heard, which the chip will not ask for again.
func (l *ledger) noteSynced(through, heard uint64) error {
	maps.DeleteFunc(l.results, func(number uint64, _ foldermsg.Result) bool { return number <= heard })
	head := l.ledgerHead
	head.Synced = through
	return l.add(record{Head: &head})
}

// noteUnsynced is for changes that the disk has failed to take. The next server makes them again.
func (l *ledger) noteUnsynced() error {
	head := l.ledgerHead
	head.Boot = "failed"
	return l.add(record{Head: &head})
}

// lock fails with errReplaced if a later server has opened the ledger. It waits for one that is making a change.
func (l *ledger) lock(ctx context.Context) error {
	if l.termFile == nil {
		return nil
	}
	for {
		err := unix.Flock(int(l.termFile.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			break
		} else if err != unix.EWOULDBLOCK && err != unix.EINTR {
			return fmt.Errorf("locking %s: %w", l.termFile.Name(), err)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(5 * time.Millisecond)
	}
	err := checkTerm(l.termFile, l.term)
	if err != nil {
		l.unlock()
	}
	return err
}

// checkTerm fails with errReplaced if a term file has a later one.
func checkTerm(f *os.File, term uint64) error {
	var latest [8]byte
	if _, err := f.ReadAt(latest[:], 0); err != nil && err != io.EOF {
		return err
	} else if binary.LittleEndian.Uint64(latest[:]) > term {
		return errReplaced
	}
	return nil
}

func (l *ledger) unlock() {
	if l.termFile != nil {
		_ = unix.Flock(int(l.termFile.Fd()), unix.LOCK_UN) // it cannot fail
	}
}

func (l *ledger) close() {
	l.termFile.Close()
	l.log.Close()
}

// remove is for a ledger of whose changes the chip will send none again. It leaves one that another server is taking over.
func (l *ledger) remove() {
	now, cancel := context.WithCancel(context.Background())
	cancel()
	if l.stem != "" && l.lock(now) == nil {
		os.Remove(l.stem + ".log")
		os.Remove(l.stem + ".term")
	}
}
