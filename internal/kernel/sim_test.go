package kernel_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/storage/image"
	"rookery/internal/tuning"
)

// program is a guest, as the only file of an image.
type program struct {
	disk  image.MemoryDisk
	image image.Hash
	root  image.Hash // the image, with the mount points that every job has
}

func compile(t testing.TB, source string, flags ...string) *program {
	t.Helper()
	path := filepath.Join(t.TempDir(), "guest")
	out, err := exec.Command("riscv64-linux-gnu-gcc", append(flags, "-O2", "-Wall", "-Werror", "-static", "-pthread", "-o", path, source, "-lm")...).CombinedOutput()
	if err != nil {
		t.Fatalf("compiling %s (./test.sh installs the compiler): %v\n%s", source, err, out)
	}
	binary, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	p := new(program)
	p.image = p.disk.PutFiles(map[string][]byte{"guest": binary})
	root := image.BuilderOf(p.disk.Tree(p.image), image.Root)
	for _, point := range fs.FixedMountPoints {
		root.MakeDirectories(point)
	}
	p.root = p.disk.PutTree(root)
	return p
}

func (p *program) config(kernels, leastMoves int) node.Config {
	config := node.Config{UserCounters: true, Image: p.image, LeastMoves: leastMoves}
	for range kernels {
		config.Cores = append(config.Cores, node.Core{Type: "test", Hertz: 1e9, Memory: 1 << 30})
	}
	return config
}

// factory gives quick paths to every other copy of a kernel, so the simulator's replays compare them with the general ones.
func (p *program) factory(kernels, leastMoves int) machine.Factory {
	return p.factoryOf(p.config(kernels, leastMoves))
}

func (p *program) factoryOf(config node.Config) machine.Factory {
	return p.factoryWithout(config, tuning.Set{})
}

func switchesOf(copy uint32, without tuning.Set) *tuning.Board {
	if copy%2 == 0 {
		without[tuning.QuickPaths] = true
	}
	return tuning.Without(without)
}

func (p *program) factoryWithout(config node.Config, without tuning.Set) machine.Factory {
	copies := make([]atomic.Uint32, len(config.Cores))
	return func(id int, send machine.Send) machine.Machine {
		return kernel.New(config, id, kernel.Host{Disk: &p.disk, Switches: switchesOf(copies[id].Add(1), without)}, send)
	}
}

// start begins a job, and returns a function that waits for it to print "ok" and exit with 0.
func start(chip *sim.Chip, args ...string) (func() error, error) {
	return startExpecting(chip, "ok\n", args...)
}

func startExpecting(chip *sim.Chip, want string, args ...string) (func() error, error) {
	return startJob(chip, want, message.Start{Args: append([]string{"/guest"}, args...)})
}

// runSilent runs a job that must print nothing and exit with 0.
func runSilent(t *testing.T, chip *sim.Chip) {
	t.Helper()
	finish, err := startExpecting(chip, "")
	if err == nil {
		err = finish()
	}
	if err != nil {
		t.Fatal(err)
	}
}

func startJob(chip *sim.Chip, want string, job message.Start) (func() error, error) {
	client, err := chip.Attach(0, sim.AnyInstance)
	if err != nil {
		return nil, err
	}
	return startOn(client, want, job), nil
}

func startOn(client *sim.Client, want string, job message.Start) func() error {
	client.Send(codec.Append(nil, job))
	return func() error {
		var output []byte
		for {
			payload, err := client.Recv()
			if err != nil {
				return fmt.Errorf("%w; the guest had printed %q", err, output)
			}
			switch m, _ := codec.Decode(payload); m := m.(type) {
			case message.Data:
				output = append(output, m.Bytes...)
			case message.Refused:
				return errors.New(m.Reason)
			case message.Exited:
				if m != (message.Exited{}) || string(output) != want {
					return fmt.Errorf("the guest ended with %+v, and printed %q", m, output)
				}
			case message.Done:
				return client.Close()
			}
		}
	}
}

func nodesOf(chip *sim.Chip, kernels int) []*node.Node {
	var nodes []*node.Node
	for id := range kernels {
		k, running := chip.Machine(id).(*kernel.Kernel)
		if !running {
			return nil
		}
		nodes = append(nodes, k.Node())
	}
	return nodes
}

