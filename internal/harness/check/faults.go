package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"rookery/internal/harness/rig"
)

// A cut outlasts its minority, and a long one also every kernel's patience with a silent one.
const (
	shortCut = 2 * stopsWithin
	longCut  = 8*time.Second + shortCut
)

// breaker does one fault after another, each to a chip that is whole.
type breaker struct {
	*run
	random    *rand.Rand
	witnesses []*agent
	castaways *castaways
	project   project
	weighAt   time.Duration
}

// FaultKinds lists the faults, by the names that Options.Faults takes.
var FaultKinds = []string{"kill", "kill-many", "pause", "cut", "cut-link", "mute", "pause-cut", "strand", "wipe", "age", "corrupt", "kill-all", "down", "storm", "long-cut", "skew", "kill-server", "pause-server", "power"}

// strike goes through the kinds in random order, again and again. It does each at least once.
func (b *breaker) strike(kinds []string, until time.Duration) {
	do := map[string]func(){
		"kill": b.kill, "kill-many": b.killMany, "pause": b.pause, "kill-all": b.killAll, "down": b.down, "storm": b.storm,
		"cut":       func() { b.cut("cut", b.chip.Cut, shortCut) },
		"long-cut":  func() { b.cut("long-cut", b.chip.Cut, longCut) },
		"mute":      func() { b.cut("mute", b.chip.Mute, shortCut) },
		"pause-cut": func() { b.cut("pause-cut", b.cutInSleep, shortCut) },
		"wipe":      func() { b.spoil("wipe", b.victim(), func(id int) error { return b.chip.Wipe(id) }) },
		"corrupt": func() {
			b.spoil("corrupt", b.victim(), func(id int) error { return rig.CorruptDisk(b.disk(id), b.random) })
		},
		"power": b.cutPower, "cut-link": b.cutLink, "age": b.age, "strand": b.strand, "skew": b.skew, "kill-server": b.killServer, "pause-server": b.pauseServer,
		"lose-hosts": b.loseHosts, "late-host": b.lateHost, "swap-host": b.swapHost, "old-host": b.oldHost, "host-link": b.cutHostLink,
		"slow-host": b.slowHost, "slow-processor": b.slowProcessor, "slow-network": b.slowNetwork, "full-host": b.fullHost, "slow-everywhere": b.slowEverywhere,
	}
	for first := true; b.now() < until || first; first = false {
		for _, i := range b.random.Perm(len(kinds)) {
			if first || b.now() < until {
				b.rest(300, 1500)
				do[kinds[i]]()
				b.recover()
				b.weigh()
			}
		}
		b.rest(0, 100)
	}
}

func (b *breaker) rest(leastMilliseconds, most int) {
	b.sleep(time.Duration(leastMilliseconds+b.random.IntN(most-leastMilliseconds)) * time.Millisecond)
}

func (b *breaker) keepers() []int { return b.chip.All()[b.chip.Kernels():] }

// disk is the folder of an instance.
func (b *breaker) disk(id int) string {
	instances := b.chip.Instances()
	if b.rack != nil {
		instances.State = b.rack.state(instances.HostOf(id))
	}
	return instances.Dir(id)
}

// victim is a keeper one time in three, if there are any.
func (b *breaker) victim() int {
	if keepers := b.keepers(); len(keepers) > 0 && b.random.IntN(3) == 0 {
		return keepers[b.random.IntN(len(keepers))]
	}
	return b.random.IntN(b.chip.Kernels())
}

// withKeepers adds, half of the time, any number of keepers.
func (b *breaker) withKeepers(ids []int) []int {
	if keepers := b.keepers(); len(keepers) > 0 && b.random.IntN(2) == 0 {
		for _, i := range b.random.Perm(len(keepers))[:1+b.random.IntN(len(keepers))] {
			ids = append(ids, keepers[i])
		}
	}
	return ids
}

// some picks so many of the kernels' own instances: neighbours, or scattered.
func (b *breaker) some(n int) []int {
	ids := b.random.Perm(b.chip.Kernels())[:n]
	if b.random.IntN(2) == 0 {
		for i := range ids {
			ids[i] = (ids[0] + i) % b.chip.Kernels()
		}
	}
	slices.Sort(ids)
	return ids
}

// minority is often as large as can be.
func (b *breaker) minority() []int {
	most := (b.chip.Kernels() - 1) / 2
	return b.some(pick(b.random, most, 1+b.random.IntN(most)))
}

// hold records a fault that is in force, for at least a time, and until the spared have got on. It began now, unless f says when.
func (b *breaker) hold(f Fault, least time.Duration, spared []*agent) {
	f.Start = cmp.Or(f.Start, b.now())
	for _, a := range spared {
		f.Spared = append(f.Spared, a.id)
	}
	b.say("%s", f.What)
	defer b.record(func(h *History) {
		f.End = b.now()
		h.Faults = append(h.Faults, f)
	})
	b.sleep(least)
	b.awaitProgress(spared, f.Start, "during "+f.What)
}

