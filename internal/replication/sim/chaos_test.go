package sim_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

var (
	enough    = flag.Int64("failures", 5, "after how many failures TestChaos stops")
	uncounted = flag.String("uncounted", "", "a failure with this text does not count towards those")
)

// load keeps a few random jobs going on each of its clients, and checks their answers.
type load struct {
	chip    *sim.Chip
	rand    *rand.Rand
	clients []*sim.Client
	via     int               // the instance that the first client talks through
	pending map[uint64][]byte // the cargo of each job that is not answered
	next    uint64
	done    int
	stopped bool
	err     error
}

func startLoad(chip *sim.Chip, seed uint64, kernels int) (*load, error) {
	l := &load{chip: chip, rand: rand.New(rand.NewPCG(seed, 3)), pending: map[uint64][]byte{}}
	for i := range 3 {
		kernel, via := l.rand.IntN(kernels), sim.AnyInstance
		if i == 0 {
			via = l.rand.IntN(kernels)
			l.via = via
		}
		client, err := chip.Attach(kernel, via)
		if err != nil {
			return nil, err
		}
		var count uint64
		client.OnMessage = func(payload []byte) {
			a, err := toy.DecodeAnswer(payload)
			if cargo, ok := l.pending[a.ID]; err != nil || !ok || !bytes.Equal(cargo, a.Cargo) || a.Count <= count {
				l.err = fmt.Errorf("wrong answer to job %d (%v), count %d after %d", a.ID, err, a.Count, count)
			}
			delete(l.pending, a.ID)
			l.done, count = l.done+1, a.Count
			l.submitLater(client)
		}
		l.clients = append(l.clients, client)
		l.submitLater(client)
		l.submitLater(client)
	}
	return l, nil
}

func (l *load) submitLater(client *sim.Client) {
	l.chip.After(time.Duration(l.rand.Int64N(int64(time.Second)>>l.rand.IntN(6))), func() {
		if l.stopped {
			return
		}
		l.next++
		job := toy.Job{
			ID: l.next, Hops: l.rand.IntN(8), Ticks: l.rand.Uint64N(100_000_000 >> l.rand.IntN(20)),
			Pages: l.rand.IntN(100 >> l.rand.IntN(7)), Cargo: bytes.Repeat([]byte{byte(l.next)}, l.rand.IntN(100_000>>l.rand.IntN(17))),
		}
		if l.rand.IntN(4) == 0 {
			job.Sleep = l.rand.Int64N(int64(200 * time.Millisecond))
		}
		l.pending[job.ID] = job.Cargo
		client.Send(job.Encode())
	})
}

// finish waits for every answer, and for the chip to be whole.
func (l *load) finish() error {
	l.stopped = true
	if err := l.chip.RunUntil(func() bool { return len(l.pending) == 0 }); err != nil {
		return fmt.Errorf("%d jobs are not answered: %w", len(l.pending), err)
	}
	for _, client := range l.clients {
		if err := client.Close(); err != nil {
			return fmt.Errorf("a client cannot detach: %w", err)
		}
	}
	if err := l.chip.RunUntil(l.chip.Whole); err != nil {
		return fmt.Errorf("the chip does not become whole: %w", err)
	}
	return l.err
}

func chaos(seed uint64, logf func(string, ...any)) (frames int, err error) {
	kernels := []int{3, 3, 3, 4, 5, 5, 7, 8, 9, 9, 12, 1, 2}[seed%13]
	return chaosOn(sim.Options{
		Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf,
		Unsynced: seed%2 == 0, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
	})
}

func chaosOn(opts sim.Options) (frames int, err error) {
	chip, seed, kernels, logf := sim.New(opts), opts.Seed, opts.Kernels, opts.Logf
	defer chip.Close()
	defer func() {
		for id := 0; err != nil && logf != nil && id < chip.Layout().Instances(); id++ {
			logf("instance %d: %+v", id, chip.Status(id))
		}
	}()
	l, err := startLoad(chip, seed, kernels)
	if err != nil {
		return 0, err
	}
	const stormy = 10 * time.Second
	chip.Chaos(stormy)
	if err := chip.RunFor(stormy); err != nil {
		return 0, err
	}
	err = l.finish()
	return chip.Frames(), err
}

// TestChaos is the main test of the survival layer. To look into a failure: go test -run Chaos -seed N -v.
func TestChaos(t *testing.T) {
	t.Parallel()
	usual := 6*runtime.NumCPU() + 40
	if testing.Short() {
		usual = 13
	}
	inParallel(t, usual, chaos)
}

