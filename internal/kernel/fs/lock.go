package fs

import (
	"cmp"
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// Advisory locks are kept at one kernel for each file, and are never granted.

func init() {
	codec.Register((*Flock)(nil), (*RecordLock)(nil), (*setLock)(nil), unlockAll{}, abi.Flock{})
}

// maxLocks bounds the ranges that are locked in one file.
const maxLocks = 1 << 12

// A file may have ordinaryLocks for nothing. It pays so many bytes for each further one, until it has none.
const ordinaryLocks, lockCost = 16, 128

// A lockOwner is a process or an open file.
type lockOwner struct {
	PID  int32
	File node.Name
}

type lock struct {
	Owner lockOwner
	// Via is the capability through which it was set. It goes when that is closed or revoked.
	Via         node.Name
	Revocable   bool  // Via is
	Type        int16 // abi.F_RDLCK and so on
	Whole       bool  // it is flock's, and has nothing to do with record locks
	First, Last int64
	Taker       int32 // the process that called flock
	// Folder is the number of the live folder through which it was set, if any, and Mount that of its volume.
	Folder, Mount uint32
	// Job is that of the process which set it: see lock_output.go.
	Job node.Name
}

func (l lock) overlaps(other lock) bool {
	return l.Whole == other.Whole && l.First <= other.Last && other.First <= l.Last
}

func (l lock) conflicts(other lock) bool {
	return l.Type != abi.F_UNLCK && l.Owner != other.Owner && l.overlaps(other) &&
		(l.Type == abi.F_WRLCK || other.Type == abi.F_WRLCK)
}

// joins reports whether two neighbouring locks of one owner can become one. They cannot if a revoke may end
// just one of them.
func (l lock) joins(other lock) bool {
	return l.Type == other.Type && l.Folder == other.Folder && (l.Via == other.Via || !l.Revocable && !other.Revocable)
}

type lockTable struct {
	// locks are in Linux's order, which decides the one that a test names. Owners stand as they came, and each
	// one's locks are together, by position.
	locks []lock
	// lines are as in lock_lines.go, and linedUp has their calls by owner. Any other waits among waiters.
	lines   []*lockLine
	linedUp map[lockOwner]*node.Queue
	waiters node.Queue
	bill    caps.Bill
	outside fileNumber
}

// set gives a range its type, for one owner. It splits and joins that owner's other ranges.
func (lt *lockTable) set(l lock) {
	mine := func(old lock) bool { return old.Owner == l.Owner && old.Whole == l.Whole }
	touches := func(old lock) bool {
		return old.overlaps(l) || old.joins(l) && old.First-1 <= l.Last && l.First-1 <= old.Last
	}
	from := slices.IndexFunc(lt.locks, mine)
	if from < 0 {
		from = len(lt.locks)
	}
	for from < len(lt.locks) && mine(lt.locks[from]) && lt.locks[from].Last < l.First && !touches(lt.locks[from]) {
		from++
	}
	// The table is changed in place: a copy for each call made garbage faster than a busy host collects it.
	to, pieces, after := from, make([]lock, 0, 3), lock{Type: abi.F_UNLCK}
	for ; to < len(lt.locks) && mine(lt.locks[to]) && touches(lt.locks[to]); to++ {
		old := lt.locks[to]
		if old.joins(l) {
			l.First, l.Last = min(l.First, old.First), max(l.Last, old.Last)
		}
		if before := old; old.First < l.First {
			before.Last = l.First - 1
			pieces = append(pieces, before)
		}
		if old.Last > l.Last {
			after = old
			after.First = l.Last + 1
		}
	}
	for _, piece := range [...]lock{l, after} {
		if piece.Type != abi.F_UNLCK {
			pieces = append(pieces, piece)
		}
	}
	lt.locks = slices.Replace(lt.locks, from, to, pieces...)
}

// countAfter is the most locks that there can be once l is set. An unlock adds one only if it splits one, so any other is never refused.
func (lt *lockTable) countAfter(l lock) int {
	splits := func(old lock) bool {
		return old.Owner == l.Owner && old.overlaps(l) && old.First < l.First && l.Last < old.Last
	}
	if l.Type != abi.F_UNLCK {
		return len(lt.locks) + 2
	} else if slices.ContainsFunc(lt.locks, splits) {
		return len(lt.locks) + 1
	}
	return len(lt.locks)
}

// noteChange is given what advance is.
func (lt *lockTable) noteChange(n *node.Node, taker lockOwner, changed ...lock) {
	lt.waiters.WakeAll()
	lt.advance(n, taker, changed...)
}

func (s *state) keepLocks(n *node.Node, file Ref, lt *lockTable) {
	if s.locks[file] = lt; len(lt.locks) > 0 {
		return
	}
	if lt.bill.Refund(n); len(lt.lines) == 0 {
		delete(s.locks, file)
	}
}

func lockHome(n *node.Node, file Ref) node.ID {
	if file.Volume.Kind == Live {
		return file.Volume.Anchor
	} else if file.Volume.writable() {
		return file.Inode.Home
	}
	return node.ID(file.Inode.Serial % uint64(n.Kernels()))
}

// setLock sets a lock, or only tests for one. A test's answer is an abi.Flock.
type setLock struct {
	File       Ref
	Lock       lock
	Test, Wait bool

	wait *lockWait // once a process has had to wait
	line *lockLine // while it stands in one
	// mayHaveTurn says that others may be left asleep on its account.
	mayHaveTurn bool

	host    *hostLockWait
	outside fileNumber
}

func (r *setLock) Serve(t *node.Task) (any, error) {
	step := r.step
	if r.File.Volume.Kind == Live {
		step = r.stepLive
	}
	r.leaveLine(t.Node)
	answer, err := step(t)
	if askingHost := r.host != nil && r.host.locking.line != nil; err != node.ErrWait || !askingHost {
		r.passTurn(t.Node)
	}
	if err != node.ErrWait && r.wait != nil {
		r.wait.end(t.Node)
	}
	return answer, err
}

func (r *setLock) step(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	lt := s.locks[r.File.key()]
	if lt == nil {
		lt = new(lockTable)
	}
	t.Node.Ticks += uint64(len(lt.locks))
	i := slices.IndexFunc(lt.locks, r.Lock.conflicts)
	if err := r.watch(t, lt, i); err != nil {
		return nil, err
	}
	switch {
	case r.Test && i < 0:
		return abi.Flock{Type: abi.F_UNLCK}, nil
	case r.Test:
		return lt.locks[i].describe(), nil
	case i >= 0:
		return nil, r.refuse(t, lt, lt.locks[i])
	case len(lt.locks) >= maxLocks && (r.Lock.Type != abi.F_UNLCK || len(lt.locks) >= 2*maxLocks):
		return nil, abi.ENOLCK
	case !lt.bill.Cover(t.Node, (lt.countAfter(r.Lock)-ordinaryLocks)*lockCost):
		return nil, abi.ENOLCK
	}
	lt.set(r.Lock)
	lt.outside = cmp.Or(r.outside, lt.outside)
	taker := r.Lock.Owner
	if r.Lock.Type == abi.F_UNLCK {
		taker = lockOwner{}
	}
	lt.noteChange(t.Node, taker, r.Lock)
	s.keepLocks(t.Node, r.File.key(), lt)
	return nil, nil
}

// watch keeps a process's wait up to date with the lock in its way, which is lt.locks[i] unless i is negative.
// It returns EDEADLK, or ErrWait while the call cannot end.
func (r *setLock) watch(t *node.Task, lt *lockTable, i int) error {
	if r.wait == nil {
		if i < 0 || !r.Wait || r.Lock.Owner.PID == 0 {
			return nil
		}
		r.wait = &lockWait{pid: r.Lock.Owner.PID}
	}
	var blocker int32
	if i >= 0 {
		blocker = lt.locks[i].Owner.PID
	}
	r.wait.block(blocker)
	err := r.wait.step(t)
	if err == node.ErrWait {
		t.Awaits(node.AwaitsEvent)
		_ = lt.waiters.Wait(t)
	}
	return err
}

func (r *setLock) refuse(t *node.Task, lt *lockTable, blocker lock) error {
	// As on Linux, flock gives up the old lock first, so two that convert theirs do not deadlock.
	if i := slices.IndexFunc(lt.locks, func(l lock) bool { return l.Whole && l.Owner == r.Lock.Owner }); i >= 0 && r.Lock.Whole {
		lt.locks = slices.Delete(lt.locks, i, i+1)
		lt.noteChange(t.Node, lockOwner{}, r.Lock)
	}
	if !r.Wait {
		return abi.EAGAIN
	}
	return r.stand(t, lt, blocker)
}

func (l lock) describe() abi.Flock {
	f := abi.Flock{Type: l.Type, Start: l.First, PID: l.Owner.PID}
	if l.Last != math.MaxInt64 {
		f.Len = l.Last - l.First + 1
	}
	if f.PID == 0 {
		f.PID = -1
	}
	return f
}

type unlockAll struct {
	File  Ref
	Owner lockOwner
}

func (r unlockAll) ends(l lock) bool { return l.Owner == r.Owner || l.Via == r.Owner.File }

func (r unlockAll) Serve(t *node.Task) (any, error) {
	dropLocks(t.Node, r.File.key(), r.ends)
	return nil, nil
}

func dropLocks(n *node.Node, key Ref, ends func(lock) bool) {
	s := part.Of(n)
	if lt := s.locks[key]; lt != nil {
		var ended []lock
		lt.locks = slices.DeleteFunc(lt.locks, func(l lock) bool {
			if len(lt.lines) > 0 && ends(l) {
				ended = append(ended, l)
			}
			return ends(l)
		})
		lt.noteChange(n, lockOwner{}, ended...)
		s.keepLocks(n, key, lt)
	}
}

// Unlock implements caps.Locker.
func (h *handle) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	return unlock(t, c, h.opened.Ref, lockOwner{process, through})
}

