package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// RLIMIT_NPROC, RLIMIT_SIGPENDING and RLIMIT_MSGQUEUE bound what a user has on the whole chip. No process starts with one, so no count
// is kept: a call that one of them binds asks every kernel. Such calls take turns at the user's home, so that each is
// held to what the last has left.

func init() {
	codec.Register((*countUser)(nil), (*countMade)(nil), countThread{}, countProcess{}, UserUsage{}, endUserTurn{}, CountWanted{})
}

// UserUsage is what belongs to a real user id.
type UserUsage struct{ Threads, Signals, QueueBytes uint64 }

// QueueBytes is what a user is charged for the POSIX queues that are homed on a kernel. Their package sets it, in init.
var QueueBytes func(n *node.Node, uid uint32) uint64

// A UserCount is one call's.
type UserCount struct {
	begun bool
	uid   uint32
	ask   node.Ask
}

func userHome(n *node.Node, uid uint32) node.ID { return node.ID(uid % uint32(n.Kernels())) }

// Begin says whose usage is wanted. Take must follow.
func (c *UserCount) Begin(uid uint32) { *c = UserCount{begun: true, uid: uid} }

// Begun reports whether Begin has been called.
func (c *UserCount) Begun() bool { return c.begun }

// Take returns ErrWait, and then the count. The caller then has the turn, until End.
func (c *UserCount) Take(t *node.Task) (UserUsage, error) {
	return node.Do[UserUsage](t, &c.ask, userHome(t.Node, c.uid), &countUser{UID: c.uid})
}

// End gives the turn up, if the caller has it.
func (c *UserCount) End(n *node.Node) {
	if c.begun {
		n.Tell(userHome(n, c.uid), endUserTurn{c.uid})
		*c = UserCount{}
	}
}

type countUser struct {
	UID   uint32
	round node.Round
}

func (r *countUser) Serve(t *node.Task) (any, error) {
	if turns := Of(t.Node).userTurns; r.round.Len() == 0 {
		if waiting := turns[r.UID]; waiting != nil {
			return nil, waiting.Wait(t)
		}
		turns[r.UID] = new(node.Queue)
		for _, id := range t.Node.Everyone() {
			r.round.Ask(t, id, &countMade{UID: r.UID})
		}
	}
	return sumUsage(&r.round)
}

type endUserTurn struct{ UID uint32 }

func (e endUserTurn) Deliver(n *node.Node, _ node.ID) {
	Of(n).userTurns[e.UID].WakeAll()
	delete(Of(n).userTurns, e.UID)
}

func sumUsage(round *node.Round) (sum UserUsage, _ error) {
	if err := round.Wait(); err != nil {
		return sum, err
	}
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		part, _ := answer.(UserUsage)
		sum = UserUsage{sum.Threads + part.Threads, sum.Signals + part.Signals, sum.QueueBytes + part.QueueBytes}
	}
	return sum, nil
}

// countMade counts what has the ids that this kernel made, and so each once however it moves meanwhile.
type countMade countUser

func (r *countMade) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		for _, id := range slices.Sorted(maps.Keys(Of(t.Node).taken)) {
			r.round.Ask(t, t.Node.ID, countThread{id, r.UID})
			r.round.Ask(t, t.Node.ID, countProcess{id, r.UID})
		}
	}
	sum, err := sumUsage(&r.round)
	sum.QueueBytes = QueueBytes(t.Node, r.UID)
	return sum, err
}

type countThread struct {
	ID  PID
	UID uint32
}

// Serve leaves a first thread to its process, which counts until it is reaped.
func (r countThread) Serve(t *node.Task) (any, error) {
	thread, err := Of(t.Node).FindThread(t, r.ID)
	if err != nil || thread.Credentials.Real().UID != r.UID {
		return nil, err
	}
	usage := UserUsage{Signals: uint64(len(thread.signals.infos))}
	if thread.TID != thread.Process.PID {
		usage.Threads = 1
	}
	return usage, nil
}

type countProcess countThread

func (r countProcess) Serve(t *node.Task) (any, error) {
	if z := Of(t.Node).zombies[r.ID]; z != nil && z.Attributes.Credentials.Real().UID == r.UID {
		return UserUsage{Threads: 1}, nil
	}
	p, err := Of(t.Node).find(t, r.ID)
	if err != nil || p.attributes.Credentials.Real().UID != r.UID {
		return nil, err
	}
	return UserUsage{Threads: 1, Signals: uint64(len(p.signals.infos))}, nil
}

// CountWanted refuses a signal whose target has a limit. It is to be sent again, with a count of that user's in Sender.Queued.
type CountWanted struct{ UID uint32 }

func (CountWanted) Error() string { return "the signals that wait for the user must be counted" }

// mustQueue reports whether the sender of a signal is told when RLIMIT_SIGPENDING leaves no room for it.
func mustQueue(info abi.SigInfo) bool {
	return info.Signal >= abi.SIGRTMIN && info.Code < 0 && info.Code != abi.SI_TIMER && info.Code != abi.SI_MESGQ
}

// findRoom is for a signal that must be queued.
func (s *Sender) findRoom(target *cred.Credentials, limit uint64) error {
	switch {
	case limit == abi.RLIM_INFINITY:
	case s == nil || s.Queued == nil:
		return CountWanted{target.Real().UID}
	case *s.Queued >= limit:
		return abi.EAGAIN
	}
	return nil
}

// admitThread holds a clone to RLIMIT_NPROC. It may return ErrWait, and the caller must End the count.
func (c *Clone) admitThread(t *Thread) error {
	uid := t.Credentials.Real().UID
	if uid == 0 || t.Capable(abi.CAP_SYS_RESOURCE) || t.Capable(abi.CAP_SYS_ADMIN) {
		return nil
	}
	if !c.count.Begun() {
		a, err := t.Process.Attributes(t.Task)
		if err != nil || a.Limits[abi.RLIMIT_NPROC].Cur == abi.RLIM_INFINITY {
			return err
		}
		c.count.Begin(uid)
		c.mostThreads = a.Limits[abi.RLIMIT_NPROC].Cur
	}
	usage, err := c.count.Take(t.Task)
	if err == nil && usage.Threads >= c.mostThreads {
		return abi.EAGAIN
	}
	return err
}
