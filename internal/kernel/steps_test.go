package kernel_test

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
)

// -every-event adds kills that differ only in when the others notice. It is off because it takes over three times as many runs; no
// gain was measured. Turn it on after a change to how failures are noticed. See journal/audit.md.
var everyEvent = flag.Bool("every-event", false, "TestKillAtEveryStep also kills after the events of other instances")

// A scene is one operation of testdata/steps.c, and the instances that have a part in it.
type scene struct {
	name  string
	roles []role
}

type role struct {
	name     string
	instance int
}

var (
	movers   = []role{{"source", 1}, {"destination", 2}}
	holders  = []role{{"caller", 0}, {"home", 1}, {"writing holder", 2}, {"reading holder", 3}}
	lenders  = []role{{"home", 0}, {"holder", 1}}
	partners = []role{{"home", 0}, {"first partner", 1}, {"second partner", 2}}
	reliers  = []role{{"home", 0}, {"relying holder", 1}, {"old shard", 2}, {"caller", 3}}
	// A forced move goes wherever the source has been invited.
	rovers = []role{{"source", 1}, {"first partner", 2}, {"second partner", 3}, {"third partner", 0}}
	scenes = []scene{
		{"process", movers}, {"thread", append(movers, role{"home", 0})}, {"revoke", holders}, {"unmap", holders}, {"block", lenders}, {"loan", lenders},
		{"reserve", lenders}, {"pair", partners}, {"stream", lenders}, {"mode", lenders}, {"name", lenders}, {"offer", lenders}, {"vacancy", lenders}, {"series", rovers},
		{"aside", lenders}, {"brief", lenders}, {"prefix", append(lenders, role{"new shard", 2})}, {"run", lenders}, {"reliance", reliers}, {"stores", lenders}, {"scan", lenders}, {"watch", append(lenders, role{"bystander", 2})},
		{"allowance", []role{{"borrower", 1}, {"first lender", 2}, {"second lender", 3}, {"third lender", 0}}}, {"atomic", []role{{"home", 0}, {"asker", 1}}},
		{"lodging", partners}, {"enclosure", partners}, {"escort", append(lenders, role{"shard", 2})}, {"advance", lenders}, {"reliance-slow", reliers[:1]}, {"reliance-slower", reliers[:1]},
	}
)

const sceneKernels = 4

// farShard has the scenes in which the caller is far away until the rename has set out, and the old shard this far from then on.
// So the chmod finds the rename under way, which is otherwise up to the seed. The other kernels' commits may go through the
// shard's instance, so only the longer delay would let a chmod that does not wait return first.
var farShard = map[string]time.Duration{"reliance-slow": 20 * time.Millisecond, "reliance-slower": 150 * time.Millisecond}

// shows has a kind of message that some scenes must have between their stamps, or the short cut was not taken.
var shows = map[string]string{"aside": "caps.recallBlock", "brief": "caps.blockReturned", "prefix": "*fs.moveLent", "run": "vm.acquireRun", "stores": "fs.unprotect", "allowance": "kernel.askLoan", "atomic": "*vm.remoteAtomic",
	"lodging": "caps.leaving", "advance": "caps.recallAdvance", "escort": "*caps.escortBack", "enclosure": "vm.loansEnded"}

// config is the chip that a scene needs.
func (s scene) config(guest *program) node.Config {
	switch s.name {
	case "series":
		return guest.config(sceneKernels, 4000)
	case "atomic":
		return guest.config(16, 0)
	case "allowance":
		config := guest.config(sceneKernels, 0)
		for id := range config.Cores {
			config.Cores[id].Share = 2 << 20
		}
		return config
	}
	return guest.config(sceneKernels, 0)
}

// A kill ends an instance after the simulator's event of that number, and restarts it after a while.
type kill struct {
	role
	event int
	down  time.Duration
}

// A take is what happened in one playing of a scene.
type take struct {
	begin, end int // the events in which the guest made its stamps
	// steps are each instance's own events, from begin to end.
	steps [sceneKernels][]int
	// atHome says that the operation returned on its process's home.
	atHome bool
	// shown says that the scene's kind of message was sent.
	shown bool
}

