package test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"rookery/internal/replica"
	"rookery/internal/rig"
)

var stride = flag.Int("stride", 97, "TestKillAtEveryRealStep makes one in so many of its kills")

// A scene is one operation of the kernel's testdata/steps.c. Its parties are named by their instances.
type scene struct {
	name    string
	parties map[int]string
	// stamps is how many the guest makes: one as it begins, and one for each thread that sees it end.
	stamps int
	// shows is a kind of message that every run must have, or the short cut was not taken.
	shows string
}

// Forced moves go to whichever kernel is the source's partner just then. So of that scene only the deltas are followed, and
// theReceiver stands for the instance that the message is for.
const seriesScene, theReceiver = "series", -1

var (
	holders = map[int]string{0: "caller", 1: "home", 2: "writing holder", 3: "reading holder"}
	lenders = map[int]string{0: "home", 1: "holder"}
	scenes  = []scene{
		{"process", map[int]string{1: "source", 2: "destination"}, 2, "sched.arrival"},
		{"thread", map[int]string{0: "home", 1: "source", 2: "destination"}, 2, "sched.arrival"},
		{"pushed", map[int]string{0: "caller", 1: "source", 2: "destination"}, 2, "sched.arrival"},
		{"revoke", holders, 4, "caps."},
		{"unmap", holders, 4, "vm.recallRange"},
		{"private", holders, 4, "vm.recallRange"}, // an unmap of memory that has no file
		{"block", lenders, 2, "caps.recallBlock"},
		{"loan", lenders, 2, "vm.recallLoan"},
		{"reserve", lenders, 2, "vm.reserveGrant"},
		{"pair", map[int]string{0: "home", 1: "first partner", 2: "second partner"}, 2, "vm.pagePassed"},
		{"stream", lenders, 2, "caps.recallLoan"},
		{"name", lenders, 2, "fs.recallLoan"},
		{"mode", lenders, 2, "fs.recall"},
		{"offer", lenders, 2, "vm.recallOffer"},
		{"vacancy", lenders, 2, "vm.recallHoles"},
		{seriesScene, map[int]string{1: "source", theReceiver: "destination"}, 2, "delta 3"},
	}
)

const stepsGuest = "../internal/kernel/testdata/steps.c"

// TestKillAtEveryRealStep plays each operation a few times on real instances, under load, to find its
// messages. Then, for each stage of each message and for each party, it plays it on a new chip, and sends
// that party SIGKILL while the instance that has the message stands at that stage. The guest checks the promises.
func TestKillAtEveryRealStep(t *testing.T) {
	b, guest := rookery(t), compile(t, crossCompiler, stepsGuest)
	for _, s := range scenes {
		t.Run(s.name, func(t *testing.T) {
			usual, rare := s.discover(t, b, guest)
			t.Logf("the messages are:\n%s\nand at times:\n%s", strings.Join(usual, "\n"), strings.Join(rare, "\n"))
			kills := s.kills(slices.Concat(usual, rare))
			kills = append(kills, s.postedKills(slices.Concat(usual, rare))...)
			kills = append(kills, keeperKills(slices.Concat(usual, rare))...)
			var hits, misses atomic.Int64
			t.Cleanup(func() {
				t.Logf("%d messages, %d places for a kill; %d were hit, and %d of a rare message never came", len(usual)+len(rare), len(kills), hits.Load(), misses.Load())
			})
			for i := 0; i < len(kills); i += *stride {
				k := kills[i]
				t.Run(k.name(s), func(t *testing.T) {
					t.Parallel()
					// Timing decides whether some messages are sent. A run without the kill must be right too.
					const tries = 12
					for range tries {
						if s.play(t, b, guest, k).hit {
							hits.Add(1)
							return
						}
					}
					if misses.Add(1); slices.Contains(usual, k.message) {
						t.Errorf("the step did not come in %d runs", tries)
					}
				})
			}
		})
	}
}

// discover returns the messages that every undisturbed run has, and those that only some have.
func (s scene) discover(t *testing.T, b rig.Binary, guest string) (usual, rare []string) {
	const runs = 6
	seen := map[string]int{}
	for range runs {
		for message, stages := range s.play(t, b, guest, kill{}).passed {
			if seen[message]++; len(stages) != len(replica.Stages) {
				t.Fatalf("%s was seen only as %v: a breakpoint has been lost", message, slices.Collect(maps.Keys(stages)))
			}
		}
	}
	for _, message := range slices.Sorted(maps.Keys(seen)) {
		if seen[message] == runs {
			usual = append(usual, message)
		} else {
			rare = append(rare, message)
		}
	}
	has := func(text string) bool {
		return slices.ContainsFunc(usual, func(message string) bool { return strings.Contains(message, text) })
	}
	for id, party := range s.parties {
		if id != theReceiver && !has(fmt.Sprint("k", id)) {
			t.Fatalf("the %s has no part in %q", party, usual)
		}
	}
	if !has(s.shows) {
		t.Fatalf("there is no %s in %q", s.shows, usual)
	}
	return usual, rare
}

