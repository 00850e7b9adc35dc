package sysv

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// What is to be undone is kept with the set, so that an operation and its adjustment are one step, and SETVAL can
// clear it. It is kept under the name of an undo list, which CLONE_SYSVSEM shares. A process remembers only at which
// kernels its threads have used a list. The kernel that named the list counts its processes, if it ever has several.

func init() { codec.Register(Undo{}, ShareList{}, (*LeaveList)(nil)) }

// adjustmentCost is what an adjustment takes of the kernel's memory.
const adjustmentCost = 2

type undo struct {
	list        node.Name
	adjustments []int16
}

func (s *set) undoOf(list node.Name) int {
	return slices.IndexFunc(s.undos, func(u undo) bool { return u.list == list })
}

// adjustments is nil for a list that has not used SEM_UNDO.
func (s *set) adjustments(list node.Name) []int16 {
	if i := s.undoOf(list); i >= 0 {
		return s.undos[i].adjustments
	}
	return nil
}

// ensureUndo reports false if there is no memory for the list's adjustments.
func (s *set) ensureUndo(n *node.Node, list node.Name) bool {
	if s.undoOf(list) >= 0 {
		return true
	}
	if !caps.Reserve(n, len(s.semaphores)*adjustmentCost) {
		return false
	}
	adjusted := part.Of(n).adjusted
	s.undos, adjusted[list] = append(s.undos, undo{list, make([]int16, len(s.semaphores))}), append(adjusted[list], s.id)
	return true
}

// takeUndo undoes ensureUndo, and returns the adjustments.
func (s *set) takeUndo(n *node.Node, list node.Name) []int16 {
	i, adjusted := s.undoOf(list), part.Of(n).adjusted
	adjustments := s.undos[i].adjustments
	s.undos = slices.Delete(s.undos, i, i+1)
	if adjusted[list] = slices.DeleteFunc(adjusted[list], func(id ID) bool { return id == s.id }); len(adjusted[list]) == 0 {
		delete(adjusted, list)
	}
	caps.Unreserve(n, len(adjustments)*adjustmentCost)
	return adjustments
}

// Undo is the request that makes the adjustments of a list that has lost its last thread, in all the sets of one kernel.
type Undo struct {
	List node.Name
	PID  int32
}

// Serve implements node.Request.
func (u Undo) Serve(t *node.Task) (any, error) {
	n := t.Node
	for _, id := range slices.Clone(part.Of(n).adjusted[u.List]) {
		s := atIndex(n, Set, id).(*set)
		for i, adjustment := range s.takeUndo(n, u.List) {
			if adjustment != 0 { // an exit cannot wait or fail, so Linux does as much as it can
				value := min(max(int(s.semaphores[i].value)+int(adjustment), 0), abi.SEMVMX)
				s.semaphores[i] = semaphore{uint16(value), u.PID}
			}
		}
		s.otime = seconds(n)
		s.release(n)
	}
	return nil, nil
}

// A sharedList is an undo list that has had several processes.
type sharedList struct {
	processes int
	at        node.Set // where those that have left it have used it
}

// ShareList is the request, at a list's home, that counts one more process.
type ShareList struct{ List node.Name }

// Serve implements node.Request.
func (r ShareList) Serve(t *node.Task) (any, error) {
	shared := part.Of(t.Node).shared
	if shared[r.List] == nil {
		shared[r.List] = &sharedList{processes: 1}
	}
	shared[r.List].processes++
	return nil, nil
}

// LeaveList is the request, at a shared list's home, that counts one process less, and undoes the list after the last.
type LeaveList struct {
	Undo Undo
	At   node.Set

	counted bool
	undoing node.Round
}

// Serve implements node.Request.
func (r *LeaveList) Serve(t *node.Task) (any, error) {
	if !r.counted {
		shared := part.Of(t.Node).shared
		list := shared[r.Undo.List]
		list.at.AddAll(r.At)
		if list.processes--; list.processes > 0 {
			return nil, nil
		}
		r.counted, r.At = true, list.at
		delete(shared, r.Undo.List)
	}
	return nil, r.undoing.AskAll(t, r.At, r.Undo)
}