// TestKillAtEveryStep plays each operation once, to list the steps of each instance: every frame, timer
// and piece of work, and so every commit. Then, for each step of each role, it plays it again from the
// same seed, and kills that instance exactly there. The guest checks the promises.
func TestKillAtEveryStep(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/steps.c")
	for _, s := range scenes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			calm, err := s.play(guest, kill{})
			if err != nil || calm.begin == 0 || calm.end <= calm.begin || calm.atHome == (s.name == "thread") {
				t.Fatalf("with no fault: %v (events %d to %d, at home: %t)", err, calm.begin, calm.end, calm.atHome)
			}
			if kind := shows[s.name]; kind != "" && !calm.shown {
				t.Fatalf("with no fault there is no %s", kind)
			}
			kills, queue := s.kills(calm), make(chan kill)
			t.Logf("%d events, %d kills", calm.end-calm.begin+1, len(kills))
			var workers sync.WaitGroup
			for range runtime.NumCPU() {
				workers.Go(func() {
					for k := range queue {
						var got take
						err := onACore(func() (err error) {
							got, err = s.play(guest, k)
							return err
						})
						if err == nil && (got.begin != calm.begin || got.end < k.event) {
							err = fmt.Errorf("the kill missed the operation, which took events %d to %d", got.begin, got.end)
						}
						if err != nil {
							t.Errorf("the %s, killed for %v after event %d of %d to %d: %v", k.name, k.down, k.event, calm.begin, calm.end, err)
						}
					}
				})
			}
			for i := 0; i < len(kills) && !t.Failed(); i++ {
				queue <- kills[i]
			}
			close(queue)
			workers.Wait()
		})
	}
}

// kills lists the runs. An instance is back either at once, or long after its kernel was taken over.
func (s scene) kills(calm take) (kills []kill) {
	for _, r := range s.roles {
		for event := calm.begin; event <= calm.end; event++ {
			if *everyEvent || event == calm.begin || event == calm.end || slices.Contains(calm.steps[r.instance], event) {
				kills = append(kills, kill{r, event, time.Millisecond}, kill{r, event, time.Second})
			}
		}
	}
	if *everyEvent || !testing.Short() && max(runtime.NumCPU(), *leastWidth) >= 8 {
		return kills
	}
	var few []kill
	for i := 0; i < len(kills); i += 7 {
		few = append(few, kills[i])
	}
	return few
}

// play runs the scene until the guest has passed, the chip is whole, and nothing of the guest is left.
func (s scene) play(guest *program, k kill) (got take, err error) {
	var chip *sim.Chip
	var handled [sceneKernels]int
	seed, _ := seeds.Span(1, 1)
	config := s.config(guest)
	event, kernels, factory := 1, len(config.Cores), guest.factoryOf(config)
	chip = sim.New(sim.Options{
		Kernels: kernels, Seed: seed,
		Factory: func(id int, send machine.Send) machine.Machine {
			m := factory(id, func(to machine.Peer, payload []byte) {
				if k.event == 0 && got.begin != 0 && got.end == 0 && !to.IsClient() && shows[s.name] != "" {
					got.shown = got.shown || fmt.Sprintf("%T", nodetest.BodyOf(payload)) == shows[s.name]
				}
				if farShard[s.name] > 0 && !to.IsClient() && id == 1 && fmt.Sprintf("%T", nodetest.BodyOf(payload)) == "*fs.moveFrom" {
					chip.DelayFrom(farShard[s.name], 2)
				}
				send(to, payload)
			}).(*kernel.Kernel)
			m.Node().Stamp = func(args [4]uint64, _ uint64) { got.stamp(m.Node(), args[0], event) }
			return m
		},
		AfterStep: func() error {
			for id, before := range handled {
				if handled[id] = chip.Handled(id); handled[id] != before && got.begin != 0 && got.end == 0 {
					got.steps[id] = append(got.steps[id], event)
				}
			}
			if event == k.event {
				chip.Kill(k.instance)
				chip.After(k.down, func() { chip.Restart(k.instance) })
			}
			event++
			return nil
		},
	})
	defer chip.Close()
	if farShard[s.name] > 0 {
		chip.DelayFrom(5*time.Millisecond, 3)
	}
	operation, _, _ := strings.Cut(s.name, "-")
	finish, err := start(chip, operation)
	if err != nil {
		return got, err
	}
	if err := errors.Join(finish(), chip.RunUntil(chip.Whole)); err != nil {
		return got, fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
	if err := chip.RunUntil(func() bool { return leftovers(chip) == nil }); err != nil {
		return got, errors.Join(err, leftovers(chip))
	}
	return got, nil
}

// stamp notes the first time that the guest makes each stamp. Later ones are replays.
func (got *take) stamp(n *node.Node, which uint64, event int) {
	const begin, end = 1, 2
	switch {
	case which == begin && got.begin == 0:
		got.begin = event
	case which == end && got.end == 0:
		got.end, got.atHome = event, proc.Of(n).Current.Process.Home == n.ID
	}
}

func leftovers(chip *sim.Chip) error {
	for id := range sceneKernels {
		k, used := chip.Machine(id).(*kernel.Kernel)
		if !used {
			continue // it has had no window
		}
		if bytes, left := vm.Of(k.Node()).Used(), proc.Of(k.Node()).Leftovers(); bytes != 0 || left != 0 {
			return fmt.Errorf("kernel %d is left with %d bytes of frames and %d records of processes", id, bytes, left)
		}
	}
	return nil
}
