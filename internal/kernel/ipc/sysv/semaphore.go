package sysv

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*set)(nil), (*Operate)(nil), Values{}, []uint16(nil)) }

// semaphoreCost is what a semaphore takes of the kernel's memory.
const semaphoreCost = 8

// A set is an array of semaphores.
//
// Invariant: between steps, no call that waits could go on. Whoever changes a value makes the calls that this
// lets through, as on Linux, so one that waits for zero sees it however short a time it lasts.
type set struct {
	header
	semaphores []semaphore
	otime      int64
	waiting    []*Operate // in the order in which they came
	// undos has the adjustment of each semaphore, for each undo list that has used SEM_UNDO (undo.go).
	undos []undo
}

type semaphore struct {
	value uint16
	pid   int32 // of the last to use it
}

func newSet(n *node.Node, c *create) (object, error) {
	if !ipc.Hold(n, int(c.size)*semaphoreCost) {
		return nil, abi.ENOMEM
	}
	return &set{semaphores: make([]semaphore, c.size)}, nil
}

func (s *set) size() uint64 { return uint64(len(s.semaphores)) }

func (s *set) describe(_ *node.Node, into *Status) {
	into.Set = abi.SemidDS{Perm: s.perm, Otime: s.otime, Ctime: s.ctime, Nsems: s.size()}
}

func (s *set) remove(n *node.Node) {
	unlist(n, Set, s)
	ipc.Release(n, len(s.semaphores)*semaphoreCost)
	for len(s.undos) > 0 {
		s.takeUndo(n, s.undos[0].list)
	}
	for _, op := range s.waiting {
		op.finish(abi.EIDRM)
	}
}

// Operate is the request of semop. All of Ops take effect at once, or none does.
type Operate struct {
	ID  ID
	Ops []abi.Sembuf
	PID int32
	By  *cred.Credentials
	// List is the undo list of the caller.
	List node.Name
	// Deadline is a time, or machine.Never.
	Deadline int64

	task     *node.Task // while it is among those that wait
	blocker  abi.Sembuf // what it waits for
	finished bool
	outcome  error
}

// Undoes reports whether the process's end has work to do at the set's home: see Undo.
func (op *Operate) Undoes() bool {
	return slices.ContainsFunc(op.Ops, func(b abi.Sembuf) bool { return b.Flags&abi.SEM_UNDO != 0 })
}

func (op *Operate) alters() bool {
	return slices.ContainsFunc(op.Ops, func(b abi.Sembuf) bool { return b.Op != 0 })
}

// Serve implements node.Request.
func (op *Operate) Serve(t *node.Task) (any, error) {
	if op.finished {
		return nil, op.outcome
	}
	s, err := find[*set](t.Node, Set, op.ID)
	if err != nil {
		return nil, err
	}
	if op.task == nil {
		if err := op.begin(t.Node, s); err != node.ErrWait {
			return nil, err
		}
		op.task, s.waiting = t, append(s.waiting, op)
	}
	switch {
	case t.Node.Now() >= op.Deadline:
		err = abi.EAGAIN
	case t.Interrupted():
		err = abi.ERESTARTNOHAND
	default:
		t.Awaits(node.AwaitsEvent)
		return nil, t.WakeAt(op.Deadline)
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Operate) bool { return other == op })
	return nil, err
}

func (op *Operate) begin(n *node.Node, s *set) error {
	if slices.ContainsFunc(op.Ops, func(b abi.Sembuf) bool { return int(b.Num) >= len(s.semaphores) }) {
		return abi.EFBIG
	}
	if err := s.permit(op.By, readOrWrite(op.alters())); err != nil {
		return err
	}
	if op.Undoes() && !s.ensureUndo(n, op.List) {
		return abi.ENOMEM
	}
	err := s.attempt(n, op)
	if err == nil && op.alters() {
		s.release(n)
	}
	return err
}

func (op *Operate) finish(outcome error) {
	op.finished, op.outcome = true, outcome
	op.task.Wake()
}