func unlock(t *node.Task, c *caps.Call, file Ref, owner lockOwner) error {
	if file.Volume.Kind == Live {
		return c.Ask.Do(t, lockHome(t.Node, file), &unlockLive{unlockAll: unlockAll{file, owner}})
	}
	return c.Ask.Do(t, lockHome(t.Node, file), unlockAll{file, owner})
}

// newLock starts a lock of the whole file, for a process or else for the open file.
func newLock(n *node.Node, d *caps.Description, pid int32, kind int16) lock {
	l := lock{Owner: lockOwner{PID: pid}, Via: d.LockName(n), Revocable: d.Cap.Derived, Type: kind, Last: math.MaxInt64}
	if pid == 0 {
		l.Owner.File = l.Via
	}
	return l
}

// StreamLocks are the locks of a pipe, a socket, a slave or the like, which all its opens share. They are kept at its home.
// A File that has them returns them from a method Locks, and is a caps.Locker by their Unlock.
type StreamLocks struct {
	name node.Name // zero until one is asked for
	// writeHint is kept with them, since the same opens share it.
	writeHint uint8
}

// Used reports whether a lock has ever been asked for.
func (s *StreamLocks) Used() bool { return s.name != node.Name{} }

// Held reports whether anybody has a lock.
func (s *StreamLocks) Held(n *node.Node) bool {
	lt := part.Of(n).locks[s.file()]
	return s.Used() && lt != nil && len(lt.locks) > 0
}

