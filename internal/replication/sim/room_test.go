package sim_test

import (
	"crypto/subtle"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

const mib = 1 << 20

// bulky is a toy whose pages do not compress, and which says how large it is.
type bulky struct {
	*toy.Machine
	*witnessed
	files bool
}

// witnessed is the worst that any window has said of the disk.
type witnessed struct{ disk machine.Disk }

var noise = func() []byte {
	page := make([]byte, 4096)
	rand.NewChaCha8([32]byte{}).Read(page)
	return page
}()

func scramble(page []byte) []byte {
	out := make([]byte, len(page))
	subtle.XORBytes(out, page, noise)
	return out
}

type scrambler struct{ machine.Saver }

func (s scrambler) Put(key uint64, page []byte) { s.Saver.Put(key, scramble(page)) }

func (b bulky) Save(w machine.Saver, whole bool) { b.Machine.Save(scrambler{w}, whole) }

func (b bulky) Load(root []byte, block func(uint64) []byte) error {
	return b.Machine.Load(root, func(key uint64) []byte { return scramble(block(key)) })
}

func (b bulky) Hints() machine.Hints {
	h := b.Machine.Hints()
	if h.Size = int64(b.Pages) * 4096; b.files {
		h.Files = h.Size
	}
	return h
}

func (b bulky) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	if last := len(inputs) - 1; last >= 0 && inputs[last].Disk != machine.DiskHasRoom {
		growth, writes := inputs[last].Disk.Parts()
		switch writes { // a rewrite that waits or fails is as bad as any write
		case machine.DiskHoldsRewrites:
			growth = max(growth, machine.DiskIsShort)
		case machine.DiskRefusesRewrites:
			growth = max(growth, machine.DiskIsFull)
		}
		b.disk, inputs = max(b.disk, growth), inputs[:last]
	}
	b.Machine.Apply(now, set, seed, inputs)
}

// cramped is a chip of eight kernels and two keepers, which share a disk.
type cramped struct {
	*script
	witnessed
	clients []*sim.Client
}

const crampedKernels, crampedLog = 8, 64 << 10

func beginCramped(t *testing.T, opts sim.Options) *cramped { return beginBulky(t, opts, false) }

// beginBulky says whether the pages count as files.
func beginBulky(t *testing.T, opts sim.Options, files bool) *cramped {
	c, toys := &cramped{}, toy.Factory(crampedKernels, false)
	opts.Kernels, opts.MaxLog = crampedKernels, crampedLog
	opts.Factory = func(id int, send machine.Send) machine.Machine {
		return bulky{Machine: toys(id, send).(*toy.Machine), witnessed: &c.witnessed, files: files}
	}
	c.script = begin(t, opts)
	for kernel := range crampedKernels {
		c.clients = append(c.clients, c.attach(kernel, sim.AnyInstance))
	}
	return c
}

// grow makes some kernels so large at the same moment, and has them work long enough to be saved.
func (c *cramped) grow(bytes int, kernels ...int) {
	for _, k := range kernels {
		c.clients[k].Send(toy.Job{Pages: bytes / 2 / 4096}.Encode())
		c.clients[k].Send(toy.Job{Pages: 1, Ticks: 3_000_000_000}.Encode())
	}
	for _, k := range kernels {
		c.answer(c.clients[k])
		c.answer(c.clients[k])
	}
	c.must(c.RunFor(time.Second))
}

// stream sends so much through a kernel's log, and leaves its pages nearly as they are.
func (c *cramped) stream(kernel, bytes int) {
	const piece = 32 << 10
	for range bytes / piece {
		c.call(c.clients[kernel], toy.Job{Pages: 1, Cargo: make([]byte, piece)})
	}
}

func (c *cramped) unharmed() {
	c.t.Helper()
	for id := range c.Layout().Instances() {
		if status := c.Status(id); status.State == replica.Failed {
			c.t.Fatal(status.Reason)
		}
	}
	c.must(c.RunUntil(c.Whole))
}

// Each heap would fit if it were alone.
func TestHeapsThatGrowTogetherDoNotFillTheDisk(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(3) {
		c := beginCramped(t, sim.Options{Seed: seed, Capacity: 32 * mib})
		c.grow(3*mib, 0, 1, 2, 3, 4, 5, 6, 7)
		c.unharmed()
		if c.takeovers() != 0 || c.DiskUse(crampedKernels) < 3*mib {
			t.Errorf("there were %d take-overs, and a keeper has %d bytes", c.takeovers(), c.DiskUse(crampedKernels))
		}
	}
}

