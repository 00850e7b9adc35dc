package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/replica"
)

// instance outlives its processes.
type instance struct {
	room     *room // of its last process, if there is an Options.Capacity
	id, host int
	disk     *disk
	memo     []byte
	boots    int
	skew     time.Duration
	handled  int      // events
	process  *process // nil while it is dead
}

// process is one life of an instance, and the Host of its Node.
type process struct {
	chip *Chip
	*instance
	node     *replica.Node
	engines  []*engine
	machines []*timedMachine

	dead, paused bool
	backlog      []func() // what fell due while it was paused
	stepAt       int64
	logSyncs     int
	holds        map[int]int64 // of the host's memory, by kernel
	atHome       int64         // the part of that which its own kernel holds
	said         string        // in this event
	found        map[[32]byte]bool
}

type engine struct {
	*replica.Engine
	working bool
}

func (c *Chip) start(in *instance, first bool, arrived int) {
	p := &process{chip: c, instance: in, stepAt: machine.Never, found: map[[32]byte]bool{}}
	in.process, in.disk.fuse = p, 0
	cfg := replica.Config{
		Layout: c.hosts[in.host].layout, ID: in.id, Chip: c.opts.Name, First: first, Arrived: arrived, Factory: p.newMachine, Host: p, Disk: in.disk,
		Mode: c.mode(), Boot: in.boot(),
		Rand:      rand.New(rand.NewPCG(c.rand.Uint64(), 2)),
		MaxReplay: 300 * time.Millisecond, MaxLog: c.opts.MaxLog, ChunkScrub: c.opts.ChunkScrub, LogRoom: c.opts.LogRoom, Observer: &c.history,
		FarApart: c.opts.FarApart, AbsentAfter: c.opts.AbsentAfter, Rehearse: c.opts.Rehearse,
		Crowd: func() int { return c.opts.Crowd },
		Date:  func() (int64, int64, bool) { return int64(in.skew), int64(in.skew), true },
	}
	if in.memo == nil {
		in.memo = make([]byte, c.layout.MemoSize())
	}
	cfg.SyncLogs, cfg.Rescue = p.syncLogs, p.rescue
	cfg.Spares, _ = rescueFolders{p.chip}.Spares()
	cfg.Failed, cfg.Memo = p.diskFailed, replica.Memo{Name: c.hosts[in.host].memo, Bytes: in.memo}
	if c.opts.Capacity != 0 {
		c.shareDisk(in, &cfg)
	}
	if c.opts.HostMemory != 0 {
		cfg.Memory, cfg.MaxPeak, p.holds = p, c.opts.HostMemory/8, map[int]int64{}
	}
	p.node = replica.NewNode(cfg)
	p.node.SetAiling(c.ailing)
	p.stepSoon()
}

func (c *Chip) mode() commit.Mode {
	switch {
	case c.opts.Unsynced:
		return commit.Unsynced
	case c.opts.Gated:
		return commit.SyncBeforeOutput
	}
	return commit.SyncBeforeMail
}

func (in *instance) boot() string { return fmt.Sprint("boot ", in.boots) }

// diskFailed has another process take this one's place soon, unless a test is to make room first.
func (p *process) diskFailed(err error, _ int64) {
	if errors.Is(err, syscall.EIO) {
		p.do(p.chip.now+int64(time.Second), func() {
			_ = p.node.Close() // it returns the same failure
			p.chip.kill(p.instance)
			p.chip.restart(p.instance)
		})
	}
}

// do runs f in the process at time t, or when it is resumed, or never if it dies.
func (p *process) do(t int64, f func()) {
	c := p.chip
	run := func() {
		switch {
		case p.dead:
		case p.paused:
			p.backlog = append(p.backlog, f)
		default:
			p.handled++
			f()
			p.review()
		}
	}
	if c.opts.EventCost == 0 {
		c.at(t, run)
		return
	}
	c.at(t, func() {
		c.coreFree = max(c.coreFree, c.now) + int64(c.opts.EventCost)
		c.at(c.coreFree, run)
	})
}

// review acts on what became of the process in an event.
func (p *process) review() {
	c := p.chip
	if p.disk.blown() {
		c.logf("instance %d dies in the middle of a write", p.id)
		c.kill(p.instance)
		return
	}
	said := p.said
	if p.said = ""; said == "" || c.opts.MayHalt {
		return
	}
	status := p.node.Status()
	halted := slices.ContainsFunc(status.Kernels, func(k replica.KernelStatus) bool { return k.State == replica.Halted })
	if halted || status.State == replica.Refused {
		c.fail(errors.New(said))
	}
}

func (p *process) stepSoon() {
	p.stepBy(p.chip.now + int64(p.chip.between(0, 10*time.Microsecond)))
}

func (p *process) stepBy(t int64) {
	if t >= p.stepAt {
		return
	}
	p.stepAt = t
	p.do(t, func() {
		if p.stepAt == t {
			p.step()
		}
	})
}

