package kernel_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/queue"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// A promising is a chip whose jobs follow scripts (testdata/promised.c), and must all end well.
type promising struct {
	*sim.Chip
	pools   message.Regroup
	version int
	ends    []func() error
	err     error
	// indebted says that some kernel has been in debt.
	indebted bool
}

func newPromising(guest *program, pools message.Regroup, options sim.Options) *promising {
	c, config := &promising{pools: pools}, guest.config(len(pools.Of), 0)
	for id := range config.Cores {
		config.Cores[id].Pool, config.Cores[id].Share = pools.Of[id], pools.Shares[id]
	}
	options.Kernels, options.Factory, options.Patience = len(pools.Of), guest.factoryOf(config), 5*time.Minute
	options.AfterStep = func() error {
		c.indebted = c.indebted || slices.ContainsFunc(c.nodes(), isInDebt)
		return nil
	}
	c.Chip = sim.New(options)
	return c
}

func isInDebt(n *node.Node) bool { return vm.Of(n).Debt() > 0 }

// nodes leaves out the kernels that are not running, or have yet to be sent anything.
func (c *promising) nodes() (nodes []*node.Node) {
	for id := range c.pools.Of {
		if k, running := c.Machine(id).(*kernel.Kernel); running {
			nodes = append(nodes, k.Node())
		}
	}
	return nodes
}

func (c *promising) note(err error) { c.err = errors.Join(c.err, err) }

// begin takes a limit in KiB, or 0, and steps with commas between them.
func (c *promising) begin(anchor int, limit uint64, script string) *sim.Client {
	client, err := c.Attach(anchor, sim.AnyInstance)
	if c.note(err); err != nil {
		return nil
	}
	finish := startOn(client, "ok\n", message.Start{Args: strings.Split("/guest, "+script, ", "), Memory: limit << 10})
	c.ends = append(c.ends, func() error {
		if err := finish(); err != nil {
			return fmt.Errorf("%q on kernel %d, with a limit of %d: %w", script, anchor, limit, err)
		}
		return nil
	})
	c.note(c.RunFor(100 * time.Millisecond)) // or the next could overtake it
	return client
}

// tell sends kernel 0 a command.
func (c *promising) tell(command any) {
	steward, err := c.Attach(0, sim.AnyInstance)
	if c.note(err); err == nil {
		steward.Send(codec.Append(nil, command))
	}
}

// regroup returns when every kernel has the pools.
func (c *promising) regroup(pools message.Regroup) {
	c.tell(pools)
	c.pools, c.version = pools, c.version+1
	c.note(c.RunUntil(func() bool {
		return len(c.nodes()) == len(pools.Of) && !slices.ContainsFunc(c.nodes(), func(n *node.Node) bool { return n.Pools.Version != c.version })
	}))
}

func (c *promising) awaitJobs() {
	for ; len(c.ends) > 0 && c.err == nil; c.ends = c.ends[1:] {
		c.note(c.ends[0]())
	}
}

// end sees that no debt is left, and that each pool has just its shares.
func (c *promising) end() error {
	defer c.Close()
	if c.awaitJobs(); c.err != nil {
		return fmt.Errorf("%w\n%s", c.err, threadsOf(c.nodes()))
	}
	c.note(c.RunFor(5 * time.Second))
	c.note(c.RunUntil(func() bool { return c.Whole() && !slices.ContainsFunc(c.nodes(), isInDebt) }))
	surplus := make([]int64, len(c.pools.Of))
	for _, n := range c.nodes() {
		surplus[c.pools.Of[n.ID]] += int64(vm.Of(n).Allowance() - c.pools.Shares[n.ID])
	}
	if slices.Min(surplus) != 0 || slices.Max(surplus) != 0 {
		c.note(fmt.Errorf("the pools have %d more than their shares", surplus))
	}
	return c.err
}

// poolsOf gives each kernel so many MiB.
func poolsOf(mib uint64, of ...int) message.Regroup {
	return message.Regroup{Of: of, Shares: slices.Repeat([]uint64{mib << 20}, len(of))}
}

