package caps

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func init() { codec.Register(errand{}, parcel{}) }

// An errand answers with the kernel that serves it, or fails. It has a parcel for that.
type errand struct{ Fails bool }

type parcel struct{}

// served and delivered count errands and parcels.
var served, delivered int

func (e errand) Serve(t *node.Task) (any, error) {
	if served++; e.Fails {
		return nil, abi.EEXIST
	}
	return int(t.Node.ID), nil
}

func (errand) Cargo() node.Notice          { return parcel{} }
func (parcel) Deliver(*node.Node, node.ID) { delivered++ }

// escort sets a descriptor aside by way of an errand, if that is needed.
func (r *rig) escort(on, to node.ID, limit int, request errand) *nodetest.Call {
	e := r.tables[on].NewEscort(uint64(limit))
	if e == nil {
		return nil
	}
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
		by, err := DoEscorted[int](t, ask, e, to, request)
		if err == node.ErrWait {
			return nil, err
		}
		fd, refusal := e.SetAside(t)
		switch {
		case refusal != nil && err != refusal, refusal == nil && request.Fails && err != abi.EEXIST, refusal == nil && !request.Fails && by != int(to):
			r.t.Errorf("an errand to kernel %d has come to %d and %v, and its escort to %v", to, by, err, refusal)
		}
		return fd, refusal
	})
}

func TestAnEscortSavesAMessageAndAWait(t *testing.T) {
	r := newRig(t, 4)
	r.span()
	for round := range 12 {
		on := node.ID(1 + round%2)
		call := r.escort(on, 3, 1024, errand{})
		messages := r.finish(call).Messages
		messages += r.finish(r.fill(descriptor{on, 0}, NewRoot(r.Nodes[on], new(testFile), abi.O_RDWR, ""))).Messages
		if messages += r.finish(r.lookup(on, 0)).Messages; messages != 3 || call.Answer != 0 {
			t.Fatalf("round %d got descriptor %v, for %d messages", round, call.Answer, messages)
		}
		r.finish(r.close(on, r.tables[on], 0))
	}
	r.end()
}

func TestAnEscortWithNoDescriptorDeliversOnlyItsCargo(t *testing.T) {
	r := newRig(t, 3)
	r.span()
	served, delivered = 0, 0
	call := r.escort(1, 2, 0, errand{})
	if r.Settle(); call.Err != abi.EMFILE || served != 0 || delivered != 1 {
		t.Errorf("it ended with %v, was served %d times, and delivered %d parcels", call.Err, served, delivered)
	}
	r.end()
}

func TestAForkDoesNotWaitForAnEscort(t *testing.T) {
	r := newRig(t, 3)
	r.span()
	slow := nodetest.Link{From: 2, To: 1}
	r.Held[slow] = true
	call := r.escort(1, 2, 1024, errand{})
	r.Settle()
	r.finish(r.Start(0, func(t *node.Task, _ *node.Ask) (any, error) { return nil, r.tables[0].Pin(t) }))
	r.tables[0].Unpin()
	delete(r.Held, slow)
	r.finish(call)
	ticket := NewRoot(r.Nodes[1], new(testFile), abi.O_RDWR, "")
	r.finish(r.fill(descriptor{1, 0}, ticket))
	found := r.lookup(2, 0)
	if r.finish(found); found.Answer != ticket.Cap {
		t.Errorf("the descriptor names %v", found.Answer)
	}
	r.end()
}

// This is TestDelegatedDescriptorsAreLinearizable with escorts, which go to any kernel but their own.
func TestEscortedDescriptorsAreLinearizable(t *testing.T) {
	for seed := range seeds.Each(300) {
		r, random := newRig(t, 4), rand.New(rand.NewPCG(seed, 1))
		r.escorts = func(on node.ID, limit int) *nodetest.Call {
			return r.escort(on, (on+1+node.ID(random.IntN(3)))%4, limit, errand{Fails: random.IntN(4) == 0})
		}
		r.requireLinearizable(seed)
	}
}