// apartFrom lists the witnesses whose clients do not depend on these instances.
func (b *breaker) apartFrom(ids ...int) []*agent {
	return slices.DeleteFunc(slices.Clone(b.witnesses), func(a *agent) bool { return slices.Contains(ids, a.Via) })
}

func (b *breaker) awaitProgress(agents []*agent, since time.Duration, when string) {
	deadline := b.now() + b.Patience
	for _, a := range agents {
		for a.progress.Load() <= int64(since) {
			if b.sleep(10 * time.Millisecond); b.now() > deadline {
				b.fail("%s stood still for %v %s", a.Name, b.Patience, when)
			}
		}
	}
}

// recover waits until every instance is up, and every witness has got on.
func (b *breaker) recover() {
	b.patiently("to be whole again", b.chip.Ready)
	b.awaitProgress(b.witnesses, b.now(), "after the faults had ended")
}

func (b *breaker) patiently(what string, wait func(context.Context) error) {
	ctx, cancel := context.WithTimeout(b.ctx, b.Patience)
	defer cancel()
	if err := wait(ctx); err != nil {
		b.fail("waiting for the chip %s: %v", what, err)
		b.exitIfOver()
	}
}

func (b *breaker) kill() {
	id := b.victim()
	b.amidWithdrawals()
	b.try(b.chip.Kill(id))
	f := Fault{Kind: "kill", What: fmt.Sprint("kill ", id)}
	if b.random.IntN(3) == 0 { // it is back before anybody has taken over
		b.hold(f, 0, nil)
	} else {
		b.hold(f, 0, b.apartFrom(id))
	}
	b.try(b.chip.Restart(id))
}

// killMany leaves a minority down until all others have got on.
func (b *breaker) killMany() {
	ids := b.minority()
	b.amidWithdrawals()
	b.try(b.chip.Kill(ids...))
	b.hold(Fault{Kind: "kill-many", What: fmt.Sprint("kill ", ids)}, 0, b.apartFrom(ids...))
	b.try(b.chip.Restart(ids...))
}

// pause outlasts any timeout: it ends only when the instance's kernel has been taken over.
func (b *breaker) pause() {
	id := b.victim()
	b.amidWithdrawals()
	b.try(b.chip.Pause(id))
	b.hold(Fault{Kind: "pause", What: fmt.Sprint("pause ", id)}, time.Duration(1+b.random.IntN(6))*time.Second, b.apartFrom(id))
	b.try(b.chip.Resume(id))
}

func (b *breaker) cut(kind string, cut func(...int) error, least time.Duration) {
	ids, spring := b.withKeepers(b.minority()), func() {}
	if b.random.IntN(2) == 0 {
		spring = b.ambush()
	}
	b.try(cut(ids...))
	spring()
	var spared []*agent
	if !slices.ContainsFunc(ids, b.chip.Layout().IsKeeper) {
		spared = b.apartFrom(ids...)
	}
	b.hold(Fault{Kind: kind, What: fmt.Sprint(kind, " ", ids), Isolated: ids}, least, spared)
	b.try(b.chip.Heal())
}

// cutLink breaks the link between two instances, one way or both. Nobody is cut off, so everybody must get on, and go on doing so.
func (b *breaker) cutLink() {
	from, to, oneWay := b.victim(), b.victim(), b.random.IntN(2) == 0
	for to == from {
		to = b.victim()
	}
	b.amidWithdrawals()
	b.try(b.chip.CutLink(strconv.Itoa(from), strconv.Itoa(to), oneWay))
	f := Fault{Kind: "cut-link", What: fmt.Sprintf("cut the link from %d to %d", from, to)}
	if !oneWay {
		f.What += ", and back"
	}
	b.hold(f, shortCut, b.witnesses)
	b.awaitCallsBefore(b.now(), "during "+f.What)
	b.try(b.chip.Heal())
}

// awaitCallsBefore waits for the answers to all calls that were made before a time.
func (b *breaker) awaitCallsBefore(t time.Duration, when string) {
	for waiting := true; waiting; b.sleep(50 * time.Millisecond) {
		b.record(func(h *History) {
			waiting = slices.ContainsFunc(h.Calls, func(c *Call) bool { return !c.answered() && c.Start < t })
		})
		if waiting && b.now() > t+b.Patience {
			b.fail("a call was not answered for %v %s", b.Patience, when)
		}
	}
}

// cutInSleep cuts instances off while they are stopped. They wake with old news of a majority.
func (b *breaker) cutInSleep(ids ...int) error {
	b.try(b.chip.Pause(ids...))
	b.rest(1000, 4000)
	b.try(b.chip.Cut(ids...))
	return b.chip.Resume(ids...)
}