func (s *StreamLocks) file() Ref { return Ref{Volume{Kind: Anonymous}, s.name} }

// Unlock is as in caps.Locker.
func (s *StreamLocks) Unlock(t *node.Task, process int32, through node.Name) error {
	_, err := unlockAll{s.file(), lockOwner{process, through}}.Serve(t)
	return err
}

// AnonymousInode is to be embedded in an eventfd, an epoll and the like. On Linux all of those have one inode, and so share their locks.
type AnonymousInode struct{}

func (AnonymousInode) locked() Ref { return Ref{Volume{Kind: Anonymous}, node.Name{Serial: topBit}} }

// Unlock implements caps.Locker.
func (a AnonymousInode) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	return unlock(t, c, a.locked(), lockOwner{process, through})
}

// PtmxInode is the same for the masters of terminals.
type PtmxInode struct{}

func (PtmxInode) locked() Ref { return Ref{Volume{Kind: Anonymous}, node.Name{Serial: topBit + 1}} }

// Unlock implements caps.Locker.
func (p PtmxInode) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	return unlock(t, c, p.locked(), lockOwner{process, through})
}

// lockable returns what the locks of an open file are filed under. pid is their owner, or 0 if the open file is.
func lockable(n *node.Node, d *caps.Description, pid int32) (Ref, error) {
	if h := handleOf(d); h != nil && !isLockedOutside(d, pid) {
		return h.opened.Ref, nil
	} else if inode, ok := d.File().(interface{ locked() Ref }); ok {
		return inode.locked(), nil
	}
	stream, ok := d.File().(interface{ Locks() *StreamLocks })
	if !ok {
		return Ref{}, abi.EINVAL
	}
	s := stream.Locks()
	if s.name == (node.Name{}) {
		s.name = n.NewName()
	}
	return s.file(), nil
}

