package proc

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// The host's debugger is a client of some kernel, which lists the processes that it has been told of.
//
// Invariant: each process that gets a debugger tells that kernel so. So it is let go when the debugger has gone, even if that was earlier.

func init() { codec.Register(tellDebugger{}, (*lastNews)(nil)) }

type debuggers struct{ processes map[machine.Peer][]PID }

var debuggersPart = node.NewPart(func(*node.Node) *debuggers { return &debuggers{map[machine.Peer][]PID{}} })

// AddDebugger is for a client that is about to debug.
func AddDebugger(n *node.Node, client machine.Peer, pids ...PID) {
	all := debuggersPart.Of(n).processes
	all[client] = append(all[client], pids...)
}

// RemoveDebugger is for any client that has gone. Its processes run on.
func RemoveDebugger(n *node.Node, client machine.Peer) {
	all := debuggersPart.Of(n).processes
	for _, pid := range all[client] {
		n.Spawn(&Debug{Client: client, At: n.ID, Request: debug.Request{Op: debug.Detach, PID: pid}})
	}
	delete(all, client)
}

func (d tracing) tell(n *node.Node, news debug.Halted) { n.Tell(d.At, tellDebugger{d.Debugger, news}) }

type tellDebugger struct {
	Debugger machine.Peer
	Halted   debug.Halted
}

func (t tellDebugger) Deliver(n *node.Node, _ node.ID) {
	all, news := debuggersPart.Of(n).processes, t.Halted
	pids, present := all[t.Debugger]
	if all[t.Debugger] = remove(pids, news.PID); news.Event != debug.Ended {
		AddDebugger(n, t.Debugger, news.PID)
	}
	if news.Child != 0 {
		AddDebugger(n, t.Debugger, news.Child)
	}
	if present {
		n.TellClient(t.Debugger, news)
	} else {
		RemoveDebugger(n, t.Debugger)
	}
}

// lastNews is a tellDebugger for which a process that ends waits.
type lastNews struct{ News tellDebugger }

func (l *lastNews) Serve(t *node.Task) (any, error) {
	l.News.Deliver(t.Node, t.Node.ID)
	return nil, nil
}

// haltForEvent is for a process whose debugger follows forks and execs. It is told even if the process has halted already.
func (p *Process) haltForEvent(news debug.Halted) {
	if p.groupState.Follows {
		p.groupState.Events++
		news.PID, news.Serial = p.PID, p.groupState.Events
		p.pause()
		p.groupState.tell(p.table.node, news)
	}
}

// pause halts the process, and tells nobody.
func (p *Process) pause() {
	m := p.groupState
	m.Halted, m.Only, m.Watchpoints = true, 0, nil
	p.setGroupState(m)
}

// followFork gives a new process, halted, to its parent's debugger.
func (t *Thread) followFork(child *Process) {
	news := debug.Halted{TID: t.TID, Event: debug.Forked, Child: child.PID}
	if child.vfork != nil {
		news.Event = debug.Vforked
	}
	t.Process.haltForEvent(news)
	child.groupState.tracing = t.Process.groupState.tracing
	child.groupState.Events = 0
}

// awaitsVfork reports whether the thread is in a vfork, which it cannot leave until its child runs.
func (t *Thread) awaitsVfork() bool {
	return slices.ContainsFunc(t.Process.table.Processes(), func(p *Process) bool { return p.vfork != nil && p.vfork.parent == t.Task })
}
