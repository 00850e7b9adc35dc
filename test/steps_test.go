package test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/replication/replica"
)

var (
	stride = flag.Int("stride", 97, "TestKillAtEveryRealStep makes one in so many of its kills")
	// -prompt adds aimed kills of remote atomics. It is off because they need an idle host: there 24 kills of 24 met their step, and on a
	// crowded one 9 of 18. Turn it on after a change to remote atomics. See journal/faults-on-real-processes.md.
	prompt = flag.Bool("prompt", false, "the host has cores to spare, so TestKillAtEveryRealStep also plays the scene that needs those")
)

// A scene is one operation of the kernel's testdata/steps.c. Its parties are named by their instances.
type scene struct {
	name    string
	parties map[int]string
	// stamps is how many the guest makes: one as it begins, and one for each thread that sees it end.
	stamps int
	// shows is a kind of message that every run must have, or the short cut was not taken.
	shows string
}

// A setting is what a few scenes need beyond the usual chip of 8 kernels on one host.
type setting struct {
	kernels int
	flags   []string
	// cores is a chip file, and hosts how many it is run on, if that is more than one.
	cores string
	hosts int
	// synced is durability power, and not crash.
	synced bool
	// guest is the scene of steps.c, if that has another name.
	guest string
	// only is the tripwire's. Of the parties, theOther is then at the far end of the message from kernel 1.
	only    func(replica.Step) string
	gathers string // as the tripwire's
	// prompt says that the short cut is taken only if requests come within milliseconds, and so not in every run.
	prompt bool
}

func (s setting) size() int { return cmp.Or(s.kernels, 8) }

const theOther = -1

var settings = map[string]setting{
	"series":    {flags: []string{"--least-moves", "8000"}, only: deltas}, // they go to whichever kernel is the source's partner just then
	"allowance": {cores: "[[cores]]\ntype = 'a'\ncount = 8\nmemory = '16MiB'\n", only: ofKinds("kernel.askLoan", "kernel.loan")},
	"atomic":    {kernels: 16, only: ofKinds("vm.remoteAtomic", "uint64"), gathers: "vm.acquire", prompt: true},
	"synced":    {synced: true, guest: "process"},
	"spared":    {cores: "[[cores]]\ntype = 'a'\ncount = 8\n", hosts: 3, synced: true, guest: "process"},
	"ahead":     {cores: "[[cores]]\ntype = 'a'\ncount = 8\n", hosts: 3, guest: "process"},
}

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
		{"series", map[int]string{1: "source", theOther: "destination"}, 2, "delta 3"},
	}
	// sideBySide are played at the same time as each other, once those have ended.
	sideBySide = []scene{
		{"run", lenders, 2, "vm.acquireRun"},
		{"reliance", map[int]string{0: "home", 1: "relying holder", 2: "old shard", 3: "caller"}, 2, "fs.recallOwnership"},
		{"stores", lenders, 2, "fs.unprotect"},
		{"advance", lenders, 2, "caps.recallAdvance"},
		{"lodging", map[int]string{0: "home", 1: "first keeper", 2: "second keeper"}, 2, "caps.leaving"},
		{"watch", map[int]string{0: "watcher", 1: "maker", 2: "bystander"}, 2, "fs.tellWatcher"},
		{"allowance", map[int]string{1: "borrower", theOther: "lender"}, 2, "kernel.loan"},
		{"atomic", map[int]string{1: "asker", theOther: "home"}, 2, "vm.remoteAtomic"},
		{"synced", map[int]string{1: "source", 2: "destination"}, 2, "sched.arrival"}, // where output waits for a flush
		{"spared", map[int]string{1: "source", 2: "destination"}, 2, "sched.arrival"}, // where a leader leaves its entries to the keepers' disks
		{"ahead", map[int]string{1: "source", 2: "destination"}, 2, "sched.arrival"},  // between hosts, where mail crosses a network to its relay
	}
)

const stepsGuest = "../internal/kernel/testdata/steps.c"

