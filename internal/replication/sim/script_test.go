package sim_test

import (
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// script is a chip whose faults a test picks one by one.
type script struct {
	*sim.Chip
	t *testing.T
}

// forever is a job that never ends.
var forever = toy.Job{Ticks: 1 << 60}

func begin(t *testing.T, opts sim.Options) *script {
	if opts.Factory == nil {
		opts.Factory = toy.Factory(opts.Kernels, false)
	}
	if strings.HasPrefix(t.Name(), "TestScriptsWithTheGate/") && !opts.Unsynced && opts.Hosts == 0 {
		opts.Gated = true
	}
	opts.Logf = t.Logf
	s := &script{sim.New(opts), t}
	t.Cleanup(func() {
		s.Close()
		s.Chip = nil // or it would be kept until all the tests beside this one have ended
	})
	return s
}

func (s *script) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *script) attach(kernel, via int) *sim.Client {
	s.t.Helper()
	client, err := s.Attach(kernel, via)
	s.must(err)
	return client
}

// call runs a job, and returns how many its kernel has finished.
func (s *script) call(client *sim.Client, job toy.Job) uint64 {
	s.t.Helper()
	client.Send(job.Encode())
	return s.answer(client)
}

func (s *script) answer(client *sim.Client) uint64 {
	s.t.Helper()
	payload, err := client.Recv()
	s.must(err)
	answer, err := toy.DecodeAnswer(payload)
	s.must(err)
	return answer.Count
}

func (s *script) each(f func(id int)) {
	for id := range s.Layout().Instances() {
		f(id)
	}
}

// ticksIn is how far a kernel gets in a while.
func (s *script) ticksIn(kernel int, d time.Duration) uint64 {
	s.t.Helper()
	before, wasLed := s.Ticks(kernel), s.Machine(kernel) != nil
	s.must(s.RunFor(d))
	if !wasLed || s.Machine(kernel) == nil || s.Ticks(kernel) < before {
		s.t.Errorf("kernel %d lost its machine, so what it ran meanwhile is not known", kernel)
	}
	return max(s.Ticks(kernel), before) - before
}

func (s *script) takeovers() (total uint64) {
	s.each(func(id int) {
		for _, k := range s.Status(id).Kernels {
			total += k.Takeovers
		}
	})
	return total
}

func TestIdleChipIsSilent(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 16})
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{Hops: 100, Pages: 10})
	client.Send(toy.Job{Sleep: int64(time.Hour)}.Encode())
	s.must(client.Close())
	s.Kill(3)
	s.must(s.RunFor(time.Second))
	s.Restart(3)
	s.must(s.RunUntil(s.Whole))
	s.must(s.RunFor(2 * time.Second))
	before := s.Frames()
	s.must(s.RunFor(30 * time.Minute))
	if sent := s.Frames() - before; sent != 0 {
		t.Errorf("%d frames were sent with nothing to do", sent)
	}
}

func TestTimerOutlivesHungLeader(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	client := s.attach(0, sim.AnyInstance)
	client.Send(toy.Job{Sleep: int64(10 * time.Second), Ticks: 5}.Encode())
	s.must(client.Close())
	s.must(s.RunFor(time.Second))
	s.Pause(0)
	s.must(s.RunUntil(func() bool { return s.Machine(0) != nil && s.Machine(0).Counters().Instructions == 5 }))
}

// On twelve kernels, kernel 0 has seats 0, 12 and 13: so the minority has a quorum of its group.
func TestMinorityStops(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(6) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		s.attach(0, 0).Send(forever.Encode())
		s.attach(1, 1).Send(forever.Encode())
		s.must(s.RunFor(time.Second + time.Duration(seed%6)*100*time.Millisecond))
		s.Cut(0, 4, 11, 6, 3, 12)
		s.must(s.RunFor(2 * time.Second))
		if ticks := s.ticksIn(0, 3*time.Second); ticks != 0 {
			t.Fatalf("the minority side ran %d ticks more than two seconds after the cut", ticks)
		}
		if s.Status(0).Kernels[0].State != replica.Waiting || s.ticksIn(1, time.Second) < 900_000_000 {
			t.Fatal("the minority side should be waiting, and the majority side running at full speed")
		}
		s.Heal()
		if s.ticksIn(0, 2*time.Second) == 0 {
			t.Fatal("the kernel does not go on after healing")
		}
	}
}

