package replica

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/machine"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/wire"
)

// inFull is the cut that lets a window run to its end.
const inFull = math.MaxUint64

// Window is an entry of a kernel's log: stop the previous window, apply these inputs, and run.
//
// Cut and Length count from the tick at which Apply left the machine, and are targets for Run: the
// machine stops at the first stopping place at or after them, or when it is idle.
type Window struct {
	// Term and Index are those of the entry. They are not encoded.
	Term, Index uint64

	// weight is how much memory the machine held. It is encoded first, so that it can be read alone (memory.go).
	weight   uint64
	previous wire.Position
	// Cut is how long the previous window ran, if that is less than its Length.
	Cut uint64
	// successor marks a leader's first window. It knows nothing of the previous one, which runs in full.
	successor bool
	// saves marks every window at which a checkpoint is taken (losses.go).
	saves bool
	// standIn marks a window proposed away from the kernel's own instance.
	standIn bool
	// reason is why the stand-in took over, if successor is set too.
	reason string
	// ticks and hash are the machine's just after it applied the previous window, unless successor is set.
	ticks, hash uint64

	Now, Set int64
	Seed     uint64
	Length   uint64
	inputs   []input
	stamps   []commit.Stamp
	// stable is the index of the last entry that its leader knew to be (R5).
	stable uint64
}

type inputKind uint8

const (
	inputMessage inputKind = iota
	inputAttach
	inputDetach
	inputDisk
	inputLoss
	inputFind
	inputSilence
)

type input struct {
	kind inputKind
	from machine.Peer
	// number is a message's place on its channel, or the token of a client that asks to attach, or a machine.Disk,
	// or the window in which the file that payload names was missed or found, or how long a client has been silent.
	number  uint64
	payload []byte
}

func (w *Window) Code(c *wire.Coder) {
	c.Uint(&w.weight)
	w.previous.Code(c)
	c.Uint(&w.Cut)
	c.Bools(&w.successor, &w.saves)
	if c.Bool(&w.standIn); w.successor && w.standIn {
		c.String(&w.reason)
	}
	c.Uint(&w.ticks)
	c.Uint(&w.hash)
	wire.Number(c, &w.Now)
	wire.Number(c, &w.Set)
	c.Uint(&w.Seed)
	c.Uint(&w.Length)
	wire.Refill(c, &w.inputs, func(in *input) {
		wire.Number(c, &in.kind)
		wire.Number(c, &in.from)
		c.Uint(&in.number)
		c.Bytes(&in.payload)
	})
	wire.Refill(c, &w.stamps, func(s *commit.Stamp) { s.Code(c) })
	c.Uint(&w.stable)
}

// isWindow tells windows from Raft's own empty and membership entries.
func isWindow(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) > 0 }

func windowOf(e *pb.Entry) *Window { return new(Window).read(e) }

// read makes w the window of an entry.
func (w *Window) read(e *pb.Entry) *Window {
	*w = Window{Term: e.GetTerm(), Index: e.GetIndex(), inputs: w.inputs, stamps: w.stamps}
	if !wire.Decode(e.Data, w) {
		panic("replica: a window that passed its checksum cannot be decoded")
	}
	return w
}