// threadsOf says where every thread is, to explain a hang.
func threadsOf(nodes []*node.Node) (text string) {
	for _, n := range nodes {
		for _, p := range proc.Of(n).Processes() {
			for _, t := range p.Threads() {
				r := &t.Registers
				text += fmt.Sprintf("kernel %d: thread %d of %d: pc %#x, a7 %d, a0 %#x, in the kernel: %t, fetching: %t\n",
					n.ID, t.TID, p.PID, r.PC, r.X[17], r.X[10], t.Task.Busy(), t.Task.Fetching())
			}
		}
	}
	return text
}

// cores has a place for each simulation that is running. All tests share it, so one fills the cores that another's last seeds leave idle.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

func onACore(run func() error) error {
	cores <- struct{}{}
	defer func() { <-cores }()
	return run()
}

var leastWidth = flag.Int("width", 0, "try the seeds that a host with so many cores would, if this one has fewer")

// eachSeed runs a scenario on many seeds, side by side, and names those that fail.
func eachSeed(t *testing.T, perCore int, scenario func(seed uint64) error) {
	if testing.Short() {
		perCore = 1
	}
	width := max(runtime.NumCPU(), *leastWidth)
	first, count := seeds.Span(1, perCore*width)
	next, last := new(atomic.Uint64), first+uint64(count)-1
	next.Store(first - 1)
	var workers sync.WaitGroup
	for range width {
		workers.Go(func() {
			for seed := next.Add(1); seed <= last && !t.Failed(); seed = next.Add(1) {
				if err := onACore(func() error { return scenario(seed) }); err != nil {
					t.Errorf("repeat with -run %s -seed %d: %v", t.Name(), seed, err)
				}
			}
		})
	}
	workers.Wait()
}

// eachCase runs the cases of a file of guest/tests in turn, one for each seed.
func eachCase(t *testing.T, subject string, perCore int, run trial) {
	t.Run(subject, func(t *testing.T) {
		t.Parallel()
		eachSeed(t, perCore, casesOf(t, subject, run))
	})
}

// A trial runs one case. round counts the times that the case has come up before.
type trial func(guest *program, name string, seed uint64, round int) error

func casesOf(t *testing.T, subject string, run trial, flags ...string) func(seed uint64) error {
	path := "../../guest/tests/" + subject + ".c"
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	guest, cases := compile(t, path, flags...), caseName.FindAllStringSubmatch(string(source), -1)
	return func(seed uint64) error {
		name := cases[int(seed)%len(cases)][1]
		if err := run(guest, name, seed, int(seed)/len(cases)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	}
}

// TestInvariants checks the whole chip after every event, and that nothing is left at the end. The
// simulator also replays each kernel's log with other slices, and saves and loads it at random.
func TestInvariants(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/churn.c")
	eachSeed(t, 32, func(seed uint64) error {
		kernels := 2 + int(seed%4)
		var chip *sim.Chip
		var audited uint64
		chip = sim.New(sim.Options{
			Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, int(seed%3)*2000),
			AfterStep: func() error {
				nodes, ticks := nodesOf(chip, kernels), uint64(0)
				for _, n := range nodes {
					ticks += n.Ticks
				}
				if ticks == audited {
					return nil // no kernel has done anything
				}
				audited = ticks
				return errors.Join(vm.Audit(nodes), proc.Audit(nodes))
			},
		})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), "40")
		if err != nil {
			return err
		}
		if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
			return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
		}
		for _, n := range nodesOf(chip, kernels) {
			if used, left := vm.Of(n).Used(), proc.Of(n).Leftovers(); used != 0 || left != 0 {
				return fmt.Errorf("kernel %d is left with %d bytes of frames and %d records of processes", n.ID, used, left)
			}
		}
		return nil
	})
}

// TestGuestSurvivesFaults runs the same guest while instances crash, pause, lose their disks and are cut off.
func TestGuestSurvivesFaults(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/churn.c")
	eachSeed(t, 4, func(seed uint64) error {
		kernels := 3 + int(seed%3)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0), Lossy: seed%2 == 0})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), "200")
		if err != nil {
			return err
		}
		chip.Chaos(3 * time.Second)
		return finish()
	})
}

func TestEveryTypeCanBeSaved(t *testing.T) {
	t.Parallel()
	if err := codec.Check(); err != nil {
		t.Fatal(err)
	}
}

// A parent that ends lists its children in its group, and some of them have just ended too.
func TestNoGroupOutlivesItsMembers(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/orphans.c")
	eachSeed(t, 4, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: seed, Factory: guest.factory(sceneKernels, 0)})
		defer chip.Close()
		finish, err := startExpecting(chip, "")
		if err != nil {
			return err
		}
		return errors.Join(finish(), chip.RunFor(time.Second), leftovers(chip))
	})
}