// An instance that is stopped with a question on its way gets the answer seconds late. That must not
// buy it time in the next cut.
func TestMinorityStopsAfterPause(t *testing.T) {
	t.Parallel()
	minority := []int{0, 4, 11, 6, 3, 12}
	for seed := range seeds.Each(12) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		s.attach(0, 0).Send(forever.Encode())
		s.Delay(20 * time.Millisecond)
		s.must(s.RunFor(time.Second + time.Duration(seed%12)*40*time.Millisecond))
		for _, id := range minority {
			s.Pause(id)
		}
		s.must(s.RunFor(4 * time.Second))
		for _, id := range minority {
			s.Resume(id)
		}
		s.must(s.RunFor(time.Second))
		s.Cut(minority...)
		s.must(s.RunFor(2 * time.Second))
		if ticks := s.ticksIn(0, 3*time.Second); ticks != 0 {
			t.Fatalf("seed %d: the minority side ran %d ticks more than two seconds after the cut", seed, ticks)
		}
	}
}

func TestRollCallSlowerThanItsLeaseStillCounts(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 9, Patience: 5 * time.Minute})
	client := s.attach(0, sim.AnyInstance)
	s.Delay(900 * time.Millisecond)
	s.call(client, toy.Job{Hops: 5, Ticks: 100_000_000})
}

// When nobody answers in time, as on an overloaded host, the instances must not all call the roll.
func TestRollCallsStayFew(t *testing.T) {
	t.Parallel()
	const kernels = 200
	s := begin(t, sim.Options{Kernels: kernels})
	s.must(s.RunFor(time.Second))
	for id := range kernels {
		s.attach(id, id).Send(toy.Job{Sleep: int64(time.Second), Hops: 1000}.Encode())
	}
	s.Delay(3 * time.Second)
	before := s.Frames()
	s.must(s.RunFor(10 * time.Second))
	if each := (s.Frames() - before) / kernels / 10; each > kernels/2 {
		t.Errorf("each instance sends %d frames a second", each)
	}
}

// Retries must not feed the overload that causes them. The burst is some seconds' work for the host.
func TestOverloadPasses(t *testing.T) {
	t.Parallel()
	const kernels, jobs = 300, 1000
	for _, cost := range []time.Duration{30 * time.Microsecond, 100 * time.Microsecond, 300 * time.Microsecond} {
		s := begin(t, sim.Options{Kernels: kernels, EventCost: cost, Patience: 5 * time.Minute})
		s.must(s.RunFor(5 * time.Second))
		client := s.attach(0, sim.AnyInstance)
		began, before := s.Now(), s.Frames()
		for range jobs {
			client.Send(toy.Job{Hops: 2}.Encode())
		}
		for range jobs {
			s.answer(client)
		}
		frames := s.Frames() - before
		t.Logf("at %v an event: %v, %d frames, %d take-overs", cost, s.Now().Sub(began), frames, s.takeovers())
		if s.takeovers() != 0 || frames > 50*jobs {
			t.Error("the overload has fed on itself")
		}
	}
}

func TestMajorityOfSmallChipCarriesOn(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 5})
	client := s.attach(0, sim.AnyInstance)
	s.Cut(0, 1)
	s.call(client, toy.Job{Hops: 50})
	s.Heal()
	s.must(s.RunUntil(s.Whole))
}

// Only instances 0 and 1 hold the second job. If 1 voted from its old disk, it would elect 2.
func TestOldDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{})
	s.must(s.RunFor(time.Second))
	old := s.Image(1)
	s.Cut(2)
	s.call(client, toy.Job{})
	s.Pause(0)
	s.Restore(1, old)
	s.Restart(1)
	s.Heal()
	s.Cut(0)
	client.Send(toy.Job{}.Encode())
	s.must(s.RunFor(10 * time.Second))
	if _, answered := client.TryRecv(); answered {
		t.Fatal("the kernel went on without the one good copy of its log")
	}
	s.Heal()
	s.Resume(0)
	if count := s.answer(client); count != 3 {
		t.Errorf("the kernel counts %d jobs of 3", count)
	}
}

