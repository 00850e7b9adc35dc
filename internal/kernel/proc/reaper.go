package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// The init of a PID namespace adopts its orphans, and takes only the signals that it has handlers for. When it ends, all the
// others are killed. spec/reaper has the model.
//
// Invariant: nobody hears of an init's end until every other process of its namespace has been reaped.

func init() { codec.Register((*doom)(nil)) }

// spares returns a signal as it is to reach a process. Only from outside can the init of a PID namespace be killed or stopped.
func (s *Sender) spares(info abi.SigInfo, target *Attributes) abi.SigInfo {
	if s != nil && target.IsReaper && unblockable.Has(info.Signal) && s.Credentials.PIDs().IsWithin(target.Credentials.PIDs()) {
		info.Signal = 0
	}
	return info
}

// isOneOfAll reports whether kill(-1) is to reach a pid that this kernel made.
func (k *Table) isOneOfAll(pid PID, by *Sender) bool {
	if by == nil || by.Credentials.PIDs() == nil {
		return true
	}
	record := k.numbered[pid]
	return record != nil && record.in.IsWithin(by.Credentials.PIDs()) && pid != by.Reaper
}

// A lastReaping is what an init does as it ends.
type lastReaping struct {
	closing, emptying node.Ask
	killing           node.Round
}

// killAll comes before its children are orphaned, so that none lives to see that. It may return ErrWait.
func (s *lastReaping) killAll(t *node.Task, p *Process) error {
	id := p.attributes.Credentials.PIDs().ID
	pids, err := node.Do[[]PID](t, &s.closing, namespace.Home(id), namespace.Close{ID: id})
	for _, pid := range pids[s.killing.Len():] {
		s.killing.Ask(t, p.table.maker(pid), &doom{PID: pid})
	}
	if err != nil {
		return err
	}
	return s.killing.Wait()
}

// awaitAll comes afterwards. With no children, it has those reaped whose reports are still on their way. It may return ErrWait.
func (s *lastReaping) awaitAll(t *node.Task, p *Process) error {
	id := p.attributes.Credentials.PIDs().ID
	p.children, p.reports = nil, nil
	return s.emptying.Do(t, namespace.Home(id), namespace.AwaitEmpty{ID: id})
}

// doom kills a process, even one that is still being made. It is served by the kernel that made the pid.
type doom struct {
	PID  PID
	kill node.Ask
}

func (d *doom) Serve(t *node.Task) (any, error) {
	if record := Of(t.Node).numbered[d.PID]; record != nil {
		record.doomed = true
	}
	return nil, d.kill.Do(t, t.Node.ID, &killByID{kill: kill{PID: d.PID, Info: abi.SigInfo{Signal: abi.SIGKILL}}, OnlyProcess: true})
}