func (p *process) step() {
	p.stepAt = machine.Never
	p.stepBy(p.node.Step())
	for _, e := range p.node.Started() {
		p.engines = append(p.engines, &engine{Engine: e})
	}
	for _, e := range p.engines {
		if p.chip.opts.Turns {
			p.awaitTurn(e)
		}
		if !e.working && e.Ready() {
			e.working = true
			p.do(p.chip.now+int64(p.chip.between(0, 20*time.Microsecond)), func() { p.work(e) })
		}
	}
}

// awaitTurn defers an engine's long computations in every other stretch of time.
func (p *process) awaitTurn(e *engine) {
	const turn = int64(7 * time.Millisecond)
	now := p.chip.now
	deferred := (now/turn+int64(p.id))%2 == 0
	e.Defer(deferred)
	if _, idle := e.Computing(); deferred && !idle {
		p.stepBy(now - now%turn + turn)
	}
}

func (p *process) work(e *engine) {
	switch e.Work(replica.Anything) {
	case replica.Stalled:
		e.working = false
		return
	case replica.Spent:
		p.engines = slices.DeleteFunc(p.engines, func(other *engine) bool { return other == e })
		return
	case replica.Reported:
		p.stepSoon()
	}
	p.do(p.Now(), func() { p.work(e) })
}

// Now is part of replica.Host, as are Flush and Logf.
func (p *process) Now() int64 { return p.chip.now + p.chip.busy }

func (p *process) Flush() {}

// Background is part of replica.Host.
func (p *process) Background(work func() error, done func(error)) {
	took := 20 * time.Millisecond
	if p.chip.opts.Gated { // every output waits for a sync
		took >>= 1 + p.chip.rand.IntN(7)
	}
	p.do(p.chip.now+int64(p.chip.between(0, took)), func() {
		if p.disk.hung {
			p.Background(work, done)
			return
		}
		err := work()
		report := func() {
			done(err)
			p.stepSoon()
		}
		if p.chip.opts.Gated { // what is written meanwhile is not covered
			p.do(p.chip.now+int64(p.chip.between(0, took)), report)
		} else {
			report()
		}
	})
}

// syncLogs is replica.Config's SyncLogs.
func (p *process) syncLogs(work func() error, done func(error)) {
	if p.logSyncs++; !p.disk.hung && p.chip.rand.IntN(8) == 0 {
		done(work())
	} else if p.chip.opts.Gated || p.disk.hung {
		p.Background(work, done)
	} else {
		p.syncJournal(work, done)
	}
}

// syncJournal takes about as long as a crossing, so that a keeper's syncs overlap, end out of order, and are cut short by faults.
func (p *process) syncJournal(work func() error, done func(error)) {
	const half = 100 * time.Microsecond
	p.do(p.chip.now+int64(p.chip.between(0, half)), func() {
		err := work()
		p.do(p.chip.now+int64(p.chip.between(0, half)), func() {
			done(err)
			p.stepSoon()
		})
	})
}

func (p *process) Logf(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	p.said += text + "\n"
	p.chip.logf("instance %d: %s", p.id, text)
}

// timedMachine makes a tick take a nanosecond.
type timedMachine struct {
	machine.Machine
	chip   *Chip
	on     *process
	closed bool
}

func (p *process) newMachine(id int, send machine.Send) machine.Machine {
	m := &timedMachine{Machine: p.chip.opts.Factory(id, send), chip: p.chip, on: p}
	p.machines = append(slices.DeleteFunc(p.machines, func(m *timedMachine) bool { return m.closed }), m)
	return m
}

func (m *timedMachine) Run(target uint64) {
	before := m.Ticks()
	m.Machine.Run(target)
	m.chip.busy += int64(m.Ticks()-before) + 100
}

func (m *timedMachine) Close() {
	if !m.closed {
		m.closed = true
		m.Machine.Close()
	}
}

var _ machine.Reader = (*timedMachine)(nil)

func (m *timedMachine) CheckWith(check machine.Check) {
	if r, ok := m.Machine.(machine.Reader); ok && m.chip.opts.Finds != nil {
		r.CheckWith(check)
	}
}

func (m *timedMachine) Finds(file [32]byte) bool {
	p := m.on
	p.found[file] = p.found[file] || m.chip.opts.Finds(p.id, file)
	return p.found[file]
}

var _ machine.Shedder = (*timedMachine)(nil)

func (m *timedMachine) Shed(a machine.Archive) {
	if s, ok := m.Machine.(machine.Shedder); ok {
		s.Shed(a)
	}
}

func (m *timedMachine) ShedAll() {
	if s, ok := m.Machine.(machine.Shedder); ok {
		s.ShedAll()
	}
}

var _ machine.Chunker = (*timedMachine)(nil)

func (m *timedMachine) KeepChunksIn(s machine.ChunkStore) {
	if c, ok := m.Machine.(machine.Chunker); ok {
		c.KeepChunksIn(s)
	}
}
