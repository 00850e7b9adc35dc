package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// Nobody counts who runs a program of a job's base, or who maps a file, so fs asks every kernel. A process that is
// between two kernels is on neither. So each kernel also sends a pursuit after the processes that have left it.
//
// Invariant: a pursuit follows a process on the channels that it took, and so cannot overtake it.

func init() {
	codec.Register(pursuit{})
	fs.Runs, fs.Pursue = runs, pursue
}

// baggage is what a process had when it left.
type baggage struct {
	program    fs.Ref
	mapsShared bool
}

func (p *Process) noteBaggage() {
	if b := (baggage{p.attributes.ExeFile.Ref, p.Space.Contested()}); b.mapsShared || b.program.Volume.Kind == fs.Job {
		p.table.tookAlong[p.PID] = b
	}
}

// forgetTrail forgets where a process or thread went.
func (k *Table) forgetTrail(who traveller) {
	delete(k.went, who)
	if who == (traveller{ID: who.ID}) {
		delete(k.tookAlong, who.ID)
	}
}

// runs goes by homes alone, since the record at another kernel may outlast the process.
func runs(n *node.Node, program fs.Ref) bool {
	processes := Of(n).Processes()
	n.Ticks += uint64(len(processes))
	return slices.ContainsFunc(processes, func(p *Process) bool {
		loads := func(t *Thread) bool { return t.exec != nil && t.exec.loads(program) }
		return p.atHome() && (p.attributes.ExeFile.Ref == program || slices.ContainsFunc(p.threads, loads))
	})
}

// loads reports whether the exec has opened a file as its program.
func (e *Exec) loads(program fs.Ref) bool {
	return e.loaded != nil && e.loaded.exeFile.Ref == program || e.loader.program != nil && e.loader.program.File.Ref == program
}

func pursue(t *node.Task, round *node.Round, program fs.Ref) {
	k := Of(t.Node)
	t.Node.Ticks += uint64(len(k.tookAlong))
	for _, pid := range slices.Sorted(maps.Keys(k.tookAlong)) {
		if b := k.tookAlong[pid]; program == (fs.Ref{}) && b.mapsShared || program != (fs.Ref{}) && b.program == program {
			round.Ask(t, k.went[traveller{ID: pid}].to, pursuit{pid})
		}
	}
}

// A pursuit is answered at a process's home, or once the process has ended.
type pursuit struct{ PID PID }

func (r pursuit) Serve(t *node.Task) (any, error) {
	if _, err := Of(t.Node).find(t, r.PID); err != abi.ESRCH {
		return nil, err
	}
	return nil, nil
}