// The kernels that have the garbage are idle, and have claimed nothing.
func TestGarbageIsGivenBackWhenAnotherKernelNeedsTheRoom(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 32 * mib})
	for k := 1; k < crampedKernels; k++ {
		c.grow(mib/2, k)
		c.call(c.clients[k], toy.Job{})
	}
	if use := c.DiskUse(1); use < mib/2 {
		t.Fatalf("an idle kernel has only %d bytes", use)
	}
	c.grow(5*mib, 0)
	c.must(c.RunFor(5 * time.Second))
	if idle, busy := c.DiskUse(1), c.DiskUse(0); idle > mib/4 || busy < 5*mib {
		t.Errorf("an idle kernel has %d bytes, and the one that is to be saved %d", idle, busy)
	}
	c.unharmed()
}

// Beside the logs, the disk has just room for a fourth copy of the heap.
func TestANewLeaderNeedsRoomForOneMoreCopy(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(3) {
		c := beginCramped(t, sim.Options{Seed: seed, Capacity: 32 * mib})
		c.grow(23*mib/4, 0)
		if use := c.DiskUse(0); use < 5*mib {
			t.Fatalf("seed %d: the heap has not been saved: its instance has %d bytes", seed, use)
		}
		c.Kill(0)
		c.Restart(0)
		c.stream(0, 12*mib)
		if c.unharmed(); c.disk != machine.DiskHasRoom {
			t.Errorf("seed %d: the machine was told %d of the disk", seed, c.disk)
		}
	}
}

func TestTheRoomOfAWipedKeeperIsKeptForIt(t *testing.T) {
	t.Parallel()
	const keeper = crampedKernels
	c := beginCramped(t, sim.Options{Capacity: 32 * mib})
	c.grow(5*mib, 0)
	c.Wipe(keeper)
	c.grow(3*mib, 1)
	if use := c.DiskUse(1); use > mib {
		t.Errorf("another kernel has taken %d bytes meanwhile", use)
	}
	c.Restart(keeper)
	c.unharmed()
}

// It could not start again with two chains, and would remove one only after it had started.
func TestAnInstanceThatFailsAsItCatchesUpKeepsOneChain(t *testing.T) {
	t.Parallel()
	const size = 2 * mib
	c := beginCramped(t, sim.Options{Capacity: 64 * mib})
	c.grow(size, 0)
	c.Kill(0)
	c.stream(0, mib)
	c.Restart(0)
	c.must(c.RunUntil(func() bool { return c.DiskUse(0) > 2*size+crampedLog })) // it has the whole of both
	c.SetFull(0, true)
	c.must(c.RunUntil(func() bool { return c.Status(0).State == replica.Failed }))
	if use := c.DiskUse(0); use > size*3/2 {
		t.Errorf("it keeps %d bytes", use)
	}
	c.SetFull(0, false)
	c.restart(0)
	c.unharmed()
}

// No kill helps this machine, as none helps one whose memory is all files.
func TestALogThatCannotBeCutSlowsDown(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 32 * mib})
	c.grow(24*mib, 0)
	for end := c.Now().Add(10 * time.Second); c.Now().Before(end); {
		c.stream(0, 32<<10)
	}
	if c.unharmed(); c.disk != machine.DiskIsOverrun {
		t.Errorf("the machine was told %d of the disk", c.disk)
	}
}

// No log is long enough to fill the disk by itself.
func TestManyLogsThatCannotBeCutSlowDown(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 32 * mib})
	c.grow(7*mib, 0, 1, 2, 3, 4, 5, 6, 7)
	job := toy.Job{Pages: 1, Cargo: make([]byte, 32<<10)}.Encode()
	for _, client := range c.clients {
		client.OnMessage = func([]byte) { client.Send(job) }
		client.Send(job)
	}
	c.must(c.RunFor(time.Minute))
	if c.unharmed(); c.disk != machine.DiskIsOverrun {
		t.Errorf("the machines were told %d of the disk", c.disk)
	}
}

// The leader's own disk has room. Its backups must go on taking entries, or the machine could never become smaller.
func TestAMachineHearsThatItsBackupsHaveNoRoom(t *testing.T) {
	t.Parallel()
	for others, want := range map[int]machine.Disk{1: machine.DiskHasRoom, 2: machine.DiskIsOverrun} {
		c := beginCramped(t, sim.Options{Capacity: 64 * mib, Hosts: 3})
		for host := range others {
			c.Occupy(1+host, 56*mib)
		}
		c.grow(9*mib, 0)
		c.stream(0, mib)
		c.must(c.RunFor(3 * time.Second))
		c.stream(0, 64<<10)
		if c.disk != want {
			t.Errorf("with %d small disks the machine was told %d", others, c.disk)
		}
		c.call(c.clients[0], toy.Job{})
		c.unharmed()
	}
}

