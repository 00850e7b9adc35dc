package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// What sysinfo and /proc tell of the whole chip.
//
// Invariant: a Poll has each kernel's figures as they were after it began. So it waits for one that is silent, which may have taken any amount of memory.

func init() { codec.Register(Statistics{}, askStatistics{}, (*question)(nil)) }

// Statistics are those of one kernel, or their sum.
type Statistics struct {
	Used  uint64 // bytes
	Tasks int
	Loads [3]uint64 // of LoadOne

	// The rest is only in what a Poll finds.

	// Anonymous and Files are the bytes of Used that are pages.
	Anonymous, Files uint64
	Running          int
	// Spent is what all threads have cost since boot, and SpentNicely their user time at a nice value above 0.
	Spent       Cost
	SpentNicely uint64
	node.Unused
	Alarms, Forks, OOMKills uint64
	Latest                  Birth
}

// A Birth says when a PID was given out.
type Birth struct {
	PID  PID
	Time int64
}

// Add adds another kernel's.
func (s *Statistics) Add(other Statistics) {
	s.Used, s.Tasks = s.Used+other.Used, s.Tasks+other.Tasks
	for i := range s.Loads {
		s.Loads[i] += other.Loads[i]
	}
	s.Anonymous, s.Files, s.Running = s.Anonymous+other.Anonymous, s.Files+other.Files, s.Running+other.Running
	s.Spent, s.SpentNicely = s.Spent.plus(other.Spent), s.SpentNicely+other.SpentNicely
	s.Idle, s.Stolen = s.Idle+other.Idle, s.Stolen+other.Stolen
	s.Alarms, s.Forks, s.OOMKills = s.Alarms+other.Alarms, s.Forks+other.Forks, s.OOMKills+other.OOMKills
	if other.Latest.Time > s.Latest.Time {
		s.Latest = other.Latest
	}
}

// OwnStatistics are this kernel's, as far as sysinfo needs them.
func OwnStatistics(n *node.Node) Statistics {
	k := Of(n)
	return Statistics{Used: min(vm.Of(n).Used(), vm.Of(n).Allowance()), Tasks: k.tasks(), Loads: k.load.averages}
}

// fullStatistics takes time for each of the kernel's threads.
func fullStatistics(n *node.Node) Statistics {
	k, s := Of(n), OwnStatistics(n)
	for _, p := range k.Processes() {
		p.cost()
	}
	s.Anonymous, s.Files, s.Running = vm.Of(n).AnonymousBytes(), vm.Of(n).FileBytes(), n.Load
	s.Spent, s.SpentNicely, s.Unused = k.spent, k.spentNicely, n.Unused()
	s.Alarms, s.Forks, s.OOMKills, s.Latest = n.Alarms, k.forks, k.oomKills, k.latest
	return s
}

// LastHeard returns one kernel's part of the sum that a Poll has just given.
func LastHeard(n *node.Node, id node.ID) Statistics { return pollsPart.Of(n).heard[id].Statistics }

// polls is what a kernel has asked the others. Each has one question at a time, which serves all Polls that began before it.
type polls struct {
	begun    uint64  // how many
	heard    []heard // by kernel
	answered node.Queue
}

type heard struct {
	Statistics
	serves uint64 // the last Poll that began before they were asked for
	asking bool
}

var pollsPart = node.NewPart(func(*node.Node) *polls { return new(polls) })

// A Poll adds up the Statistics of all kernels. Its zero value is ready.
type Poll struct {
	number uint64
	began  int64
}

// Begun reports whether Step has been called.
func (p *Poll) Begun() bool { return p.number != 0 }

// Step may return ErrWait, or give way to a signal.
func (p *Poll) Step(t *node.Task) (sum Statistics, _ error) {
	n, s := t.Node, pollsPart.Of(t.Node)
	if s.heard == nil {
		s.heard = make([]heard, n.Kernels())
	}
	if !p.Begun() {
		s.begun++
		p.number, p.began = s.begun, n.Now()
	}
	s.heard[n.ID].serves = s.begun
	complete := true
	for id := range s.heard {
		h := &s.heard[id]
		if h.serves >= p.number {
			continue
		}
		if !h.asking {
			h.asking = true
			n.Spawn(&question{to: node.ID(id), serves: s.begun})
		}
		complete = false
	}
	if !complete {
		_ = s.answered.Wait(t)
		return sum, t.AwaitSilent(p.began)
	}
	s.heard[n.ID].Statistics = fullStatistics(n)
	for id := range s.heard {
		sum.Add(s.heard[id].Statistics)
	}
	if current := Of(n).Current; current == nil || current.Task != t {
		sum.Running++ // the caller, which was no kernel's load while it waited
	}
	return sum, nil
}

// A question outlives the Polls that are interrupted.
type question struct {
	to     node.ID
	serves uint64
	ask    node.Ask
}

func (q *question) Serve(t *node.Task) (any, error) {
	theirs, err := node.Do[Statistics](t, &q.ask, q.to, askStatistics{})
	if err == nil {
		s := pollsPart.Of(t.Node)
		s.heard[q.to] = heard{Statistics: theirs, serves: q.serves}
		s.answered.WakeAll()
	}
	return nil, err
}

type askStatistics struct{}

func (askStatistics) Serve(t *node.Task) (any, error) { return fullStatistics(t.Node), nil }
