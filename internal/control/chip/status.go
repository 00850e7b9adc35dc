package chip

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/process"
	"rookery/internal/machine"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/tuning"
)

// The states that are seen from outside. The others are package instance's.
const (
	// Down is an instance with no process.
	Down = "down"
	// Paused is an instance that SIGSTOP has frozen.
	Paused = "paused"
	// Silent is an instance that has a process and did not answer: it is starting, or overloaded.
	Silent = "silent"
	// Unreachable is an instance whose host does not answer.
	Unreachable = "unreachable"
	// Leaderless is a kernel that no answering instance runs.
	Leaderless = "leaderless"
)

// How long an instance that is not paused may take to answer, and a host for all of its own.
const (
	queryTimeout = 3 * time.Second
	hostTimeout  = 2 * queryTimeout
)

// Status is what `rookery status --json` prints.
type Status struct {
	Kernels []KernelStatus `json:"kernels"`
	// Instances has each kernel's own instance, and Keepers the rest, which are numbered on from there.
	Instances []InstanceStatus `json:"instances"`
	Keepers   []InstanceStatus `json:"keepers"`
	// Hosts is empty for a chip on one machine.
	Hosts []HostStatus `json:"hosts,omitempty"`
	// Seats is how many copies each kernel's log has. Failures is how many hosts the chip is meant to bear the loss of at once,
	// and Bears how many it can with its present members, when all are up. Those two are zero on fewer than three hosts.
	Seats    int `json:"seats"`
	Failures int `json:"failures"`
	Bears    int `json:"bears"`
	// Counters has, for a kernel that is being taken over, the last that any status showed.
	Counters    Counters       `json:"counters"`
	Faults      hostnet.Faults `json:"faults"`
	Blocked     []Blocked      `json:"blocked"`
	BrokenLinks []BrokenLink   `json:"broken_links"`
	Clocks      Clocks         `json:"clocks"`
	// Queued counts the jobs that wait for cores or memory, once for each host on which they do. It and Jobs are nil unless
	// every kernel has told its part.
	Queued *machine.Queued `json:"queued"`
	Jobs   *JobCounts      `json:"jobs"`
	Usage  []HostUsage     `json:"usage"`
	// Uses counts how often the living instances have used each short cut and rule.
	Uses tuning.Uses `json:"uses"`
	// Warnings say what is full, or keeps new jobs waiting.
	Warnings []string `json:"warnings"`
	// Durability is the one in force, which may be more than was asked for.
	Durability hostnet.Durability `json:"durability"`
	// Supervisor is its pid, or 0.
	Supervisor int `json:"supervisor"`
	// FolderServer is the pid of this host's, or 0.
	FolderServer int `json:"folder_server"`
}

// KernelStatus describes one kernel.
type KernelStatus struct {
	ID       int    `json:"id"`
	CoreType string `json:"core_type"`
	// Instance is where it runs, or -1.
	Instance int    `json:"instance"`
	State    string `json:"state"`
	Reason   string `json:"reason,omitempty"`
	// WaitsFor says what holds it up, or some of its work.
	WaitsFor string `json:"waits_for,omitempty"`
	// LastTakeover says why it was last taken over, if ever.
	LastTakeover string `json:"last_takeover,omitempty"`
	Counters

	cramped   bool // it waits for memory
	isUnheard bool // it is Leaderless as far as is known
}

// InstanceStatus describes one instance.
type InstanceStatus struct {
	ID   int    `json:"id"`
	Host string `json:"host,omitempty"`
	// PID is 0 if it is Down, or is in another container.
	PID    int    `json:"pid"`
	Dir    string `json:"dir"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`

	disk         DiskUsage
	awaited      string
	lostFile     bool
	leads        []instance.KernelStatus
	clockAhead   time.Duration
	detours      []replica.Detour
	hostDetours  map[int]int
	seating      replica.Seating
	waitsForRoom bool
	verifiedAgo  time.Duration
	uses         tuning.Uses
	// onlyUnstocked says that it is CatchingUp for its host's files, and that its logs are Up.
	onlyUnstocked bool
}

