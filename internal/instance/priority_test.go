package instance

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAHumbleThreadIsNicer(t *testing.T) {
	niceness := func(humble bool) int {
		got := make(chan int)
		go func() {
			becomeGuestThread(humble)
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
