package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// The locks of a stream that is a file are questions to the client, so each takes effect after all that was written before it.
// As with a lock in a folder, the host first gets the job's changes, and the answer waits for the host's.
//
// Invariant: no lock is granted while the job has no client. Those that it holds end with their client, and the job has then failed.

func init() { codec.Register((*releasingLocks)(nil), (*locking)(nil)) }

// A lockedFile is an inputFile or an outputFile.
type lockedFile interface {
	// hasClient reports whether anyone could answer a question, and isOver whether nobody ever will.
	hasClient() bool
	// awaitClient is for a file that has none. It reports false if the stream is no longer that file, and needs no lock of the host's.
	awaitClient() bool
	isOver() bool
	// askLock returns nil if the question must wait.
	askLock(n *node.Node, lock message.FileLock) *inspection
	wait(t *node.Task) error
}

// hostLocks is what the chip knows of the locks that the client holds on one file.
type hostLocks struct {
	job *job
	// owners may have an open file at the client, and releasing counts those that are yet to be closed there.
	owners    []message.LockOwner
	releasing int
	released  node.Queue
}

// locking is the state of a call that waits for the client.
type locking struct {
	output   outputWait
	order    orderWait
	question *inspection
	grace    grace
}

func (q *inspection) isAnswered() bool { return q != nil && q.answer != nil }

func (h *hostLocks) lock(t *node.Task, c *caps.Call, f lockedFile, l fs.OutsideLock) (abi.Flock, error) {
	if c.State == nil {
		c.State = new(locking)
	}
	call := c.State.(*locking)
	switch q := call.question; {
	case q.isAnswered() && q.answer.Errno != 0:
		return q.answer.Obstacle, q.answer.Errno
	case q.isAnswered(), !f.hasClient() && (l.Type == abi.F_UNLCK || !f.awaitClient()):
		return abi.Flock{}, nil
	case l.Waits && !f.hasClient() && t.Interrupted(): // as if another held the lock, so that `flock -w` times out
		return abi.Flock{}, abi.ERESTARTSYS
	case call.grace.isSpent(t):
		return abi.Flock{}, abi.ERESTARTNOINTR
	case h.releasing > 0: // an earlier close could undo it
		_ = h.released.Wait(t)
		return abi.Flock{}, f.wait(t)
	}
	if l.Type != abi.F_WRLCK && !l.Test {
		if err := call.output.step(t, h.job); err != nil {
			return abi.Flock{}, err
		}
	}
	if err := call.order.forHost(t, h.job); err != nil {
		return abi.Flock{}, err
	}
	lock := fileLockOf(l)
	if q := f.askLock(t.Node, lock); q != nil {
		if call.question = q; !l.Root && !slices.Contains(h.owners, lock.Owner) {
			h.owners = append(h.owners, lock.Owner)
		}
	}
	return abi.Flock{}, f.wait(t)
}

func fileLockOf(l fs.OutsideLock) message.FileLock {
	lock := message.FileLock{Whole: l.Whole, Test: l.Test, Type: l.Type, First: l.First, Last: l.Last}
	if !l.Root {
		lock.Owner = message.LockOwner{PID: l.PID, Home: int(l.File.Home), File: l.File.Serial}
	}
	return lock
}

// holdLocks reports whether the job has a lock on a stream that is a file.
func (s *streams) holdLocks(n *node.Node) bool {
	holds := func(out *output) bool { return out.file != nil && !out.orphaned && out.locks.Held(n) }
	return holds(s.stdout) || holds(s.stderr) || s.file != nil && !s.file.over && !s.stdin.other && s.stdin.locks.Held(n)
}

const lostLock = "the job had a lock on one of its standard streams when its client was lost, and went on as if it still had it: " +
	"other programs were no longer kept out, so do not trust what it made"

// release is for a close, and waits for no client. The locks of the host's own description last as long as that does.
func (h *hostLocks) release(n *node.Node, f lockedFile, process int32, through node.Name) {
	for _, owner := range []message.LockOwner{{PID: process}, {Home: int(through.Home), File: through.Serial}} {
		if i := slices.Index(h.owners, owner); i >= 0 {
			h.owners = slices.Delete(h.owners, i, i+1)
			h.close(n, f, owner)
		}
	}
}

func (h *hostLocks) close(n *node.Node, f lockedFile, owner message.LockOwner) {
	h.releasing++
	n.Spawn(&releasingLocks{file: f, locks: h, owner: owner})
}

// releasingLocks has the client close an owner's open file. One that is only out of touch is told when it is back.
type releasingLocks struct {
	file     lockedFile
	locks    *hostLocks
	owner    message.LockOwner
	output   outputWait
	order    orderWait
	question *inspection
}

func (r *releasingLocks) Serve(t *node.Task) (any, error) {
	if r.file.isOver() || r.question.isAnswered() {
		r.locks.releasing--
		r.locks.released.WakeAll()
		return nil, nil
	}
	if err := r.output.step(t, r.locks.job); err != nil {
		return nil, err
	}
	if err := r.order.forHost(t, r.locks.job); err != nil {
		return nil, err
	}
	if q := r.file.askLock(t.Node, message.FileLock{Owner: r.owner, Close: true}); q != nil {
		r.question = q
	}
	return nil, r.file.wait(t)
}

func (f *outputFile) isOver() bool { return f.out.ended || f.out.orphaned }

func (f *outputFile) awaitClient() bool {
	if !f.isOver() {
		f.job.wantClient()
	}
	return !f.isOver()
}

func (f *outputFile) askLock(n *node.Node, lock message.FileLock) *inspection {
	if !f.send(n, message.InspectOutput{Lock: &lock}) {
		return nil
	}
	return f.question
}

// LockOutside implements fs.LockedOutside.
func (f *outputFile) LockOutside(t *node.Task, c *caps.Call, l fs.OutsideLock) (abi.Flock, error) {
	return f.hostLocks.lock(t, c, f, l)
}

// Locks is for package fs.
func (f *outputFile) Locks() *fs.StreamLocks { return f.out.Locks() }

// Unlock implements caps.Locker.
func (f *outputFile) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	f.hostLocks.release(t.Node, f, process, through)
	return f.out.Unlock(t, c, process, through)
}

func (f *inputFile) hasClient() bool { return f.canMeasure() }
func (f *inputFile) isOver() bool    { return f.in.final }

func (f *inputFile) awaitClient() bool {
	waits := f.in.client == 0 && !f.in.final && !f.in.foreign
	if waits {
		f.job.wantClient()
	}
	return waits
}

func (f *inputFile) askLock(n *node.Node, lock message.FileLock) *inspection {
	f.in.tellOffset(n)
	return f.ask(n, message.InspectOutput{Lock: &lock})
}

func (f *inputFile) wait(t *node.Task) error {
	f.in.activity.Report(t, 0)
	return f.answers.Wait(t)
}

// LockOutside implements fs.LockedOutside.
func (f *inputFile) LockOutside(t *node.Task, c *caps.Call, l fs.OutsideLock) (abi.Flock, error) {
	return f.hostLocks.lock(t, c, f, l)
}

// Locks is for package fs.
func (f *inputFile) Locks() *fs.StreamLocks { return f.in.Locks() }

// Unlock implements caps.Locker.
func (f *inputFile) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	f.hostLocks.release(t.Node, f, process, through)
	return f.in.Unlock(t, c, process, through)
}
