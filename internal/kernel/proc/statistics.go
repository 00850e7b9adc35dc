package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// What sysinfo tells of the whole chip.
//
// Invariant: a Poll has each kernel's figures as they were after it began, unless that kernel has been silent for pollPatience.
// Then it has its last, since no job is to hang for a kernel that it has nothing else to do with.

func init() { codec.Register(Statistics{}, askStatistics{}, (*question)(nil)) }

const pollPatience = 3 * node.Second

// Statistics are those of one kernel, or their sum.
type Statistics struct {
	Used  uint64 // bytes
	Tasks int
	Loads [3]uint64 // of LoadOne
}

// Add adds another kernel's.
func (s *Statistics) Add(other Statistics) {
	s.Used, s.Tasks = s.Used+other.Used, s.Tasks+other.Tasks
	for i := range s.Loads {
		s.Loads[i] += other.Loads[i]
	}
}

// OwnStatistics are this kernel's.
func OwnStatistics(n *node.Node) Statistics {
	k := Of(n)
	return Statistics{min(vm.Of(n).Used(), vm.Of(n).Allowance()), len(k.threads) + len(k.zombies), k.load.averages}
}

// polls is what a kernel has asked the others. Each has one question at a time, which serves all Polls that began before it.
type polls struct {
	begun    uint64  // how many
	heard    []heard // by kernel
	answered node.Queue
}

type heard struct {
	Statistics
	serves  uint64 // the last Poll that began before they were asked for
	asking  bool
	askedAt int64
}

var pollsPart = node.NewPart(func(*node.Node) *polls { return new(polls) })

// A Poll adds up the Statistics of all kernels. Its zero value is ready.
type Poll struct{ number uint64 }

// Begun reports whether Step has been called.
func (p *Poll) Begun() bool { return p.number != 0 }

// Step may return ErrWait.
func (p *Poll) Step(t *node.Task) (sum Statistics, _ error) {
	n, s := t.Node, pollsPart.Of(t.Node)
	if s.heard == nil {
		s.heard = make([]heard, n.Kernels())
	}
	if !p.Begun() {
		s.begun++
		p.number = s.begun
	}
	s.heard[n.ID] = heard{Statistics: OwnStatistics(n), serves: s.begun}
	var until int64
	for id := range s.heard {
		h := &s.heard[id]
		if sum.Add(h.Statistics); h.serves >= p.number {
			continue
		}
		if !h.asking {
			h.asking, h.askedAt = true, n.Now()
			n.Spawn(&question{to: node.ID(id), serves: s.begun})
		}
		until = max(until, h.askedAt+pollPatience)
	}
	if n.Now() < until {
		_ = s.answered.Wait(t)
		return sum, t.WakeAt(until)
	}
	return sum, nil
}

// A question outlives the Polls that give up on it.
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

func (askStatistics) Serve(t *node.Task) (any, error) { return OwnStatistics(t.Node), nil }
