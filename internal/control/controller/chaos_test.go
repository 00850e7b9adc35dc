package controller

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// flaw says in what the chip is not at rest with all its hosts but some, or is empty.
func (w *world) flaw(gone ...int) string {
	var decrees *members.Membership
	var lives []life
	w.locked(func() {
		decrees = w.decrees
		for here, h := range w.hosts {
			if !slices.Contains(gone, here) {
				lives = append(lives, *h.life)
			}
		}
	})
	layout := decrees.Layout()
	if layout.Planning() || !layout.IsSettled() || len(layout.Members()) != len(lives) || slices.ContainsFunc(gone, layout.IsMember) {
		return fmt.Sprintf("the members are %v; a plan is under way: %t; the seats have settled: %t", layout.Members(), layout.Planning(), layout.IsSettled())
	}
	for _, l := range lives {
		own, _ := l.controller.Heard(l.here)
		switch _, vote, votes := l.controller.acceptor.State(); {
		case l.told.membership.Len() != decrees.Len():
			return fmt.Sprintf("the instances of host %d know %d decrees of %d", l.here, l.told.membership.Len(), decrees.Len())
		case len(l.told.advice.Shunned)+len(l.told.advice.Ailing) > 0:
			return fmt.Sprintf("the instances of host %d are advised %+v", l.here, l.told.advice)
		case !votes || vote.Pending():
			return fmt.Sprintf("host %d votes: %t; its vote is %+v", l.here, votes, vote)
		case !own.Marked || own.Uneasy && len(gone) == 0:
			return fmt.Sprintf("host %d is marked: %t, and uneasy: %t", l.here, own.Marked, own.Uneasy)
		}
	}
	return ""
}

func (w *world) awaitRest(within time.Duration, gone ...int) {
	w.t.Helper()
	for deadline := time.Now().Add(within); w.flaw(gone...) != ""; time.Sleep(HeartbeatEvery) {
		if time.Now().After(deadline) {
			w.t.Fatalf("after %v, %s", within, w.flaw(gone...))
		}
	}
	w.tell("the chip is at rest")
}

// strike does a fault, or undoes one. Only the last host's disk goes bad, since the chip bears one such at a time.
func (w *world) strike(old *hostDisk) {
	here := w.draw(len(w.hosts))
	h := w.hosts[here]
	switch kind := w.draw(8); {
	case h.life == nil:
		w.tell("%d starts", here)
		w.start(here, false)
	case kind < 2:
		w.tell("%d is killed", here)
		w.kill(here)
	case kind == 2:
		w.tell("%d restarts", here)
		w.kill(here)
		w.start(here, false)
	case kind == 3:
		here = len(w.hosts) - 1
		w.tell("%d restarts with an old disk, or without its vote", here)
		w.kill(here)
		w.locked(func() {
			if d := &w.hosts[here].disk; w.rng.IntN(2) == 0 {
				*d, *old = *old, *d
			} else {
				d.vote = nil
			}
		})
		w.start(here, false)
	case kind < 6:
		w.tell("%d is cut off: %t", here, !h.isCut)
		w.locked(func() { h.isCut, h.troubledAt = !h.isCut, time.Now() })
	case kind == 6:
		w.tell("the disk of %d is slow: %t", here, !h.isSlow)
		w.locked(func() { h.isSlow = !h.isSlow })
	default:
		loss, delay := []float64{0, 0.01, 0.05}[w.draw(3)], time.Millisecond<<w.draw(10)
		w.tell("the network loses %v, and takes up to %v", loss, delay)
		w.locked(func() { w.loss, w.delay = loss, delay })
	}
}

func (w *world) heal() {
	w.tell("all is mended")
	w.locked(func() {
		w.loss, w.delay = 0, time.Millisecond
		for _, h := range w.hosts {
			if h.isCut {
				h.troubledAt = time.Now()
			}
			h.isCut, h.isSlow = false, false
		}
	})
	for here, h := range w.hosts {
		if h.life == nil {
			w.start(here, false)
		}
	}
}

// eachWorld has each seed give a chip of 3 to 10 hosts.
func eachWorld(t *testing.T, count int, test func(*world)) {
	for seed := range seeds.Each(count) {
		inBubble(t, seed, func(t *testing.T) {
			hosts, failures := 3+int(seed%8), 1
			if hosts >= replica.HostsForTwo {
				failures += int(seed / 8 % 2)
			}
			test(newWorld(t, seed, hosts, failures))
		})
	}
}

func inBubble(t *testing.T, seed uint64, test func(*testing.T)) {
	t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}

func (w *world) suffer(faults int) {
	old := w.hosts[len(w.hosts)-1].disk
	for range faults {
		w.strike(&old)
		time.Sleep(time.Millisecond << w.draw(15))
	}
	w.heal()
	w.awaitRest(15 * time.Minute) // a host that has ailed again and again rests for ten
}

func TestHostsAgreeThroughFaultsAndAllComeBack(t *testing.T) {
	eachWorld(t, 16, func(w *world) { w.suffer(30) })
}

func TestThirtyTwoHostsAgreeThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes long")
	}
	for seed := range seeds.Each(1) {
		inBubble(t, seed, func(t *testing.T) { newWorld(t, seed, 32, 2).suffer(12) })
	}
}

// The host that presides is lost each time, and another restarts meanwhile.
func TestLostHostsAreRemovedDownToThree(t *testing.T) {
	eachWorld(t, 16, func(w *world) {
		var gone []int
		for here := 0; len(w.hosts)-here > replica.LeastHosts; here++ {
			w.awaitRest(testPatience+30*time.Second, gone...)
			w.tell("%d is lost", here)
			w.kill(here)
			gone = append(gone, here)
			time.Sleep(time.Duration(w.draw(int(testPatience + 2*time.Second))))
			other := len(w.hosts) - 1 - w.draw(replica.LeastHosts)
			w.tell("%d restarts", other)
			w.kill(other)
			w.start(other, false)
		}
		w.awaitRest(testPatience+30*time.Second, gone...)
	})
}
