package folder

import (
	"context"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// A lockedFile has the locks that the chip's jobs hold on one file, all together. The chip keeps those apart.
type lockedFile struct {
	// Each kind of lock has its own open file, since only record locks need one that is open for writing.
	flocked, ranged *os.File
	flock           int16
	ranges          []foldermsg.Range
	name            event // where it was found
	writable        bool  // ranged is open for writing
	rivalry
	// inherited says that it is from an earlier term, and the chip has not named it since. The last change of its locks may be missing above.
	inherited bool
	taken     int              // of the budget
	since     uint64           // as in foldermsg.KeptFile
	top       foldermsg.FileID // of the server that took it
}

func (l *lockedFile) close() {
	l.flocked.Close()
	l.ranged.Close()
	giveBack(l.taken)
}

func (l *lockedFile) openFiles() []*os.File {
	return slices.DeleteFunc([]*os.File{l.flocked, l.ranged}, func(open *os.File) bool { return open == nil })
}

// lock answers a Lock.
func (s *server) lock(ctx context.Context, m foldermsg.Lock) error {
	m.Ranges = hostRanges(m)
	l := s.locks[m.File.Handle]
	if l == nil {
		l = &lockedFile{flock: abi.F_UNLCK, since: s.ledger.term, top: s.top.id}
	}
	answer, gains := foldermsg.Locked{Question: m.Question}, !m.Test && (l.inherited || l.gains(m))
	var name event
	var err error
	if replaced := s.withLedger(ctx, func() { name, err = s.changeLocks(l, m, &answer) }); replaced != nil {
		return replaced
	}
	answer.Errno = errnoOf(err)
	if gains && err == nil {
		s.noteUse(name)
		if d := s.dirs[l.name.dir]; d != nil && l.name.name != "." {
			if err := s.report(ctx, []look{{d, scope{names: []string{l.name.name}, rereadUpTo: anySize}}}); err != nil {
				return err
			}
		}
		if err := s.reportAfterLock(ctx, m.File); err != nil {
			return err
		}
	}
	return s.send(ctx, answer)
}

// changeLocks needs the ledger's lock. It returns what openForLocks has.
func (s *server) changeLocks(l *lockedFile, m foldermsg.Lock, answer *foldermsg.Locked) (event, error) {
	old := lockedFile{ranged: l.ranged}
	name, err := s.openForLocks(l, m)
	if old.ranged != nil && old.ranged != l.ranged { // its read locks would be in the way
		s.saveLocks()
		_ = old.setRanges(nil) // or else the close does it
		old.close()
	}
	if err == nil && m.Test {
		answer.Obstacle, err = l.test(m.Ranges)
	} else if err == nil {
		err = l.set(m.Flock, m.Ranges)
		l.inherited = l.inherited && err != nil
	}
	if err == unix.EAGAIN && m.Stuck {
		answer.Awaited = s.awaitedBehind(l, m.Ranges)
	}
	s.locks[m.File.Handle] = l
	if l.flock == abi.F_UNLCK && len(l.ranges) == 0 {
		l.close()
		delete(s.locks, m.File.Handle)
	}
	s.keepLocks()
	s.noteRanged()
	return name, err
}

// reportAfterLock reports what the lock's last holder has changed.
func (s *server) reportAfterLock(ctx context.Context, t foldermsg.Target) error {
	p, err := s.locate(t.Path)
	if err == nil {
		// Stores through a mapping cause no event. A small directory is read whole, for a database's other files.
		const small = 64
		e := s.nameOf(p)
		if d := s.dirs[e.dir]; d != nil && len(d.told) <= small || e.name == "." {
			e.name = ""
		}
		s.watcher.suspect(e)
		p.close()
	}
	if err := s.reportEvents(ctx); err != nil {
		return err
	}
	return s.reportUnwatched(ctx, s.unsureFiles()...)
}

// openForLocks opens what a Lock needs and l lacks. It returns the file's name if it had to look for that.
func (s *server) openForLocks(l *lockedFile, m foldermsg.Lock) (event, error) {
	needsFlocked, needsRanged := l.flocked == nil && !m.Test && m.Flock != abi.F_UNLCK, l.ranged == nil && len(m.Ranges) > 0
	writes := !m.Test && slices.ContainsFunc(m.Ranges, func(r foldermsg.Range) bool { return r.Type == abi.F_WRLCK })
	needsRanged = needsRanged || writes && !l.writable
	if !needsFlocked && !needsRanged {
		return event{}, nil
	}
	if more := lockCost*countOf(l.flocked != nil || needsFlocked, l.ranged != nil || needsRanged) - l.taken; more > 0 {
		if !forLocks.forJobs(len(s.locks)).take(more) {
			return event{}, unix.ENOLCK
		}
		l.taken += more
	}
	f, name, err := s.find(m.File)
	if err != nil {
		return name, err
	}
	defer f.close()
	f.writer = s.handles.writerOf(m.File.Handle, f)
	if needsFlocked && s.systems.of(f.status).local {
		l.flocked, err = reopenAny(f, unix.O_RDONLY, unix.O_WRONLY)
	} else if needsFlocked { // NFS makes a record lock of it
		l.flocked, err = reopenAny(f, unix.O_RDWR, unix.O_RDONLY, unix.O_WRONLY)
	}
	l.name = name
	if needsRanged && err == nil {
		l.shared = f.isRegular() && s.mayBeShared(m.File.Handle, f)
		err = l.openRanged(f, writes)
		s.noteOwnCopyUp(f)
	}
	return name, err
}

func countOf(truths ...bool) int {
	return len(slices.DeleteFunc(truths, func(is bool) bool { return !is }))
}

// openRanged opens the file for writing only once a lock needs that, since the host cannot run it meanwhile. Read locks are taken
// on the new descriptor too, and the old one is the caller's.
func (l *lockedFile) openRanged(f file, writable bool) error {
	ways := []int{unix.O_RDONLY}
	if writable {
		ways = []int{unix.O_RDWR}
	}
	if f.uid != self().uid { // such a descriptor can take no read lock, and the owner can do without it
		ways = append(ways, unix.O_WRONLY)
	}
	open, err := reopenAny(f, ways...)
	if err == nil {
		err = (&lockedFile{ranged: open}).setRanges(l.ranges)
	}
	if err != nil {
		open.Close()
		return err
	}
	l.ranged, l.writable = open, writable
	return nil
}

// reopenAny opens a file in the first of some ways that it allows.
func reopenAny(f file, ways ...int) (open *os.File, err error) {
	if f.isDir() {
		return reopenAsOwner(f, unix.O_RDONLY)
	}
	for _, flags := range ways {
		open, err = f.reopen(flags)
		if err != unix.EACCES && err != unix.EPERM && err != unix.EROFS && err != unix.EISDIR && err != unix.ETXTBSY {
			break
		}
	}
	if err == unix.EACCES { // the job has it open, so its mode has changed since
		return reopenAsOwner(f, ways[0])
	}
	return open, err
}

// gains reports whether a Lock asks for anything that is not held.
func (l *lockedFile) gains(m foldermsg.Lock) bool {
	return m.Flock != abi.F_UNLCK && m.Flock != l.flock && l.flock != abi.F_WRLCK ||
		slices.ContainsFunc(m.Ranges, func(r foldermsg.Range) bool { return !l.covers(r) })
}

// covers reports whether all of a range is held, at least as strongly.
func (l *lockedFile) covers(r foldermsg.Range) bool {
	for _, held := range l.ranges {
		if held.First > r.First || held.Last < r.First || held.Type == abi.F_RDLCK && r.Type == abi.F_WRLCK {
			continue
		}
		if held.Last >= r.Last {
			return true
		}
		r.First = held.Last + 1
	}
	return false
}

// set leaves the locks as they were if it fails.
func (l *lockedFile) set(flock int16, ranges []foldermsg.Range) error {
	var err error
	for _, r := range ranges { // what can be refused comes before anything is given up
		if err == nil && !l.covers(r) {
			err = l.setRange(r)
		}
	}
	if err == nil && (flock != l.flock || l.inherited && l.flocked != nil) {
		err = l.setFlock(flock)
		if err != nil {
			_ = l.setFlock(l.flock) // Linux gives up a shared lock before it tries for the exclusive one
		}
	}
	if err != nil {
		_ = l.setRanges(l.ranges) // which only gives up what has just been taken
		return err
	}
	l.flock, l.ranges = flock, ranges
	return l.setRanges(ranges)
}

func (l *lockedFile) setFlock(kind int16) error {
	how := unix.LOCK_UN
	switch kind {
	case abi.F_RDLCK:
		how = unix.LOCK_SH
	case abi.F_WRLCK:
		how = unix.LOCK_EX
	}
	return retry(func() error { return unix.Flock(int(l.flocked.Fd()), how|unix.LOCK_NB) })
}

// setRanges locks some ranges, and unlocks all between them.
func (l *lockedFile) setRanges(ranges []foldermsg.Range) error {
	if l.ranged == nil {
		return nil
	}
	next := int64(0)
	for _, r := range ranges {
		if r.First > next {
			if err := l.setRange(foldermsg.Range{Type: abi.F_UNLCK, First: next, Last: r.First - 1}); err != nil {
				return err
			}
		}
		err := l.setRange(r)
		if err != nil || r.Last == math.MaxInt64 {
			return err
		}
		next = r.Last + 1
	}
	return l.setRange(foldermsg.Range{Type: abi.F_UNLCK, First: next, Last: math.MaxInt64})
}

func hostRange(r foldermsg.Range) *unix.Flock_t {
	lock := &unix.Flock_t{Type: r.Type, Start: r.First}
	if r.Last != math.MaxInt64 {
		lock.Len = r.Last - r.First + 1
	}
	return lock
}

func (l *lockedFile) setRange(r foldermsg.Range) error {
	err := retry(func() error { return unix.FcntlFlock(l.ranged.Fd(), unix.F_OFD_SETLK, hostRange(r)) })
	if err == unix.EACCES {
		return unix.EAGAIN
	}
	return err
}

// test fails with EAGAIN if a program on the host holds a lock that is in the way of the one range, and returns that lock.
func (l *lockedFile) test(ranges []foldermsg.Range) (foldermsg.Range, error) {
	if len(ranges) != 1 {
		return foldermsg.Range{}, unix.EINVAL
	}
	lock := hostRange(ranges[0])
	err := retry(func() error { return unix.FcntlFlock(l.ranged.Fd(), unix.F_OFD_GETLK, lock) })
	if err != nil || lock.Type == unix.F_UNLCK {
		return foldermsg.Range{Type: abi.F_UNLCK}, err
	}
	obstacle := foldermsg.Range{Type: lock.Type, First: lock.Start, Last: math.MaxInt64}
	if lock.Len != 0 {
		obstacle.Last = lock.Start + lock.Len - 1
	}
	return obstacle, unix.EAGAIN
}