// drawPools puts six kernels on up to four hosts, which differ by up to eight times. No host is quite as in another version.
func drawPools(random *rand.Rand, version int) (pools message.Regroup) {
	const kernels = 6
	hosts, counts := 1+random.IntN(4), [4]uint64{}
	for range kernels {
		host := random.IntN(hosts)
		pools.Of, counts[host] = append(pools.Of, host), counts[host]+1
	}
	var sizes [4]uint64
	for host := range sizes {
		sizes[host] = max(2<<20<<random.IntN(4), counts[host]<<20)
	}
	for _, host := range pools.Of {
		pools.Shares = append(pools.Shares, sizes[host]/counts[host]+uint64(version))
	}
	return pools
}

// fill begins jobs whose peaks come to most of each pool. They all have those at once, after the last has been told to go on.
func (c *promising) fill(random *rand.Rand) {
	const forProcess = 320 // KiB, for its stack, its data, its records and those of a fork
	for pool := range len(c.pools.Of) {
		var kernels []int
		var kib uint64
		for id, of := range c.pools.Of {
			if of == pool {
				kernels, kib = append(kernels, id), kib+c.pools.Shares[id]>>10
			}
		}
		if len(kernels) == 0 {
			continue
		}
		jobs, some := 1+random.Uint64N(min(3, kib>>11)), func() int { return kernels[random.IntN(len(kernels))] }
		part := kib * (100 - random.Uint64N(4)*random.Uint64N(10)) / 100 / jobs
		for range jobs {
			anchor, peak := some(), part-forProcess
			first := peak / 8 * (1 + random.Uint64N(6)) &^ 3
			rest := (peak - first) &^ 3
			script := fmt.Sprintf("pin %d, take %d, take %d, free, await 0", anchor, first, rest*random.Uint64N(2)+4)
			if random.IntN(3) == 0 { // before any move, after which a fork would be born on another kernel, and bring a copy of the heap
				script += fmt.Sprintf(", fork %d", rest)
			}
			for range 3 {
				script += [...]string{
					fmt.Sprintf(", take %d, sleep 300, free", rest), fmt.Sprintf(", read %d", rest),
					fmt.Sprintf(", move %d", some()), fmt.Sprintf(", write %d", min(rest, kib/32)), ", sleep 700",
				}[random.IntN(5)]
			}
			c.begin(anchor, part*random.Uint64N(2), script+fmt.Sprintf(", take %d, sleep 1500", rest))
		}
	}
}

// Jobs that fit the hosts under which they began all live, whatever becomes of those, in every other round with instances failing.
// One that takes without end is killed, however old it is.
func TestWhatFittedLives(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/promised.c")
	eachSeed(t, 2, func(seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newPromising(guest, drawPools(random, 0), sim.Options{Seed: seed})
		c.begin(0, 0, fmt.Sprintf("await 1, pin %d, hog", random.IntN(len(c.pools.Of))))
		oldHog := c.ends[0]
		c.ends = nil
		c.fill(random)
		for range random.IntN(3) {
			c.note(c.RunFor(time.Duration(random.IntN(1000)) * time.Millisecond))
			if c.regroup(drawPools(random, c.version+1)); random.IntN(2) == 0 {
				c.fill(random)
			}
		}
		c.regroup(drawPools(random, c.version+1)) // so that the next is in a cohort of its own
		c.begin(random.IntN(len(c.pools.Of)), 0, "post 0, sleep 500, hog")
		if seed%2 == 1 {
			c.Chaos(2 * time.Second)
		}
		c.awaitJobs()
		c.begin(0, 0, "post 1")
		c.ends = append(c.ends, oldHog)
		return c.end()
	})
}

