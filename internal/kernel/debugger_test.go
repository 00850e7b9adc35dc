package kernel_test

import (
	"slices"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
)

// gdb lets the child of a vfork go, and then resumes the parent. The end of the vfork may be on its way to it by then.
func TestAResumeDoesNotUndoAHaltThatItCrosses(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 1, Factory: compile(t, "testdata/vforks.c").factory(1, 0)})
	defer chip.Close()
	client, err := chip.Attach(0, sim.AnyInstance)
	if err != nil {
		t.Fatal(err)
	}
	var last debug.Halted
	step := func(request any, want ...debug.Event) {
		t.Helper()
		var got []debug.Event
		client.OnMessage = func(payload []byte) {
			m, _ := codec.Decode(payload)
			if news, is := m.(debug.Halted); is {
				last, got = news, append(got, news.Event)
			}
		}
		tell(client, request)
		if err := chip.RunFor(time.Second); err != nil || !slices.Equal(got, want) {
			t.Fatalf("after %+v: the events are %v, and not %v; %v", request, got, want, err)
		}
	}
	step(message.Start{Args: []string{"/guest"}, Debug: true}, debug.Signalled)
	resume := debug.Request{Op: debug.Resume, PID: last.PID, Follows: true}
	step(resume, debug.Vforked)
	resume.Heard = last.Serial
	step(debug.Request{Op: debug.Detach, PID: last.Child}, debug.VforkDone)
	step(resume)
	resume.Heard = last.Serial
	step(resume, debug.Ended)
}