// TestKillAtEveryRealStep plays each operation a few times on real instances, under load, to find its
// messages. Then, for each stage of each message and for each party, it plays it on a new chip, and sends
// that party SIGKILL while the instance that has the message stands at that stage. The guest checks the promises.
func TestKillAtEveryRealStep(t *testing.T) {
	b, guest := rookery(t), compile(t, crossCompiler, stepsGuest)
	for place, s := range slices.Concat(scenes, sideBySide) {
		t.Run(s.name, func(t *testing.T) {
			if settings[s.name].prompt && !*prompt {
				t.Skip("it needs -prompt. The simulator's TestKillAtEveryStep plays it always")
			} else if place >= len(scenes) {
				t.Parallel()
			}
			usual, rare := s.discover(t, b, guest)
			t.Logf("the messages are:\n%s\nand at times:\n%s", strings.Join(usual, "\n"), strings.Join(rare, "\n"))
			kills := s.kills(slices.Concat(usual, rare))
			kills = append(kills, s.keeperKills(slices.Concat(usual, rare))...)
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
	expected := usual
	if settings[s.name].prompt {
		expected = slices.Concat(usual, rare)
	}
	has := func(text string) bool {
		return slices.ContainsFunc(expected, func(message string) bool { return strings.Contains(message, text) })
	}
	for id, party := range s.parties {
		if id != theOther && !has(fmt.Sprint("k", id)) {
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
}

func (k kill) name(s scene) string {
	return fmt.Sprintf("%s is %s, kill the %s%s", k.message, k.stage, cmp.Or(s.parties[k.victim], "keeper"),
		map[bool]string{true: " for good"}[k.staysDown])
}

func (s scene) kills(messages []string) (all []kill) {
	for _, message := range messages {
		for _, stage := range replica.Stages {
			for _, victim := range slices.Sorted(maps.Keys(s.parties)) {
				all = append(all, kill{message, stage, victim, false}, kill{message, stage, victim, true})
			}
		}
	}
	return all
}

// keepers has one that holds a backup of every party's log. On several hosts none does, so it has that of each.
func (s scene) keepers() map[int]string {
	first, keepers := settings[s.name].size(), map[int]string{}
	for host := range max(1, settings[s.name].hosts) {
		keepers[first+host] = "keeper"
	}
	return keepers
}

// keeperKills ends a backup at each step of a commit that waits for its disk.
func (s scene) keeperKills(messages []string) []kill {
	return scene{parties: s.keepers()}.kills(messages)
}

// play runs the scene on a new chip, which must be whole again afterwards.
func (s scene) play(t *testing.T, b rig.Binary, guest string, k kill) *tripwire {
	w, setting := newTripwire(t, k, s.stamps), settings[s.name]
	w.only, w.gathers = setting.only, setting.gathers
	chip, down := setting.up(t, w.attach(b))
	defer down()
	instances := status(t, chip).All()
	w.arm(func(step replica.Step) error {
		if k.victim == theOther {
			k.victim = int(step.From + step.To - 1)
		}
		return k.strike(t, chip, instances[k.victim].PID)
	})

	load := begin(t, on(t, chip, "exec", "--via", fmt.Sprint(loadKernel), guest, "load"))
	load.await("loaded\n")
	job := begin(t, on(t, chip, "exec", guest, cmp.Or(setting.guest, s.name), "live"))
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

func (s setting) up(t *testing.T, b rig.Binary) (chip *rig.Chip, down func()) {
	durability := "crash"
	if s.synced {
		durability = "power"
	}
	flags := append([]string{"--durability", durability}, s.flags...)
	switch {
	case s.hosts > 1:
		hosts, _, _ := startMembersOf(t, b, s.hosts, s.cores, flags...)
		chip = hosts[1] // the one that is known to be ready
		awaitWhole(t, chip)
		return chip, func() { run(t, on(t, chip, "down")) }
	case s.cores != "":
		file := filepath.Join(t.TempDir(), "chip.toml")
		must(0, os.WriteFile(file, []byte(s.cores), 0o600))(t)
		flags = append(flags, "--chip", file)
	default:
		flags = append(flags, "--kernels", fmt.Sprint(s.size()))
	}
	chip = must(b.Up(within(t, 1), flags...))(t)
	return chip, func() { must(0, chip.Down())(t) }
}

// strike returns when the process is gone.
func (k kill) strike(t *testing.T, chip *rig.Chip, pid int) error {
	if k.staysDown {
		_, err := chip.Do(within(t, 1), "fault", "kill", fmt.Sprint(k.victim))
		return err
	}
	victim := must(rig.Hold(pid))(t)
	err := victim.Kill()
	if err == nil && !eventually(func() bool { return victim.Signal(syscall.Signal(0)) != nil }) {
		err = fmt.Errorf("process %d does not end", pid)
	}
	return err
}
