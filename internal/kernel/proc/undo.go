package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
)

// Each thread has an undo list, for SEM_UNDO: its maker's if it was made with CLONE_SYSVSEM, and otherwise a new one.
// The list is undone when its last thread ends.

// An undoList is what a process's home knows of one.
type undoList struct {
	name    node.Name
	threads int      // of this process
	at      node.Set // gathers the UndoAt of those that have ended
	shared  bool     // with other processes, so the list's home counts this one
}

func (p *Process) undoList(name node.Name) *undoList {
	i := slices.IndexFunc(p.undoLists, func(l undoList) bool { return l.name == name })
	if i < 0 {
		i, p.undoLists = len(p.undoLists), append(p.undoLists, undoList{name: name})
	}
	return &p.undoLists[i]
}

// chooseUndoList returns the child's list.
func (c *Clone) chooseUndoList(parent *Thread) node.Name {
	if c.Flags&abi.CLONE_SYSVSEM != 0 {
		return parent.UndoList
	}
	if c.undoList == (node.Name{}) {
		c.undoList = parent.Task.Node.NewName()
	}
	return c.undoList
}

// shareUndoList has a new process counted, if it shares its parent's list, before either of them can end.
func (c *Clone) shareUndoList(parent *Thread) error {
	if c.Flags&abi.CLONE_SYSVSEM == 0 {
		return nil
	}
	parent.Process.undoList(parent.UndoList).shared = true
	return c.ask.Do(parent.Task, parent.UndoList.Home, sysv.ShareList{List: parent.UndoList})
}

// unshareUndoList undoes shareUndoList, for a process that could not be made.
func (c *Clone) unshareUndoList(parent *Thread) {
	if c.Flags&abi.CLONE_SYSVSEM != 0 {
		parent.Task.Node.Post(parent.UndoList.Home, &sysv.LeaveList{Undo: sysv.Undo{List: parent.UndoList, PID: parent.Process.PID}})
	}
}

// undoExit takes a thread that has ended off its list.
type undoExit struct {
	list node.Name
	at   node.Set

	counted bool
	round   node.Round
}

func (e *undoExit) step(t *node.Task, p *Process) error {
	if !e.counted {
		e.counted = true
		list := p.undoList(e.list)
		list.at.AddAll(e.at)
		if list.threads--; list.threads > 0 {
			return nil
		}
		undo := sysv.Undo{List: e.list, PID: p.PID}
		if list.shared {
			e.round.Ask(t, e.list.Home, &sysv.LeaveList{Undo: undo, At: list.at})
		} else {
			for _, kernel := range list.at {
				e.round.Ask(t, kernel, undo)
			}
		}
		p.undoLists = slices.DeleteFunc(p.undoLists, func(l undoList) bool { return l.name == e.list })
	}
	return e.round.Wait()
}
