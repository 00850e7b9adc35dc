package caps

import (
	"testing"

	"rookery/internal/abi"
)

func TestAKernelThatIsToldOfARevokeNeverWaits(t *testing.T) {
	r := newRig(t, 2)
	root := r.open(0, new(testFile))
	lent := r.derive(1, root)
	part.Of(r.Nodes[1]).curiosity = curiousUses
	r.finish(r.apply(1, r.capOf(lent), new(Revoke)))
	r.finish(r.apply(0, r.capOf(root), new(Revoke)))
	r.Settle()
	use, closing := r.apply(1, r.capOf(lent), new(Revoke)), r.close(1, r.tables[1], lent.fd)
	if use.Err != abi.EKEYREVOKED || !closing.Done {
		t.Errorf("with no message, a use gives %v, and the close has returned: %t", use.Err, closing.Done)
	}
	r.finish(r.exit(r.tables[0]))
	r.finish(r.exit(r.tables[1]))
	r.requireEmpty()
}

func TestARevokerClosesItsOwnVictimsWithNoWait(t *testing.T) {
	r := newRig(t, 2)
	root := r.open(0, new(testFile))
	child := r.derive(1, root)
	r.finish(r.apply(1, r.capOf(root), new(Revoke)))
	if !r.close(1, r.tables[1], child.fd).Done {
		t.Error("the close waits")
	}
	r.finish(r.exit(r.tables[0]))
	r.finish(r.exit(r.tables[1]))
	r.requireEmpty()
}
