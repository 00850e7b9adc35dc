package test

import (
	"fmt"
	"testing"
	"time"
)

func TestACommandWhoseAnswerIsLostReportsWhatHappened(t *testing.T) {
	t.Parallel()
	const kernels, name, cut = 3, "the-volume", 6 * time.Second // an attachment whose socket has closed expires in half of that
	chip := upWith(t, rookery(t), "--kernels", fmt.Sprint(kernels))
	var taps []*tap
	for id := range kernels {
		taps = append(taps, newTap(t, fmt.Sprint(chip.State, "/sockets/", id)))
	}
	each := func(do func(*tap)) {
		for _, tp := range taps {
			tp.mu.Lock()
			do(tp)
			tp.mu.Unlock()
		}
	}
	for _, command := range []string{"create", "remove"} {
		each(func(tp *tap) { tp.left, tp.lastWord = 1<<30, name })
		s := begin(t, chip.Binary.Command(within(t, 1), "volume", command, "--state", chip.State, name))
		waitUntil(t, "the request", func() (sent bool) {
			each(func(tp *tap) { sent = sent || tp.broken })
			return sent
		})
		each(func(tp *tap) { tp.broken = true; tp.hangUp() })
		time.Sleep(cut)
		each(func(tp *tap) { tp.broken, tp.lastWord = false, "" })
		s.ends(0)
	}
	expect(t, "the volumes", run(t, chip.Binary.Command(within(t, 1), "volume", "list", "--json", "--state", chip.State)), "[]\n")
}