func TestRebootWithoutSync(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, Unsynced: true, MayHalt: true, MaxLog: 1000})
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{Hops: 30, Pages: 10})
	s.each(s.Stop)
	s.each(s.LosePower)
	s.each(s.Restart)
	if count := s.call(client, toy.Job{Hops: 3}); count != 2 {
		t.Errorf("after a clean stop and a reboot the kernel counts %d jobs of 2", count)
	}
	s.must(s.RunUntil(s.Whole))
	s.each(s.LosePower)
	for range 2 { // a second start must not launder the disks
		s.each(s.Restart)
		s.must(s.RunFor(5 * time.Second))
		if status := s.Status(0); status.State != replica.Refused || !strings.Contains(status.Reason, "instance 2's is") {
			t.Fatalf("after a reboot in mid-run the chip says %+v", status)
		}
		s.each(s.Stop)
	}
}

func TestFullDiskStopsOneReplica(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	client := s.attach(0, sim.AnyInstance)
	s.SetFull(0, true)
	s.call(client, toy.Job{Hops: 10})
	if status := s.Status(0); status.State != replica.Failed || !strings.Contains(status.Reason, "no space left") {
		t.Errorf("the instance says %+v", status)
	}
}

func TestCheckpointRotsUnderRunningInstances(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(20) {
		s := begin(t, sim.Options{Kernels: 3, Seed: seed, MaxLog: 2000})
		client := s.attach(0, sim.AnyInstance)
		s.call(client, toy.Job{Hops: 100, Pages: 20})
		s.must(s.RunFor(time.Second))
		s.Corrupt(1)
		s.Pause(0)
		s.must(s.RunFor(3 * time.Second))
		s.Resume(0)
		s.must(s.RunUntil(s.Whole))
		s.Wipe(2)
		s.Restart(2)
		s.call(client, toy.Job{Hops: 10, Pages: 20})
		s.must(s.RunUntil(s.Whole))
	}
}

// Two old disks and one more are outside the promise, but must not pass in silence.
func TestLostHistoryHalts(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 9, MayHalt: true})
	client := s.attach(1, sim.AnyInstance)
	s.must(s.RunFor(time.Second))
	images := map[int]sim.Image{}
	for _, id := range s.Layout().Seats(0) {
		images[id] = s.Image(id)
	}
	s.call(client, toy.Job{Hops: 200})
	s.must(s.RunFor(time.Second))
	for _, id := range s.Layout().Seats(0) {
		s.Restore(id, images[id])
		s.Restart(id)
	}
	s.Unwatch()
	client.Send(toy.Job{Hops: 200}.Encode())
	s.must(s.RunUntil(func() (halted bool) {
		s.each(func(id int) {
			for _, k := range s.Status(id).Kernels {
				halted = halted || strings.Contains(k.Reason, "history is lost")
			}
		})
		return halted
	}))
}

// astonished panics at mail that it does not await, as a kernel does at an answer to no question.
type astonished struct {
	machine.Machine
	awaits bool
}

func (a *astonished) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	for _, in := range inputs {
		if a.awaits = a.awaits || in.From.IsClient() && !in.Detached; !a.awaits && !in.Detached {
			panic("an answer to no question")
		}
	}
	a.Machine.Apply(now, set, seed, inputs)
}

func TestNoMachineIsGivenMailOfALostHistory(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 9, MayHalt: true, Factory: func(id int, send machine.Send) machine.Machine {
		return &astonished{toy.Factory(9, false)(id, send), id != 0}
	}})
	client := s.attach(0, sim.AnyInstance)
	s.must(s.RunFor(time.Second))
	images := map[int]sim.Image{}
	for _, id := range s.Layout().Seats(0) {
		images[id] = s.Image(id)
	}
	client.Send(toy.Job{Hops: 1, Sleep: int64(2 * time.Second)}.Encode())
	s.must(s.RunFor(3 * time.Second))
	for _, id := range s.Layout().Seats(0) {
		s.Restore(id, images[id])
		s.Restart(id)
	}
	s.Unwatch()
	why := ""
	s.must(s.RunUntil(func() bool {
		s.each(func(id int) {
			for _, k := range s.Status(id).Kernels {
				why += k.Reason
			}
		})
		return why != ""
	}))
	if !strings.Contains(why, "history is lost") {
		t.Fatal(why)
	}
}

// wayward has a hash that depends on which copy it is.
type wayward struct {
	machine.Machine
	salt uint64
}

func (w wayward) Hash() uint64 { return w.Machine.Hash() + w.salt }