// Status asks every instance at once. It answers during any fault.
func (c *Chip) Status(ctx context.Context) Status {
	return askAfresh(ctx, c, func(ctx context.Context) Status { return c.status(ctx, controller.Glance) })
}

// Inspect is Status for one who may then take a disk away: each instance first reads its files back. That is too dear for polling.
func (c *Chip) Inspect(ctx context.Context) Status {
	return askAfresh(ctx, c, func(ctx context.Context) Status { return c.status(ctx, controller.ReadBack) })
}

func (c *Chip) status(ctx context.Context, d controller.Depth) Status {
	hosts := make(chan []HostStatus, 1)
	go func() { hosts <- c.feelHosts(ctx) }()
	s := c.statusOfKernels(ctx, d)
	s.Hosts, s.Supervisor, s.FolderServer = <-hosts, c.SupervisorProcess().PID(), c.FolderServer()
	s.Warnings = append(s.Warnings, slices.Concat(c.drainWarning(), versionWarning(s.Hosts))...) // never nil
	c.keepFromFalling(s.Kernels)
	for _, k := range s.Kernels {
		s.Counters = s.Counters.Plus(k.Counters)
	}
	return s
}

// statusOfKernels asks only the instances. So a supervisor may call it, which would lose its own lock by looking at that.
func (c *Chip) statusOfKernels(ctx context.Context, d controller.Depth) Status {
	all, own := c.query(ctx, c.All(), d), c.Kernels()
	s := Status{Instances: all[:own:own], Keepers: all[own:], Durability: c.Durability, Uses: tuning.Uses{}}
	s.Faults, _ = c.faults(ctx) // instances cannot apply what cannot be read
	s.Clocks, s.BrokenLinks = clocksOf(all, len(c.Hosts) > 1), c.brokenLinks(all)
	layout := c.Layout()
	if s.Seats = len(layout.Seats(0)); layout.Hosts >= replica.LeastHosts {
		s.Failures, s.Bears = layout.Promises(), layout.Bears()
	}
	newest := make([]instance.KernelStatus, c.Kernels())
	for id := range c.Kernels() {
		s.Kernels = append(s.Kernels, KernelStatus{ID: id, CoreType: c.Core(id).Type, Instance: -1, State: Leaderless})
	}
	for _, inst := range all {
		s.Uses.Add(inst.uses)
		for _, told := range inst.leads {
			k, rival := &s.Kernels[told.ID], newest[told.ID]
			if k.Instance >= 0 && cmp.Or(cmp.Compare(told.Epoch, rival.Epoch), cmp.Compare(told.Term, rival.Term)) <= 0 {
				continue
			}
			newest[told.ID] = told
			k.Instance, k.State, k.Reason, k.LastTakeover = inst.ID, told.State, told.Reason, told.LastTakeover
			k.cramped = told.Wait.Memory
			if inst.awaited != "" && k.State == instance.Running {
				k.State = instance.Waiting
			}
			k.Counters = Counters{told.Counters, told.Commits, told.Takeovers}
		}
	}
	for id, k := range s.Kernels {
		s.Kernels[id].WaitsFor = c.waitsFor(k, newest[id], all)
		s.Kernels[id].isUnheard = k.State == Leaderless && mayRunUnheard(layout.Seats(id), all)
	}
	c.addUsage(&s, newest)
	s.Blocked = blocked(s.Kernels)
	return s
}

// Instance returns one by its number.
func (s Status) Instance(id int) InstanceStatus { return find(s.All(), id) }

// find allows for an instance that has come or gone since the list was made.
func find(all []InstanceStatus, id int) InstanceStatus {
	if i, found := slices.BinarySearchFunc(all, id, func(inst InstanceStatus, id int) int { return inst.ID - id }); found {
		return all[i]
	}
	return InstanceStatus{ID: id, State: Down}
}

