package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// What sysinfo tells of the whole chip. Every run of a compiler calls it, so it cannot ask every kernel each time.
// Instead the last kernel surveys the others when it is asked, at most once in a surveyLife. Each kernel keeps that
// answer, and renews it in the background. A chip on which nobody calls sysinfo sends nothing for it.

func init() { codec.Register(Statistics{}, askStatistics{}, (*askSurvey)(nil), (*renewSurvey)(nil)) }

const (
	surveyLife = 2 * node.Second
	// A caller waits for a new answer if its kernel's is older than surveyTooOld, but for surveyPatience at most:
	// it does not need every kernel to be up.
	surveyTooOld   = 3 * surveyLife
	surveyPatience = 250 * node.Millisecond
)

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

type survey struct {
	// others is the sum over all other kernels, as it was learnt at that time.
	others   Statistics
	learnt   int64
	renewing int64 // since when, or 0
	renewed  node.Queue

	// The rest is kept at the last kernel.
	each  []Statistics
	taken int64
	line  coherence.Line
}

var surveyPart = node.NewPart(func(*node.Node) *survey { return new(survey) })

// ChipStatistics has this kernel's share as it is now, and the others' as it was a few seconds ago. It may return ErrWait.
func ChipStatistics(t *node.Task) (Statistics, error) {
	n, s := t.Node, surveyPart.Of(t.Node)
	now, sum := n.Now(), OwnStatistics(n)
	if n.Kernels() == 1 {
		return sum, nil
	}
	if s.renewing == 0 && (s.learnt == 0 || now >= s.learnt+surveyLife) {
		s.renewing = now
		n.Spawn(new(renewSurvey))
	}
	if (s.learnt == 0 || now >= s.learnt+surveyTooOld) && now < s.renewing+surveyPatience {
		_ = s.renewed.Wait(t)
		return sum, t.WakeAt(s.renewing + surveyPatience)
	}
	sum.Add(s.others)
	return sum, nil
}

type renewSurvey struct{ ask node.Ask }

func (r *renewSurvey) Serve(t *node.Task) (any, error) {
	others, err := node.Do[Statistics](t, &r.ask, node.ID(t.Node.Kernels()-1), new(askSurvey))
	if err == nil {
		s := surveyPart.Of(t.Node)
		s.others, s.learnt, s.renewing = others, t.Node.Now(), 0
		s.renewed.WakeAll()
	}
	return nil, err
}

// askSurvey answers with the sum over all kernels but the asker.
type askSurvey struct{ round node.Round }

func (r *askSurvey) Serve(t *node.Task) (any, error) {
	n, s := t.Node, surveyPart.Of(t.Node)
	if err := s.line.Lock(t); err != nil {
		return nil, err
	}
	if s.each == nil || n.Now() >= s.taken+surveyLife {
		if err := r.round.AskAll(t, n.Everyone(), askStatistics{}); err != nil {
			return nil, err
		}
		s.each, s.taken = make([]Statistics, n.Kernels()), n.Now()
		for id := range s.each {
			answer, _ := r.round.Answer(id)
			s.each[id] = answer.(Statistics)
		}
	}
	s.line.Unlock(t)
	var sum Statistics
	for id, one := range s.each {
		if node.ID(id) != t.From {
			sum.Add(one)
		}
	}
	return sum, nil
}

type askStatistics struct{}

func (askStatistics) Serve(t *node.Task) (any, error) { return OwnStatistics(t.Node), nil }