// Each script once had a job killed. All take their pools into debt.
func TestPromisesAreKept(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/promised.c")
	apart, merged := poolsOf(6, 0, 0, 1, 1), poolsOf(3, 0, 0, 0, 0)
	for name, scene := range map[string]func(c *promising){
		"limits that fill a pool": func(c *promising) {
			c.begin(0, 6<<10, "pin 0, take 5800, sleep 2000")
			c.begin(1, 6<<10, "pin 1, take 5800, sleep 2000")
		},
		"a job with a limit on another host": func(c *promising) {
			c.begin(0, 11<<10, "pin 0, take 10000, sleep 2000")
			c.begin(2, 11<<10, "pin 1, take 10000")
		},
		"the same beside one with none": func(c *promising) {
			c.begin(0, 0, "pin 0, take 10000, sleep 2000")
			c.begin(2, 11<<10, "pin 1, take 10000")
		},
		"limits that come to one host": func(c *promising) {
			c.begin(0, 11<<10, "pin 0, await 0, take 10000, sleep 2000")
			c.begin(2, 11<<10, "pin 2, await 0, take 10000, sleep 2000")
			c.regroup(merged)
			c.begin(0, 0, "post 0")
		},
		"taking again after two changes": func(c *promising) {
			c.begin(0, 0, "pin 0, take 10000, free, await 0, take 10000")
			c.regroup(poolsOf(6, 0, 0, 1, 2))
			c.regroup(poolsOf(2, 0, 0, 0, 2))
			c.begin(0, 0, "post 0")
		},
		"a move within an heir": func(c *promising) {
			c.begin(0, 0, "pin 0, take 10000, await 0, move 1, move 2, post 1")
			c.begin(2, 0, "pin 2, take 8000, await 1")
			c.regroup(merged)
			c.begin(0, 0, "post 0")
		},
		"a hog beside a job with a limit": func(c *promising) {
			c.begin(0, 12<<10, "pin 0, take 11000, await 0")
			c.begin(1, 0, "pin 1, sleep 1000, take 800, free, hog, post 0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onOneSeed(t, func(seed uint64) error {
				c := newPromising(guest, apart, sim.Options{Seed: seed})
				if scene(c); c.end() == nil && !c.indebted {
					return errors.New("no kernel was ever in debt")
				}
				return c.err
			})
		})
	}
}

// The pool has 48 MiB. A job that has been idle for ten seconds gives back what it does not use.
func TestIdleJobsHoldUpNobody(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/promised.c")
	// parked returns the client of a job that has given its memory to one that goes on growing for 40 s, and has then wanted it again.
	parked := func(c *promising, then string) *sim.Client {
		client := c.begin(0, 30<<10, "handle, sleep 16000, "+then)
		c.begin(0, 30<<10, "take 16000"+strings.Repeat(", take 600, sleep 2000", 20))
		c.note(c.RunFor(25 * time.Second))
		if !queuedOn(c.Chip, len(c.pools.Of)) {
			c.note(errors.New("no job waits"))
		}
		return client
	}
	endsAtOnce := func(c *promising) {
		began := c.Now()
		if c.note(c.ends[0]()); c.Now().Sub(began) > 5*time.Second {
			c.note(errors.New("the job that was asked to end has waited for its turn"))
		}
		c.ends = c.ends[1:]
	}
	for name, scene := range map[string]func(c *promising){
		"one that has freed its memory": func(c *promising) {
			c.begin(0, 36<<10, "take 34000, sleep 5000, free, await 0")
			c.begin(0, 30<<10, "take 24000, post 0")
			if c.awaitJobs(); c.indebted {
				c.note(errors.New("the pool has been in debt"))
			}
		},
		"one that frees it when it is dormant": func(c *promising) {
			c.begin(0, 46<<10, "take 44000, sleep 15000, free, await 0")
			c.begin(0, 30<<10, "take 24000, post 0")
		},
		"two that need each other and do not fit": func(c *promising) {
			c.begin(0, 32<<10, "take 30000, free, await 0, take 30000, post 1")
			c.begin(0, 32<<10, "take 30000, post 0, await 1")
		},
		"one that has not begun, beside one that has all": func(c *promising) {
			c.begin(0, 47<<10, "take 45000, await 0")
			c.begin(0, 4<<10, "take 1000, post 0")
		},
		"a long read ends with its process": func(c *promising) {
			c.begin(0, 4<<10, "sleep 1000, read 40000")
			most, began := uint64(0), c.Now()
			c.note(c.RunUntil(func() bool {
				for _, n := range c.nodes() {
					most = max(most, vm.Of(n).Used())
				}
				return c.Now().Sub(began) > 5*time.Second
			}))
			if c.ends[0]() == nil || most > 16<<20 {
				c.note(fmt.Errorf("a job of 4 MiB has lived, or has had %d", most>>20))
			}
			c.ends = nil
		},
		"a long read waits its turn": func(c *promising) {
			parked(c, "read 29000")
			var used uint64
			for _, n := range c.nodes() {
				used += vm.Of(n).Used()
			}
			if used > 38<<20 {
				c.note(fmt.Errorf("the jobs have %d MiB", used>>20))
			}
		},
		"one that waits takes a Ctrl-C": func(c *promising) {
			parked(c, "take 29000, await 0").Send(codec.Append(nil, message.Signal{Number: int(abi.SIGINT)}))
			endsAtOnce(c)
		},
		"one that waits is stopped": func(c *promising) {
			parked(c, "take 29000, await 0")
			c.tell(message.Kill{Job: queue.Waits(c.nodes()[2])[0].Job})
			endsAtOnce(c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onOneSeed(t, func(seed uint64) error {
				c := newPromising(guest, poolsOf(16, 0, 0, 0), sim.Options{Seed: seed})
				scene(c)
				return c.end()
			})
		})
	}
}

