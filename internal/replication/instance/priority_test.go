package instance

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAHumbleThreadIsNicer(t *testing.T) {
	niceness := func(humble bool) int {
		got := make(chan int)
		go func() {
			defer becomeGuestThread(humble)()
			inverse, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
			got <- 20 - inverse
		}()
		return <-got
	}
	usual := niceness(false)
	if humble, after := niceness(true), niceness(false); humble != min(usual+humbleNice, 19) || after != usual {
		t.Errorf("threads have niceness %d, then %d if humble, and then %d", usual, humble, after)
	}
}

func TestAGuestsThreadHasNotTheLoopsPolicy(t *testing.T) {
	policy := make(chan uint32)
	go func() {
		defer close(policy)
		defer becomeGuestThread(false)()
		if attr, err := unix.SchedGetAttr(0, 0); err == nil {
			policy <- attr.Policy
		}
	}()
	if got, known := <-policy; !known {
		t.Skip("this host does not tell a thread's policy")
	} else if got == forLoops.policy {
		t.Error("a guest's thread has a loop's policy")
	}
}