// A quota has the last word, on the leader or on its backups.
func TestACheckpointThatFindsNoRoomIsOnlyPutOff(t *testing.T) {
	t.Parallel()
	for _, quota := range []int64{3 * mib, 6 * mib} {
		c := beginCramped(t, sim.Options{Capacity: 64 * mib})
		c.HideRoom(64*mib - quota)
		c.grow(4*mib, 0)
		c.HideRoom(0)
		c.stream(0, mib)
		c.must(c.RunFor(20 * time.Second))
		c.grow(4*mib, 0)
		c.unharmed()
		if least := slices.Min([]int{c.DiskUse(0), c.DiskUse(crampedKernels)}); least < 4*mib {
			t.Errorf("with a quota of %d that has been lifted, a seat has only %d bytes", quota, least)
		}
	}
}

func TestChaosOnASmallDisk(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(6) {
		kernels := []int{3, 5, 8}[seed%3]
		toys := toy.Factory(kernels, false)
		_, err := chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Capacity: int64(kernels) * 6 * mib, MaxLog: crampedLog, Unsynced: seed%2 == 0,
			Factory: func(id int, send machine.Send) machine.Machine {
				return bulky{toys(id, send).(*toy.Machine), new(witnessed), seed%4 == 0}
			},
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The disk has room for one more copy of the heap, and the seats are slow to take their turns at it.
func TestASavedHeapIsNotKilledWhileItIsCopied(t *testing.T) {
	t.Parallel()
	for _, row := range []struct {
		taken int64
		delay time.Duration
	}{{2 * mib, 20 * time.Millisecond}, {3 * mib, 5 * time.Millisecond}, {5 * mib, 5 * time.Millisecond}, {5 * mib, 60 * time.Millisecond}} {
		beginCramped(t, sim.Options{Capacity: 32 * mib}).copySavedHeap(row.taken, row.delay)
	}
}

func (c *cramped) copySavedHeap(taken int64, delay time.Duration) {
	c.grow(23*mib/4, 0)
	c.Occupy(0, taken)
	c.SlowCheckpoints(delay, crampedKernels, crampedKernels+1)
	for end := c.Now().Add(20 * time.Second); c.Now().Before(end); {
		c.call(c.clients[0], toy.Job{Pages: 8, Cargo: make([]byte, 32<<10)})
	}
	if c.unharmed(); c.disk != machine.DiskHasRoom {
		c.t.Errorf("with %d bytes taken and a delay of %v, the machine was told %d of the disk", taken, delay, c.disk)
	}
}

// A checkpoint that frees more than it takes may leave the logs less than usual, or the machine would be told to shrink in its place.
func TestAnOverdueCheckpointTakesTheLastRoom(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(6) {
		c := beginCramped(t, sim.Options{Capacity: 32 * mib, Seed: seed})
		c.copySavedHeap(5*mib, 5*time.Millisecond)
	}
}

// The leader cannot save its heap, and so makes no offer. Its own disk has room for a far longer log than the others.
func TestALogThatCannotBeCutFillsNoOtherDisk(t *testing.T) {
	t.Parallel()
	for small, want := range map[int]machine.Disk{1: machine.DiskHasRoom, 2: machine.DiskIsOverrun} {
		c := beginCramped(t, sim.Options{Capacity: 64 * mib, Hosts: 3})
		for host := range small {
			c.Occupy(1+host, 42*mib)
		}
		c.grow(40*mib, 0)
		for i := 0; i < 12*32 && c.disk < machine.DiskIsOverrun; i++ {
			c.stream(0, 32<<10)
		}
		c.must(c.RunFor(5 * time.Second))
		if c.disk != want {
			t.Errorf("with %d small disks the machine was told %d", small, c.disk)
		}
		for _, id := range c.Layout().Seats(0) {
			if use := c.DiskUse(id); c.Layout().HostOf(id) == 1 && use > 9*mib {
				t.Errorf("with %d small disks a backup has taken %d bytes", small, use)
			}
		}
		c.call(c.clients[0], toy.Job{})
		c.unharmed()
	}
}

// Each restart writes the log again, and each seat then fetches it anew beside its old one.
func TestCrampedBackupsStartAgain(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 64 * mib, Hosts: 3})
	c.Occupy(1, 36*mib)
	c.Occupy(2, 36*mib)
	c.grow(40*mib, 0)
	for i := 0; c.disk < machine.DiskIsOverrun; i++ {
		if c.stream(0, 32<<10); i > 10*32 {
			t.Fatal("the machine is not told to shrink")
		}
	}
	for _, id := range c.Layout().Seats(0)[1:] {
		c.Kill(id)
	}
	for _, id := range c.Layout().Seats(0)[1:] {
		c.Restart(id)
	}
	c.call(c.clients[0], toy.Job{})
	c.unharmed()
}