// attempt makes all of a call's operations, or changes nothing and says why. ErrWait means that it must wait.
func (s *set) attempt(n *node.Node, op *Operate) error {
	n.Ticks += uint64(len(op.Ops))
	adjustments := s.adjustments(op.List)
	for i, b := range op.Ops {
		if err := s.refusal(b, adjustments); err != nil {
			for _, made := range op.Ops[:i] {
				s.add(made, -made.Op, adjustments)
			}
			op.blocker = b
			return err
		}
		s.add(b, b.Op, adjustments)
	}
	for _, b := range op.Ops {
		s.semaphores[b.Num].pid = op.PID
	}
	s.otime = seconds(n)
	return nil
}

func (s *set) refusal(b abi.Sembuf, adjustments []int16) error {
	value := int(s.semaphores[b.Num].value) + int(b.Op)
	blocked := value < 0 || b.Op == 0 && value != 0
	switch {
	case blocked && b.Flags&abi.IPC_NOWAIT != 0:
		return abi.EAGAIN
	case blocked:
		return node.ErrWait
	case value > abi.SEMVMX:
		return abi.ERANGE
	case b.Flags&abi.SEM_UNDO != 0:
		if adjustment := int(adjustments[b.Num]) - int(b.Op); adjustment != int(int16(adjustment)) {
			return abi.ERANGE
		}
	}
	return nil
}

func (s *set) add(b abi.Sembuf, amount int16, adjustments []int16) {
	if s.semaphores[b.Num].value += uint16(amount); b.Flags&abi.SEM_UNDO != 0 {
		adjustments[b.Num] -= amount
	}
}

// release restores the invariant after a change. Calls that only wait for zero go first, before another can end it.
func (s *set) release(n *node.Node) {
	goesOn := func(op *Operate) bool {
		err := s.attempt(n, op)
		if err != node.ErrWait {
			op.finish(err)
		}
		return op.finished
	}
	for {
		s.waiting = slices.DeleteFunc(s.waiting, func(op *Operate) bool { return !op.alters() && goesOn(op) })
		i := slices.IndexFunc(s.waiting, func(op *Operate) bool { return op.alters() && goesOn(op) })
		if i < 0 {
			return
		}
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
}

// Values is the request of the commands of semctl that concern the semaphores themselves. Its answer is
// a []uint16 for GETALL, and otherwise the call's result, an int.
type Values struct {
	ID      ID
	Command int
	Number  int
	// New has one value for SETVAL, and all for SETALL.
	New []uint16
	PID int32
	By  *cred.Credentials
}

// Serve implements node.Request.
func (v Values) Serve(t *node.Task) (any, error) {
	s, err := find[*set](t.Node, Set, v.ID)
	if err == nil {
		err = s.permit(v.By, readOrWrite(v.New != nil))
	}
	switch {
	case err != nil:
		return nil, err
	case v.Command == abi.GETALL:
		values := make([]uint16, len(s.semaphores))
		for i := range values {
			values[i] = s.semaphores[i].value
		}
		return values, nil
	case v.Command == abi.SETALL:
		return 0, s.assign(t.Node, 0, v.New, v.PID)
	case v.Number < 0 || v.Number >= len(s.semaphores):
		return nil, abi.EINVAL
	case v.Command == abi.SETVAL:
		return 0, s.assign(t.Node, v.Number, v.New, v.PID)
	case v.Command == abi.GETVAL:
		return int(s.semaphores[v.Number].value), nil
	case v.Command == abi.GETPID:
		return int(s.semaphores[v.Number].pid), nil
	}
	count := 0
	for _, op := range s.waiting {
		if int(op.blocker.Num) == v.Number && (op.blocker.Op == 0) == (v.Command == abi.GETZCNT) {
			count++
		}
	}
	return count, nil
}

// assign sets values from first on, after which no process has anything to undo in them.
func (s *set) assign(n *node.Node, first int, values []uint16, pid int32) error {
	if first+len(values) > len(s.semaphores) { // the identifier has come round to another set
		return abi.EIDRM
	}
	if slices.Max(values) > abi.SEMVMX {
		return abi.ERANGE
	}
	for i, value := range values {
		s.semaphores[first+i] = semaphore{value, pid}
	}
	for _, u := range s.undos {
		clear(u.adjustments[first:][:len(values)])
	}
	s.ctime = seconds(n)
	s.release(n)
	return nil
}