// spoil ruins one disk while all other instances are up. Then others may be lost before it has caught
// up: the worst time, since the spoilt disk now takes part in a recovery.
func (b *breaker) spoil(kind string, id int, ruin func(id int) error) {
	b.patiently("to be whole", b.chip.Ready)
	b.try(b.chip.Kill(id))
	b.try(ruin(id))
	f, restart := Fault{Kind: kind, What: fmt.Sprint(kind, " the disk of ", id)}, []int{id}
	if b.random.IntN(2) == 0 {
		restart = append(restart, b.withKeepers(b.some(pick(b.random, 1, 2, b.chip.Kernels())))...)
		f.What += fmt.Sprint(", and kill ", restart[1:])
		b.try(b.chip.Kill(restart[1:]...))
	}
	b.hold(f, 0, nil)
	slices.Sort(restart)
	b.try(b.chip.Restart(slices.Compact(restart)...))
}

// age puts back a copy of a disk, which is seconds old or, from the second time on, may be minutes.
func (b *breaker) age() {
	id := b.victim()
	b.spoil("age", id, b.backUp(id))
}

// backUp returns what puts a copy of a disk back.
func (b *breaker) backUp(id int) (putBack func(id int) error) {
	backup := filepath.Join(b.scratch, "disk"+strconv.Itoa(id))
	if _, err := os.Stat(backup); err != nil || b.random.IntN(2) == 0 {
		b.try(b.chip.Pause(id))
		b.try(rig.CopyDisk(b.disk(id), backup))
		b.try(b.chip.Resume(id))
		b.rest(500, 2000)
	}
	return func(id int) error { return rig.CopyDisk(backup, b.disk(id)) }
}

// cutPower takes what was not synced from all the disks at once. Half of the time one of them is ruined too.
// With durability "crash", which promises nothing then, it only kills.
func (b *breaker) cutPower() {
	if !b.chip.Instances().Mode().Flushes() {
		b.try(b.chip.Kill(b.chip.All()...))
		b.hold(Fault{Kind: "power", What: "kill every instance"}, 0, nil)
		b.patiently("to come up", b.chip.Up)
		return
	}
	id, how, ruin := b.victim(), pick(b.random, "", "", "", "wipe", "age", "corrupt"), func(int) error { return nil }
	switch how {
	case "wipe":
		ruin = func(id int) error { return b.chip.Wipe(id) }
	case "age":
		ruin = b.backUp(id)
	case "corrupt":
		ruin = func(id int) error { return rig.CorruptDisk(b.disk(id), b.random) }
	}
	b.patiently("to be whole", b.chip.Ready)
	unsynced, err := b.chip.CutPower(b.ctx, time.Duration(50+b.random.IntN(1000))*time.Millisecond, b.random)
	b.try(errors.Join(err, ruin(id)))
	f := Fault{Kind: "power", What: fmt.Sprintf("cut the power, with %d bytes unsynced", unsynced)}
	if how != "" {
		f.What += fmt.Sprintf(", and %s the disk of %d", how, id)
	}
	b.hold(f, 0, nil)
	b.patiently("to come up", b.chip.Up)
}

func (b *breaker) killAll() {
	b.amidWithdrawals()
	b.try(b.chip.Kill(b.chip.All()...))
	b.hold(Fault{Kind: "kill-all", What: "kill every instance"}, 0, nil)
	b.patiently("to come up", b.chip.Up)
}

func (b *breaker) down() {
	b.patiently("to go down", b.chip.Down)
	b.hold(Fault{Kind: "down", What: "take the chip down"}, 0, nil)
	b.patiently("to come up", b.chip.Up)
}

// storm piles up faults, and waits for nothing between them. So they hit take-overs, hand-backs,
// rejoining and recovery half way.
func (b *breaker) storm() {
	var paused, killed []int
	for range 4 + b.random.IntN(8) {
		ids := b.withKeepers(b.some(1 + b.random.IntN(2+b.chip.Kernels()/8)))
		what := pick(b.random, "kill", "restart", "restart", "pause", "cut", "mute", "delay", "heal")
		switch what {
		case "kill":
			b.try(b.chip.Kill(ids...))
			paused, killed = without(paused, ids), append(without(killed, ids), ids...)
		case "restart":
			ids = append(without(killed, ids), ids...)
			b.try(b.chip.Restart(ids...))
			paused, killed = without(paused, ids), nil
		case "pause":
			ids = without(ids, killed)
			b.try(b.chip.Pause(ids...))
			paused = append(without(paused, ids), ids...)
		case "cut":
			b.try(b.chip.Cut(ids...))
		case "mute":
			b.try(b.chip.Mute(ids...))
		case "delay":
			delay := time.Duration(1+b.random.IntN(40)) * time.Millisecond
			b.try(b.chip.Delay(delay))
			what, ids = fmt.Sprint("delay by ", delay), nil
		case "heal":
			b.try(b.chip.Heal())
			b.try(b.chip.Resume(paused...))
			what, ids, paused = "heal, and resume", paused, nil
		}
		b.hold(Fault{Kind: "storm", What: fmt.Sprint("in a storm, ", what, " ", ids)}, time.Duration(b.random.IntN(900))*time.Millisecond, nil)
	}
	b.try(b.chip.Heal())
	b.try(b.chip.Resume(paused...))
	b.try(b.chip.Restart(killed...))
}

func without(ids, others []int) []int {
	return slices.DeleteFunc(slices.Clone(ids), func(id int) bool { return slices.Contains(others, id) })
}
