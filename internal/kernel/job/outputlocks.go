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

// The locks of an outputFile are questions to the client, so each takes effect after all that was written before it.
// With no client nothing reaches the file, and only the job's own processes exclude each other.

func init() { codec.Register((*releasingLocks)(nil)) }

// LockOutside implements fs.LockedOutside.
func (f *outputFile) LockOutside(t *node.Task, c *caps.Call, l fs.OutsideLock) (abi.Flock, error) {
	call := inspectingOf(f, c)
	switch {
	case call.own != nil && call.own.answer != nil && call.own.answer.Errno != 0:
		return call.own.answer.Obstacle, call.own.answer.Errno
	case call.own != nil && call.own.answer != nil, !f.hasClient():
		return abi.Flock{}, nil
	case call.grace.isSpent(t):
		return abi.Flock{}, abi.ERESTARTNOINTR
	}
	lock := message.OutputLock{Whole: l.Whole, Test: l.Test, Type: l.Type, First: l.First, Last: l.Last}
	if !l.Root {
		lock.Owner = message.LockOwner{PID: l.PID, Home: int(l.File.Home), File: l.File.Serial}
	}
	if f.releasing == 0 && f.send(t.Node, message.InspectOutput{Lock: &lock}) { // or an earlier close could undo it
		call.own = f.question
		if !l.Root && !slices.Contains(f.lockOwners, lock.Owner) {
			f.lockOwners = append(f.lockOwners, lock.Owner)
		}
	}
	return abi.Flock{}, f.wait(t)
}

// Locks is for package fs.
func (f *outputFile) Locks() *fs.StreamLocks { return f.out.Locks() }

// Unlock implements caps.Locker. It waits for no client. The locks of the host's own description last as long as that does.
func (f *outputFile) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	for _, owner := range []message.LockOwner{{PID: process}, {Home: int(through.Home), File: through.Serial}} {
		if i := slices.Index(f.lockOwners, owner); i >= 0 {
			f.lockOwners = slices.Delete(f.lockOwners, i, i+1)
			f.releasing++
			t.Node.Spawn(&releasingLocks{file: f, owner: owner})
		}
	}
	return f.out.Unlock(t, c, process, through)
}

// releasingLocks has the client close an owner's open file. One that is only out of touch is told when it is back.
type releasingLocks struct {
	file     *outputFile
	owner    message.LockOwner
	question *inspection
}

func (r *releasingLocks) Serve(t *node.Task) (any, error) {
	f := r.file
	if f.out.ended || f.out.orphaned || r.question != nil && r.question.answer != nil {
		f.releasing--
		f.answers.WakeAll()
		return nil, nil
	}
	if f.send(t.Node, message.InspectOutput{Lock: &message.OutputLock{Owner: r.owner, Close: true}}) {
		r.question = f.question
	}
	return nil, f.wait(t)
}
