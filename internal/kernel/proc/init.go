package proc

import "rookery/internal/kernel/node"

// Init is the parent of every process that has no other. It has no thread and no home: whichever kernel hears
// that an orphan has ended reaps it, and every kernel answers for Init alike. As in Linux it takes no signal
// that it has no handler for, and it has none. It is part of the machine, so a guest that would change it gets EPERM.
const Init PID = 1

func describeInit() Description {
	return Description{
		PID: Init, State: Sleeping, Threads: []PID{Init},
		Attributes: Attributes{Name: "init", Command: &Command{Argv: []string{"init"}}, Group: Init, Session: Init, Limits: firstLimits()},
	}
}

// Affinity returns where a thread may run, which is nil for anywhere. The error may forward t's request.
func (k *Table) Affinity(t *node.Task, tid PID) (node.Set, error) {
	if tid == Init {
		return nil, nil
	}
	thread, err := k.FindThreadOrZombie(t, tid)
	if thread == nil {
		return nil, err
	}
	return *thread.ShownAffinity(), nil
}