// Flock is the Operation of flock.
type Flock struct {
	Type int16 // abi.F_RDLCK and so on
	Wait bool
	PID  int32     // the caller
	Job  node.Name // the caller's

	ask     node.Ask
	outside *outsideLocking
}

// Apply implements caps.Operation.
func (f *Flock) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, err := lockable(t.Node, d, 0)
	if err != nil {
		return nil, err
	}
	if f.Type != abi.F_UNLCK && d.Cap.Rights&(caps.MayRead|caps.MayWrite) == 0 {
		return nil, abi.EBADF
	}
	l := newLock(t.Node, d, 0, f.Type)
	l.Whole, l.Taker, l.Job = true, f.PID, f.Job
	request := &setLock{File: file, Lock: l, Wait: f.Wait, outside: streamNumber(d)}
	if isLockedOutside(d, 0) {
		f.outside = cmp.Or(f.outside, &outsideLocking{request: *request})
		return f.outside.step(t, d)
	}
	return askOwned(t, d, &f.ask, request, func(o *ownedLocks) { o.whole = f.Type != abi.F_UNLCK })
}

// RecordLock is the Operation of fcntl's locks. A test's answer is an abi.Flock.
type RecordLock struct {
	Lock abi.Flock
	// PID is the owner. If it is zero, the open file is.
	PID        int32
	Job        node.Name // the caller's
	Test, Wait bool

	size, ask node.Ask
	call      caps.Call
	outside   *outsideLocking
}

// Apply implements caps.Operation.
func (r *RecordLock) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, err := lockable(t.Node, d, r.PID)
	if err != nil {
		return nil, err
	}
	request := &setLock{File: file, Test: r.Test, Wait: r.Wait, outside: streamNumber(d)}
	if !r.ask.Begun() && r.outside == nil {
		if request.Lock, err = r.resolve(t, d); err != nil {
			return nil, err
		}
	}
	if isLockedOutside(d, r.PID) {
		r.outside = cmp.Or(r.outside, &outsideLocking{request: *request})
		return r.outside.step(t, d)
	} else if r.PID != 0 {
		return node.Do[any](t, &r.ask, lockHome(t.Node, file), request)
	}
	all := r.Lock.Whence == abi.SEEK_SET && r.Lock.Start == 0 && r.Lock.Len == 0
	return askOwned(t, d, &r.ask, request, func(o *ownedLocks) { o.ranges = r.Lock.Type != abi.F_UNLCK || o.ranges && !all })
}

func (r *RecordLock) resolve(t *node.Task, d *caps.Description) (lock, error) {
	f, from, h := r.Lock, int64(0), handleOf(d)
	sized, isSized := d.File().(caps.Sized)
	switch {
	case f.Type < 0 || f.Type > abi.F_UNLCK || r.Test && f.Type == abi.F_UNLCK || f.Whence < 0 || f.Whence > abi.SEEK_END:
		return lock{}, abi.EINVAL
	case f.Whence == abi.SEEK_CUR:
		from = d.Offset
	case f.Whence == abi.SEEK_END && h != nil:
		stat, err := part.Of(t.Node).statOf(t, &r.size, h.opened.Node)
		if err != nil {
			return lock{}, err
		}
		from = stat.Size
	case f.Whence == abi.SEEK_END && isSized:
		size, err := sized.Size(t, &r.call)
		if err != nil {
			return lock{}, err
		}
		from = size
	}
	if f.Start > math.MaxInt64-from {
		return lock{}, abi.EOVERFLOW
	}
	l := newLock(t.Node, d, r.PID, f.Type)
	l.Job = r.Job
	switch l.First = from + f.Start; {
	case l.First < 0 || f.Len < 0 && l.First+f.Len < 0:
		return lock{}, abi.EINVAL
	case f.Len < 0:
		l.First, l.Last = l.First+f.Len, l.First-1
	case f.Len-1 > math.MaxInt64-l.First:
		return lock{}, abi.EOVERFLOW
	case f.Len > 0:
		l.Last = l.First + f.Len - 1
	}
	if !r.Test && f.Type != abi.F_UNLCK {
		need := [...]caps.Rights{caps.MayRead, caps.MayWrite}[f.Type]
		if !d.Cap.Rights.Has(need) || need == caps.MayRead && d.Flags&abi.O_ACCMODE == abi.O_WRONLY {
			return lock{}, abi.EBADF
		}
	}
	return l, nil
}