// The balancer takes a job with a limit to another host only while that much of it is set aside for nobody.
func TestWorkersKeepOutOfWhatOthersArePromised(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/promised.c")
	onOneSeed(t, func(seed uint64) error {
		c := newPromising(guest, poolsOf(16, 0, 0, 1, 1), sim.Options{Seed: seed})
		c.begin(2, 20<<10, "await 0")
		c.begin(0, 20<<10, "stay below 2, post 0, sleep 2000, spread to 2")
		return c.end()
	})
}

// A change elsewhere gives the old and the new jobs of a host no second pool.
func TestAHostThatStaysAsItWasHasOneCohort(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/promised.c")
	onOneSeed(t, func(seed uint64) error {
		c := newPromising(guest, poolsOf(6, 0, 0, 1, 1), sim.Options{Seed: seed})
		defer c.Close()
		c.begin(0, 0, "pin 0, take 10000, await 0")
		c.regroup(poolsOf(6, 0, 0, 1, 2))
		c.begin(1, 0, "pin 1, take 4000, post 0")
		if c.awaitJobs(); c.err == nil || !strings.Contains(c.err.Error(), "Signal:9") {
			return fmt.Errorf("the larger job was not killed: %v", c.err)
		}
		return nil
	})
}

// The host has no disk for pages. The job that grows waits, and one of the same kernel that does not can end, and so make room.
func TestAHostThatCanTakeNoMorePagesBrakes(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/promised.c")
	onOneSeed(t, func(seed uint64) error {
		const host = 24 << 20
		c := newPromising(guest, poolsOf(16, 0, 0, 0), sim.Options{Seed: seed, HostMemory: host})
		shown := func() bool { return c.Status(1).Kernels[0].Wait.Pool }
		c.begin(1, 0, "pin 1, take 14000, await 0")
		c.begin(1, 0, "pin 1"+strings.Repeat(", take 1024, sleep 20", 22))
		c.note(c.RunUntil(shown))
		c.note(c.RunFor(3 * time.Second))
		if used := vm.Of(c.Machine(1).(*kernel.Kernel).Node()).Used(); !shown() || used > host+7<<20 { // the host counts by 4 MiB
			c.note(fmt.Errorf("the kernel has %d KiB, and its wait is shown: %t", used>>10, shown()))
		}
		c.begin(0, 0, "post 0")
		if c.awaitJobs(); shown() {
			c.note(errors.New("the wait is still shown"))
		}
		return c.end()
	})
}