func TestDivergenceHalts(t *testing.T) {
	t.Parallel()
	var copies uint64
	s := begin(t, sim.Options{Kernels: 3, MayHalt: true, Factory: func(id int, send machine.Send) machine.Machine {
		copies++
		return wayward{toy.Factory(3, false)(id, send), copies}
	}})
	s.Unwatch()
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{})
	s.Kill(0)
	if _, err := client.Recv(); err == nil || !strings.Contains(err.Error(), "diverged") {
		t.Fatalf("the client is told %v", err)
	}
	s.call(s.attach(1, sim.AnyInstance), toy.Job{})
}

func TestTakeoverOfUnusedKernelCounts(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	s.must(s.RunFor(time.Second))
	s.Kill(1)
	s.must(s.RunUntil(func() bool { return s.takeovers() == 1 }))
}

func TestTakeoverSaysWhy(t *testing.T) {
	t.Parallel()
	for want, fault := range map[string]func(*script) (undo func(int)){
		"instance 1 closed a connection": func(s *script) func(int) { s.Kill(1); return s.Restart },
		"instance 1 did not answer":      func(s *script) func(int) { s.Pause(1); return s.Resume },
	} {
		s := begin(t, sim.Options{Kernels: 9})
		client := s.attach(0, sim.AnyInstance)
		s.call(client, toy.Job{Hops: 30})
		undo := fault(s)
		s.call(client, toy.Job{Hops: 100})
		undo(1)
		s.must(s.RunUntil(func() bool { return s.Whole() && len(s.Status(1).Kernels) == 1 && s.Status(1).Kernels[0].Takeovers > 0 }))
		if got := s.Status(1).Kernels[0].LastTakeover; !strings.Contains(got, want) {
			t.Errorf("back at home, the kernel gives %q as the reason, which should have %q", got, want)
		}
	}
}

func TestStoppingInTurnIsNoTakeover(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 5})
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{Hops: 30})
	s.each(func(id int) {
		s.Stop(id)
		s.must(s.RunFor(100 * time.Millisecond))
	})
	s.each(s.Restart)
	s.call(client, toy.Job{Hops: 30})
	if s.must(s.RunUntil(s.Whole)); s.takeovers() != 0 {
		t.Errorf("there were %d take-overs", s.takeovers())
	}
}

func TestBusyKernelIsHandedBack(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{Pages: 3000})
	client.Send(forever.Encode())
	s.must(s.RunFor(time.Second))
	s.Wipe(0)
	s.must(s.RunFor(time.Second))
	s.Restart(0)
	s.must(s.RunUntil(s.Whole))
	if n := s.takeovers(); n != 1 || s.ticksIn(0, time.Second) < 900_000_000 {
		t.Errorf("there were %d take-overs, or the kernel is not back at full speed", n)
	}
}

func TestSlowNetworkCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for _, kernels := range []int{3, 9} {
		s := begin(t, sim.Options{Kernels: kernels})
		client := s.attach(0, sim.AnyInstance)
		s.Delay(400 * time.Millisecond)
		s.call(client, toy.Job{Hops: 5, Ticks: 100_000_000})
		if n := s.takeovers(); n != 0 {
			t.Errorf("there were %d take-overs", n)
		}
	}
}

func TestDiskUseStaysLevel(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, MaxLog: 20_000})
	client := s.attach(0, sim.AnyInstance)
	s.Kill(2) // a backup that is down must not make the others keep their logs
	for range 200 {
		s.call(client, toy.Job{Hops: 20, Pages: 50, Cargo: make([]byte, 10_000)})
		if use := s.DiskUse(0); use > 3*(6<<20) {
			t.Fatalf("three kernels of 400 KB each take %d bytes", use)
		}
	}
}

func TestSilentClientExpires(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, Patience: 5 * time.Minute})
	client := s.attach(0, 1)
	s.Pause(1)
	s.must(s.RunFor(time.Minute))
	s.Resume(1)
	s.call(client, toy.Job{})
	s.Kill(1)
	s.must(s.RunUntil(func() bool { return s.Machine(0).Counters().UnknownCalls == 1 }))
	s.Restart(1)
	if _, err := client.Recv(); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("the client is told %v", err)
	}
}

func TestDeadClientExpiresSoon(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, Patience: 5 * time.Second})
	s.attach(0, sim.AnyInstance).Die()
	s.must(s.RunUntil(func() bool { return s.Machine(0).Counters().UnknownCalls == 1 }))
}
