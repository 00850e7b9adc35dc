package sim_test

import (
	"strings"
	"testing"
	"time"

	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// counting is a machine that counts the ticks and the inputs of the windows from before some time.
type counting struct {
	machine.Machine
	work   *uint64
	before *int64
	now    int64
}

func (c *counting) count(work uint64) {
	if c.now < *c.before {
		*c.work += work
	}
}

func (c *counting) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	c.now = now
	c.count(uint64(len(inputs)))
	c.Machine.Apply(now, set, seed, inputs)
}

func (c *counting) Run(target uint64) {
	before := c.Ticks()
	c.Machine.Run(target)
	c.count(c.Ticks() - before)
}

func TestKernelsAtRestLeaveNothingToReplay(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 12, func(t *testing.T, seed uint64) {
		var work uint64
		var stoppedAt int64
		kernels := 3 + 5*int(seed%2)
		s, l := beginOnHosts(t, sim.Options{Kernels: kernels, Seed: seed, Unsynced: seed%3 == 1, Gated: seed%3 == 2,
			Shadows: toy.Factory(kernels, false),
			Factory: func(id int, send machine.Send) machine.Machine {
				return &counting{Machine: toy.Factory(kernels, false)(id, send), work: &work, before: &stoppedAt}
			}})
		defer s.Close()
		s.must(s.RunFor(time.Second))
		rests, isCalledOff := seed > 0, seed > 8
		s.must(s.RunUntil(s.Rest(rests)))
		s.must(s.RunFor(time.Duration(seed%4) * time.Second))
		if isCalledOff {
			s.Rest(false)
		} else {
			s.each(s.Stop)
			stoppedAt = s.Now().UnixNano()
			s.each(s.Restart)
		}
		if s.must(s.RunUntil(s.Whole)); (work == 0) != rests {
			t.Errorf("%d ticks and inputs were replayed", work)
		}
		s.must(l.finish())
	})
}

// No fault makes any machine replay.
func TestARehearsalFindsADivergence(t *testing.T) {
	t.Parallel()
	for _, diverges := range []bool{false, true} {
		var copies uint64
		s := begin(t, sim.Options{Kernels: 3, MayHalt: true, Rehearse: 50 * time.Millisecond, Factory: func(id int, send machine.Send) machine.Machine {
			if diverges {
				copies++
			}
			return wayward{toy.Factory(3, false)(id, send), copies}
		}})
		s.Unwatch()
		s.attach(0, sim.AnyInstance).Send(toy.Job{}.Encode())
		s.must(s.RunFor(time.Second))
		if why := s.Status(0).Kernels[0].Reason; strings.Contains(why, "in a rehearsal: diverged") != diverges {
			t.Errorf("a kernel that diverges (%v) says %q", diverges, why)
		}
	}
}
