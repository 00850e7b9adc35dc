package instance

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestALoopYieldsOnlyWhileItIsRestless(t *testing.T) {
	var m manners
	at, has := now(), forLoops
	for _, step := range []struct {
		rate    int64
		lasting time.Duration
		want    priority
	}{
		{300, 3 * time.Second, forLoops},
		{1, 3 * time.Second, forLoops},
		{1000, 300 * time.Millisecond, forLoops},
		{1, 3 * time.Second, forLoops},
		{500, 3 * time.Second, forRestlessLoops},
		{300, 3 * time.Second, forRestlessLoops},
		{100, 3 * time.Second, forLoops},
	} {
		for end := at + int64(step.lasting); at < end; at += int64(time.Second) / step.rate {
			if next, changed := m.slept(at); changed {
				has = next
			}
		}
		if has != step.want {
			t.Fatalf("after %+v it has %+v", step, has)
		}
	}
}

func TestGuestsKeepTheirPriorityWhenTheLoopsChanges(t *testing.T) {
	policy := make(chan uint32)
	go func() {
		defer becomeGuestThread(false)()
		forLoops.setAll()
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			close(policy)
			return
		}
		policy <- attr.Policy
	}()
	if got, known := <-policy; !known {
		t.Skip("this host does not tell a thread's policy")
	} else if got == forLoops.policy {
		t.Error("a guest's thread has a loop's policy")
	}
}
