package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/machine"
)

// Stage is how far a message has got.
type Stage string

// The stages. The first two are at the sender.
const (
	Made      Stage = "made"      // and it has not left
	Sent      Stage = "sent"      // the Host has flushed it
	Arrived   Stage = "arrived"   // and it is in no entry
	Proposed  Stage = "proposed"  // its entry is made, and is not on the leader's disk
	Stored    Stage = "stored"    // a backup has written the entry, and has not said so
	Committed Stage = "committed" // and the machine has not seen it
	Applied   Stage = "applied"   // and nothing that came of it has left
)

// Stages lists them in order.
var Stages = []Stage{Made, Sent, Arrived, Proposed, Stored, Committed, Applied}

// Step is one message at one stage. A retry or a replay passes the same step again.
type Step struct {
	Stage    Stage
	From, To machine.Peer
	Payload  []byte
}

// Breakpoint is called at every Step, by the Node or by an Engine, which goes on when it returns. So a test
// can end a process exactly there. It is nil in all other use.
type Breakpoint func(Step)

func (b Breakpoint) at(stage Stage, from, to machine.Peer, payload []byte) {
	if b != nil {
		b(Step{stage, from, to, payload})
	}
}

func (b Breakpoint) atInputs(stage Stage, kernel int, inputs []machine.Input) {
	if b != nil {
		for _, in := range inputs {
			b(Step{stage, in.From, machine.Peer(kernel), in.Payload})
		}
	}
}

func (b Breakpoint) atEntries(stage Stage, kernel int, entries []*pb.Entry) {
	for i := 0; b != nil && i < len(entries); i++ {
		if isWindow(entries[i]) {
			for _, in := range windowOf(entries[i]).inputs {
				if !in.isVerdict() {
					b(Step{stage, in.from, machine.Peer(kernel), in.payload})
				}
			}
		}
	}
}

func (b Breakpoint) atSent(host Host, kernel int, to machine.Peer, messages [][]byte) {
	for i := 0; b != nil && i < len(messages); i++ {
		host.Flush()
		b(Step{Sent, machine.Peer(kernel), to, messages[i]})
	}
}
