package node

import "rookery/internal/codec"

// A step may leave work behind that is a part of its effect, as a write does that causes SIGIO. Its own answer cannot wait
// for that: it may be a grant, which a recall must not overtake. So the kernel's name goes back with the answers, in
// Task.Aftermath, and the thread that made the call does the waiting, when it holds nothing.

func init() { codec.Register(aftermath{}) }

// NoteAftermath says that the present step, if there is one, has left such work on this kernel.
func (n *Node) NoteAftermath() {
	if t := n.stepping; t != nil {
		t.Aftermath.Add(n.ID)
	}
}

// passOnAftermath goes just before the task's answer, on the same channel.
func (t *Task) passOnAftermath() {
	if len(t.Aftermath) > 0 && t.question != (Name{}) {
		t.Node.Tell(t.question.Home, aftermath{t.question.Serial, t.Aftermath})
	}
	t.Aftermath = nil
}

type aftermath struct {
	Question uint64
	Kernels  Set
}

func (a aftermath) Deliver(n *Node, _ ID) {
	if q := n.asked[a.Question]; q != nil {
		q.task.Aftermath.AddAll(a.Kernels)
	}
}
