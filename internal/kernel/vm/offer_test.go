package vm

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// Kernel 1 asks to write a page of which it promises to keep its copy. While the request waits for an offer to be
// withdrawn, that copy is recalled, and kernel 1 gets another, which it releases as the grant is on its way.
// If that grant came without the bytes, kernel 1 would ignore it, and never hand the page over to kernel 2.
func TestPromiseToKeepDoesNotOutlastARecall(t *testing.T) {
	r, m, other := newRig(t, 4), private(address(0, 0), 1), private(address(0, 1), smallRange+1)
	hold := func(from, to node.ID, held bool) {
		r.Held[nodetest.Link{From: from, To: to}] = held
		r.Settle()
	}
	r.finish(r.change(0, Fill, m))
	r.finish(r.change(0, Fill, other))
	r.finish(r.load(1, m.Start))
	r.finish(r.load(3, other.Start))
	r.askOffer(2, m.Start)
	r.Settle()

	hold(2, 0, true)
	hold(3, 0, true)
	calls := []*nodetest.Call{r.change(0, Discard, m), r.change(0, Protect, other), r.store(1, m.Start, 1)}
	r.Settle()
	hold(2, 0, false) // the first change ends, and the store waits behind the second
	r.guess(1, r.keyOf(m.Start), false)
	r.Settle()

	hold(0, 1, true)
	hold(3, 0, false) // the store's grant leaves
	hold(1, 0, true)
	calls = append(calls, r.change(1, Unmap, m), r.store(2, m.Start, 2))
	r.Settle()
	hold(0, 1, false)
	hold(1, 0, false)
	for i, call := range calls {
		if !call.Done {
			t.Errorf("call %d never returns", i)
		}
	}
}

// Kernel 1 has taken up an offer, of which the home knows nothing yet. That must not make up for a grant of
// another region that crosses its unmap of that one.
func TestOfferDoesNotHideACrossingGrant(t *testing.T) {
	r, offered, other := newRig(t, 2), private(address(0, 0), 1), private(address(0, 1), smallRange+1)
	r.finish(r.change(0, Fill, offered))
	r.finish(r.change(0, Fill, other))
	r.askOffer(1, offered.Start)
	r.Settle()
	r.finish(r.load(1, offered.Start))
	r.guess(1, r.keyOf(other.Start), true)
	r.finish(r.change(1, Unmap, other))
	if err := Audit(r.Nodes); err != nil {
		t.Error(err)
	}
}