// All lists the instances in order, keepers included. The numbers of those have gaps where hosts have left.
func (s Status) All() []InstanceStatus { return slices.Concat(s.Instances, s.Keepers) }

// Ready reports whether every instance is up and every kernel runs.
func (s Status) Ready() bool {
	return !slices.ContainsFunc(s.All(), func(in InstanceStatus) bool { return in.State != instance.Up }) &&
		!slices.ContainsFunc(s.Kernels, func(k KernelStatus) bool { return k.State != instance.Running })
}

// query asks some instances, which are given in order.
func (c *Chip) query(ctx context.Context, ids []int, d controller.Depth) []InstanceStatus {
	list, version := make([]InstanceStatus, len(ids)), c.Layout().Version()
	_ = c.byHost(ids, func(host int, share []int) error {
		ctx, cancel := context.WithTimeout(ctx, hostTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, rpc{Verb: look, IDs: share, Depth: d})
		name := c.HostName(host)
		for i, id := range share {
			place, _ := slices.BinarySearch(ids, id)
			s := &list[place]
			if err != nil {
				*s = InstanceStatus{ID: id, State: Unreachable, Reason: err.Error()}
			} else {
				*s = o.Instances[i].InstanceStatus
				s.leads, s.clockAhead = o.Instances[i].Leads, o.Instances[i].ClockAhead
				s.detours, s.hostDetours, s.awaited = o.Instances[i].Detours, o.Detours, o.Instances[i].Awaited
				s.lostFile, s.disk, s.verifiedAgo = o.Instances[i].LostFile, o.Disk, o.Instances[i].VerifiedAgo
				s.seating, s.waitsForRoom, s.uses = o.Instances[i].Seating, o.Instances[i].WaitsForRoom, o.Instances[i].Uses
			}
			if s.State == instance.Up && s.seating.Version < version {
				s.State = instance.CatchingUp
			}
			if s.State == instance.Up && o.Mixed != "" {
				s.State, s.Reason = instance.CatchingUp, o.Mixed
			}
			if s.State == instance.Up && o.Unstocked != "" {
				s.State, s.Reason, s.onlyUnstocked = instance.CatchingUp, o.Unstocked, true
			}
			if len(c.Hosts) > 0 {
				s.Host = name
			}
		}
		return nil
	})
	return list
}

func (c *Chip) lookHere(ctx context.Context, ids []int, d controller.Depth) []sighting {
	list := make([]sighting, len(ids))
	_ = parallel.Each(len(ids), 256, func(i int) error {
		list[i] = c.lookAt(ctx, ids[i], d)
		return nil
	})
	return list
}

func (c *Chip) lookAt(ctx context.Context, id int, d controller.Depth) (s sighting) {
	s.InstanceStatus = InstanceStatus{ID: id, PID: c.Process(id).PID(), Dir: c.Instances().Dir(id)}
	switch {
	case s.PID == 0 && !c.Process(id).IsElsewhere():
		s.State = Down
	case process.IsPaused(s.PID):
		s.State = Paused
	default:
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		ask := instance.Query
		switch d {
		case controller.ReadBack:
			ask = instance.Inspect
		case controller.Verify:
			ask = instance.Verify
		}
		told, err := ask(ctx, c.Instances(), id)
		if err != nil {
			told = instance.Status{State: Silent}
		}
		s.State, s.Reason, s.Leads, s.ClockAhead = told.State, told.Reason, told.Kernels, told.ClockAhead
		s.Detours, s.Awaited, s.LostFile, s.Uses = told.Detours, told.Awaited, told.LostFile, told.Uses
		s.Seating, s.WaitsForRoom, s.VerifiedAgo = told.Seating, told.WaitsForRoom, told.VerifiedAgo
	}
	return s
}
