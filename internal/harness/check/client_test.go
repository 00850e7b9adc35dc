package check

import (
	"context"
	"syscall"
	"testing"

	"rookery/internal/harness/check/wire"
)

// A run that is cut short kills the workers while the pusher may have a call under way.
func TestAReplyAfterTheEndIsNoEvidence(t *testing.T) {
	r := new(run)
	r.ctx, r.stop = context.WithCancelCause(t.Context())
	a := &agent{run: r, requests: make(chan []byte, 2), waiting: make(chan *exchange, 2)}
	early, late := a.send(Call{Op: Push}, wire.Request{}, nil), a.send(Call{Op: Push}, wire.Request{}, nil)
	a.receive(wire.Reply{Errno: uint64(syscall.ESRCH)})
	r.stop(errJudge)
	a.receive(wire.Reply{Errno: uint64(syscall.ESRCH)})
	if early.call.Err != syscall.ESRCH || late.call.answered() {
		t.Errorf("the history has %+v and %+v", early.call, late.call)
	}
}