// TestChaosWithKeepers is TestChaos on chips that have keepers, at each durability.
func TestChaosWithKeepers(t *testing.T) {
	t.Parallel()
	usual := 2*runtime.NumCPU() + 12
	if testing.Short() {
		usual = 4
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := 8 + int(seed%5)
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf,
			Unsynced: seed%4 != 0, Turns: seed%8 >= 4, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}

// TestChaosRunningAhead is TestChaos as between hosts, mostly with keepers to relay the mail.
func TestChaosRunningAhead(t *testing.T) {
	t.Parallel()
	usual := 2*runtime.NumCPU() + 12
	if testing.Short() {
		usual = 4
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 9, 3, 10, 8}[seed%5]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, FarApart: true,
			Unsynced: seed%4 != 0, Turns: seed%8 >= 4, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}

// TestChaosAheadOfSyncs has seats that sync each entry, with no frames at leisure.
func TestChaosAheadOfSyncs(t *testing.T) {
	t.Parallel()
	usual := runtime.NumCPU() + 8
	if testing.Short() {
		usual = 2
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 9, 3, 1, 5}[seed%5]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf,
			Turns: seed%8 >= 4, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}

// TestChaosWithLateSyncs is TestChaos with durability "power" on one host, whose entries are synced beside the loop.
func TestChaosWithLateSyncs(t *testing.T) {
	t.Parallel()
	usual := runtime.NumCPU() + 8
	if testing.Short() {
		usual = 4
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 9, 3, 1, 5}[seed%5]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, Gated: true,
			Frail: seed%4 == 0 && kernels > 1, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}

// hurrying is a toy of which some messages are urgent. If it is paced, it says that timers start its work, so that its kernel lets mail gather.
type hurrying struct {
	machine.Machine
	paced bool
}

func hurryingFactory(kernels int, paced func(id int) bool) machine.Factory {
	return func(id int, send machine.Send) machine.Machine {
		return hurrying{toy.Factory(kernels, false)(id, func(to machine.Peer, payload []byte) {
			if !to.IsClient() {
				payload = slices.Insert(payload, 0, byte(xxh3.Hash(payload))&machine.UrgentBit)
			}
			send(to, payload)
		}), paced(id)}
	}
}

func (m hurrying) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	inputs = slices.Clone(inputs)
	for i, in := range inputs {
		if !in.From.IsClient() && len(in.Payload) > 0 {
			inputs[i].Payload = in.Payload[1:]
		}
	}
	m.Machine.Apply(now, set, seed, inputs)
}

func (m hurrying) Hints() machine.Hints {
	h := m.Machine.Hints()
	h.Paced = m.paced
	return h
}

// TestChaosOnPaths is TestChaos with paths of one to three relays, and with some kernels that have slack.
func TestChaosOnPaths(t *testing.T) {
	t.Parallel()
	usual := 2*runtime.NumCPU() + 12
	if testing.Short() {
		usual = 5
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{5, 8, 4, 7, 3}[seed%5]
		factory := hurryingFactory(kernels, func(id int) bool { return uint64(id)%3 != seed%4 })
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: factory, Logf: logf,
			Unsynced: seed%2 == 0, Gated: seed%4 == 1, Turns: seed%8 >= 4, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}

func inParallel(t *testing.T, usual int, chaos func(seed uint64, logf func(string, ...any)) (int, error)) {
	if seed, alone := seeds.Only(); alone {
		if _, err := chaos(seed, t.Logf); err != nil {
			t.Fatal(err)
		}
		return
	}
	first, count := seeds.Span(1, usual)
	var next, failures atomic.Int64
	fail := func(err error) {
		if t.Error(err); *uncounted == "" || !strings.Contains(err.Error(), *uncounted) {
			failures.Add(1)
		}
	}
	var wg sync.WaitGroup
	// The first seeds are all run, so that what is reported does not depend on which worker starts first.
	workers := int64(runtime.GOMAXPROCS(0))
	for range workers {
		wg.Go(func() {
			for n := next.Add(1); n <= int64(count) && (n <= workers || failures.Load() < *enough); n = next.Add(1) {
				seed := first + uint64(n-1)
				func() {
					defer func() {
						if p := recover(); p != nil {
							fail(fmt.Errorf("seed %d: panic: %v", seed, p))
						}
					}()
					if _, err := chaos(seed, nil); err != nil {
						fail(err)
					}
				}()
			}
		})
	}
	wg.Wait()
}

func TestSeedRepeats(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		first, _ := chaos(seed, nil)
		if second, _ := chaos(seed, nil); first != second || first == 0 {
			t.Errorf("seed %d sent %d frames, and then %d", seed, first, second)
		}
	}
}