// A kill is of the instance victim, when a message is first at a stage. The supervisor restarts it at
// once, unless it stays down until the guest has ended.
type kill struct {
	message   string
	stage     replica.Stage
	victim    int
	staysDown bool
	// posted is durability instance, and not crash.
	posted bool
}

func (k kill) name(s scene) string {
	return fmt.Sprintf("%s is %s, kill the %s%s%s", k.message, k.stage, cmp.Or(s.parties[k.victim], "keeper"),
		map[bool]string{true: " for good"}[k.staysDown], map[bool]string{true: " while posting"}[k.posted])
}

func (s scene) kills(messages []string) (all []kill) {
	for _, message := range messages {
		for _, stage := range replica.Stages {
			for _, victim := range slices.Sorted(maps.Keys(s.parties)) {
				all = append(all, kill{message, stage, victim, false, false}, kill{message, stage, victim, true, false})
			}
		}
	}
	return all
}

// firstKeeper holds a backup of every party's log.
const firstKeeper = 8

// keeperKills ends a backup at each step of a commit that waits for its disk.
func keeperKills(messages []string) []kill {
	return scene{parties: map[int]string{firstKeeper: "keeper"}}.kills(messages)
}

// postedKills has a keeper among its victims. A posted entry is stored only later, so that is no step of the operation.
func (s scene) postedKills(messages []string) (all []kill) {
	for _, message := range messages {
		for _, stage := range slices.DeleteFunc(slices.Clone(replica.Stages), func(s replica.Stage) bool { return s == replica.Stored }) {
			for _, victim := range append(slices.Sorted(maps.Keys(s.parties)), firstKeeper) {
				all = append(all, kill{message, stage, victim, len(all)%2 == 1, true})
			}
		}
	}
	return all
}

// play runs the scene on a new chip, which must be whole again afterwards.
func (s scene) play(t *testing.T, b rig.Binary, guest string, k kill) *tripwire {
	w := newTripwire(t, k, s.stamps)
	flags := []string{"--kernels", "8", "--durability", map[bool]string{false: "crash", true: "instance"}[k.posted]}
	if w.onlyDeltas = s.name == seriesScene; w.onlyDeltas {
		flags = append(flags, "--least-moves", "8000")
	}
	chip := must(w.attach(b).Up(within(t, 1), flags...))(t)
	defer func() { must(0, chip.Down())(t) }()
	instances := status(t, chip).All()
	w.arm(func(step replica.Step) error {
		if k.victim == theReceiver {
			k.victim = int(step.To)
		}
		return k.strike(t, chip, instances[k.victim].PID)
	})

	load := begin(t, on(t, chip, "exec", "--via", fmt.Sprint(loadKernel), guest, "load"))
	load.await("loaded\n")
	job := begin(t, on(t, chip, "exec", guest, s.name, "live"))
	expect(t, "the guest's verdict", job.ends(0), "ok\n")
	if k.staysDown && k.victim == loadKernel { // a forced move may go there, and the load's client has no other way in
		run(t, on(t, chip, "fault", "restart", fmt.Sprint(k.victim)))
	}
	load.stdin.Close()
	expect(t, "the load's verdict", load.ends(0), "loaded\nok\n")
	if w.disarm(); t.Failed() {
		t.Fatal(run(t, on(t, chip, "status")))
	}
	if w.hit {
		if k.staysDown {
			run(t, on(t, chip, "fault", "restart", fmt.Sprint(k.victim)))
		}
		if !eventually(func() bool {
			st := status(t, chip)
			return st.Whole() && (k.victim >= len(st.Kernels) || st.Kernels[k.victim].Takeovers > 0)
		}) {
			t.Fatalf("the chip is not whole, or the victim's kernel was not taken over:\n%s", run(t, on(t, chip, "status")))
		}
	}
	return w
}

// strike returns when the process is gone.
func (k kill) strike(t *testing.T, chip *rig.Chip, pid int) error {
	if k.staysDown {
		_, err := chip.Do(within(t, 1), "fault", "kill", fmt.Sprint(k.victim))
		return err
	}
	err := syscall.Kill(pid, syscall.SIGKILL)
	if err == nil && !eventually(func() bool { return syscall.Kill(pid, 0) != nil }) {
		err = fmt.Errorf("process %d does not end", pid)
	}
	return err
}