// A backup that took such windows one at a time, each after its due rest, would keep the word from the machine for a minute.
func TestLargeWindowsDoNotHoldUpTheWordToShrink(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 64 * mib, Hosts: 3})
	c.Occupy(1, 42*mib)
	c.Occupy(2, 42*mib)
	c.grow(40*mib, 0)
	for range 32 {
		c.clients[0].Send(toy.Job{Pages: 1, Cargo: make([]byte, mib/2)}.Encode())
	}
	if c.must(c.RunFor(10 * time.Second)); c.disk != machine.DiskIsOverrun {
		t.Errorf("the machine was told %d of the disk", c.disk)
	}
}

// Each disk has room for the heap and its spare copy, and none for a copy for every seat.
func TestAHeapNeedsRoomOnlyForTheSeatsOfEachDisk(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		c := beginCramped(t, sim.Options{Seed: seed, Capacity: 48 * mib, Hosts: 3 + 2*int(seed%2), Failures: 1 + int(seed%2), Lossy: seed%4 > 1})
		c.grow(12*mib, 0)
		c.stream(0, 7*mib)
		c.must(c.RunFor(2 * time.Second))
		for _, id := range c.Layout().Seats(0) {
			if use := c.DiskUse(id); use < 12*mib {
				t.Errorf("seed %d: instance %d has only %d bytes", seed, id, use)
			}
		}
		c.Kill(0) // a new leader begins a new chain
		c.Restart(0)
		c.stream(0, 12*mib)
		if c.unharmed(); c.disk != machine.DiskHasRoom {
			t.Errorf("seed %d: the machine was told %d of the disk", seed, c.disk)
		}
	}
}

// Each disk has room for the copies of one heap, or for the logs of all three.
func TestNoHeapIsSavedInTheRoomOfOthersLogs(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		c := beginCramped(t, sim.Options{Seed: seed, Capacity: 48 * mib, Hosts: 3, Lossy: seed%4 > 1})
		c.grow(14*mib, 0, 1, 2)
		for kernel := range 3 {
			c.stream(kernel, 3*mib)
		}
		c.streamFor(0, 8*time.Second)
		if c.unharmed(); c.takeovers() != 0 || c.disk != machine.DiskHasRoom {
			t.Errorf("seed %d: after %d take-overs the machines were told %d", seed, c.takeovers(), c.disk)
		}
	}
}

// Heaps of every size, from those that any disk saves to those that none does, take streams while seats restart. Unlike kernels, these
// machines do not shrink when they are told to. So some seeds meet a known issue: a seat has no room to start again.
func TestLogsAndHeapsFillNoDiskOfManyHosts(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 4, func(t *testing.T, seed uint64) {
		random, hosts := rand.New(rand.NewPCG(seed, 0)), 3+int(seed%3)
		c := beginCramped(t, sim.Options{Seed: seed, Capacity: 48 * mib, Hosts: hosts, Failures: 1 + hosts/5, Lossy: seed%2 == 0, Patience: 10 * time.Minute})
		for host := range hosts {
			c.Occupy(host, int64(random.IntN(3))*8*mib)
		}
		job := toy.Job{Pages: 1, Cargo: make([]byte, 32<<10)}.Encode()
		for kernel, client := range c.clients[:4] {
			c.grow((1+random.IntN(20))*mib, kernel)
			client.OnMessage = func([]byte) { client.Send(job) }
		}
		for _, client := range c.clients[:4] {
			client.Send(job)
		}
		for range 4 {
			c.must(c.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond))
			id := c.Layout().Seats(random.IntN(4))[random.IntN(3)]
			c.Kill(id)
			if c.Restart(id); c.Status(id).State == replica.Failed {
				t.Skip("expected to fail: ", c.Status(id).Reason)
			}
		}
		freed := 0
		for _, client := range c.clients[:4] {
			client.OnMessage = func([]byte) { freed++ }
			client.Send(toy.Job{}.Encode())
		}
		c.must(c.RunUntil(func() bool { return freed == 2*4 }))
		c.unharmed()
	})
}
