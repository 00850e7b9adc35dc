package kernel_test

import (
	"testing"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// A move goes to an allowed kernel that answers, and otherwise waits, taking signals where it is.
func TestAMoveOutwaitsASilentKernel(t *testing.T) {
	t.Parallel()
	s := stageJob(t, compile(t, "testdata/pinners.c"), 1<<30, message.Start{Args: []string{"/guest"}})
	for tenths := range 320 {
		s.Held[nodetest.Link{From: 0, To: 2}], s.Held[nodetest.Link{From: 0, To: 3}] = tenths < 300, tenths < 300
		s.pass(100 * node.Millisecond)
		s.Settle()
	}
	if s.exited == nil || *s.exited != (message.Exited{}) {
		t.Fatalf("the guest ended with %+v", s.exited)
	}
}
