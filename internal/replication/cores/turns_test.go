package cores

import (
	"maps"
	"testing"
	"time"

	"rookery/internal/machine"
)

func heard(Word) bool { return true }

// One party claims with 30 instances and another with few. Each gets half of the turns, or all that it can use.
func TestPartiesShareTheCores(t *testing.T) {
	for _, c := range []struct{ cores, narrow, wantPercent int }{{1, 1, 50}, {2, 1, 50}, {8, 1, 12}, {8, 6, 50}} {
		const wide, turns = 30, 800
		a, narrow := &Arbiter{cores: c.cores}, 0
		for id := range wide + c.narrow {
			a.waiting = append(a.waiting, &Claimant{wants: ClaimFor(uint64(id / wide * 2))})
		}
		for range turns {
			if len(a.running) == a.cores {
				a.running, a.waiting = a.running[1:], append(a.waiting, a.running[0])
			}
			next := a.takeNext()
			if a.running = append(a.running, next); next.wants != ClaimFor(0) {
				narrow++
			}
		}
		if got := 100 * narrow / turns; got < c.wantPercent-1 || got > c.wantPercent+1 {
			t.Errorf("on %d cores, a party of %d got %d%% of the turns, and not %d%%", c.cores, c.narrow, got, c.wantPercent)
		}
	}
}

// Fresh computations overtake the others, but cannot starve them.
func TestFreshComputationsGoFirst(t *testing.T) {
	old := &Claimant{wants: Claim{Party: 1}}
	a := &Arbiter{cores: 1, waiting: []*Claimant{old}}
	for ; ; a.now = a.now.Add(turnLength) {
		a.waiting = append(a.waiting, &Claimant{wants: Claim{Party: 1, Fresh: true}, since: a.now})
		waited := a.now.Sub(old.since)
		if isOld := a.takeNext() == old; isOld != (waited >= overtakenWait) {
			t.Fatalf("after %v, it was the old computation's turn: %t", waited, isOld)
		} else if isOld {
			return
		}
	}
}

// On one core, the oldest bulky computation takes turns with the small one. The others get a turn when they have waited long.
func TestBulkyComputationsQueue(t *testing.T) {
	a, turns := &Arbiter{cores: 1}, map[int64]int{}
	for _, since := range []int64{30, 20, 10, 0} {
		a.waiting = append(a.waiting, &Claimant{wants: Claim{Party: 1, BulkySince: since}})
	}
	const all = 5 * int(queuedWait/turnLength)
	for range all {
		c := a.takeNext()
		turns[c.wants.BulkySince]++
		a.now = a.now.Add(turnLength)
		c.since, a.waiting = a.now, append(a.waiting, c)
	}
	if want := map[int64]int{30: 4, 20: 4, 10: all/2 - 4, 0: all/2 - 4}; !maps.Equal(turns, want) {
		t.Errorf("the turns went %v, and not %v", turns, want)
	}
}

// Eight instances compute on four cores. While a keeper replays three kernels they share one.
func TestReplaysTakeCoresFromTurns(t *testing.T) {
	a, now := NewArbiter(4, 64), time.Now()
	for range 8 {
		a.Update(now, &Claimant{send: heard}, ClaimFor(0))
	}
	keeper := &Claimant{send: heard}
	for _, replays := range []int{3, 9, 0} {
		for _, r := range a.running {
			r.left = 0
		}
		a.Update(now, keeper, Claim{Replays: replays})
		if want := max(1, 4-replays); len(a.running) != want || len(a.waiting) != 8-want {
			t.Errorf("beside %d replays, %d have a turn and %d wait", replays, len(a.running), len(a.waiting))
		}
	}
}

func TestTurnsAreFewerWhileKernelsAreBehind(t *testing.T) {
	a, now := &Arbiter{cores: 32}, time.Now()
	for range 80 {
		a.waiting = append(a.waiting, &Claimant{wants: ClaimFor(0)})
	}
	for _, step := range []struct {
		behind      int
		lasting     time.Duration
		least, most int
	}{{0, time.Second, 32, 32}, {2, time.Minute, 32, 32}, {0, time.Minute, 32, 32}, {80, 200 * time.Millisecond, 32, 32},
		{6, time.Minute, 20, 28}, {80, 3 * time.Second, 8, 8}, {0, 5 * time.Second, 32, 32}} {
		for i, c := range a.waiting {
			c.wants.Behind = i < step.behind
		}
		turns := 0
		for end := now.Add(step.lasting); now.Before(end); now = now.Add(turnLength) {
			turns = a.restraint.turns(a, now)
		}
		if turns < step.least || turns > step.most {
			t.Errorf("after %v with %d of 80 behind there are %d turns, and should be %d to %d", step.lasting, step.behind, turns, step.least, step.most)
		}
	}
}

func TestTurnsAreFewestWhilePacedWorkIsCold(t *testing.T) {
	a := &Arbiter{cores: 32}
	var kernels [40]Manners
	for now := second; now < second+2*coldTime; now += coldTime / 4 {
		a.waiting = nil
		for i := range kernels {
			m := &kernels[i]
			m.Cores, m.Place = a.cores, func() (int, int) { return i, 256 }
			m.Decide(Situation{Now: now, Paced: true, Load: Load{Busy: 1}})
			a.waiting = append(a.waiting, &Claimant{wants: ClaimIn(m.Claim(machine.Hints{}).Bytes())})
		}
		want := 32
		if now < second+coldTime {
			want = 8
		}
		if turns := a.restraint.turns(a, time.Unix(0, now)); turns != want {
			t.Errorf("after %v there are %d turns, and not %d", time.Duration(now-second), turns, want)
		}
	}
}

// While fresh computations take half of the cores, the oldest bulky ones keep the others.
func TestTheOldestComputationsKeepTheirCores(t *testing.T) {
	const cores = 4
	a, turns := &Arbiter{cores: cores}, map[int64]int{}
	for _, since := range []int64{60, 50, 40, 30, 20, 10} {
		a.waiting = append(a.waiting, &Claimant{wants: Claim{Party: 1, BulkySince: since, Fresh: since >= 50}})
	}
	const rounds = int(overtakenWait/turnLength) - 1
	for range rounds {
		for a.running = nil; len(a.running) < cores; {
			next := a.takeNext()
			next.since, a.running = a.now, append(a.running, next)
			turns[next.wants.BulkySince]++
		}
		a.now, a.waiting = a.now.Add(turnLength), append(a.waiting, a.running...)
	}
	if want := map[int64]int{60: rounds, 50: rounds, 20: rounds, 10: rounds}; !maps.Equal(turns, want) {
		t.Errorf("the turns went %v, and not %v", turns, want)
	}
}
