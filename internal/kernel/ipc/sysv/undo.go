package sysv

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// What a process has to undo is kept with the set, so that an operation and its adjustment are one step, and
// SETVAL can clear it. The process remembers only at which kernels it has used SEM_UNDO.

func init() { codec.Register(Undo{}) }

// adjustmentCost is what an adjustment takes of the kernel's memory.
const adjustmentCost = 2

type undo struct {
	pid         int32
	adjustments []int16
}

func (s *set) undoOf(pid int32) int {
	return slices.IndexFunc(s.undos, func(u undo) bool { return u.pid == pid })
}

// adjustments is nil for a process that has not used SEM_UNDO.
func (s *set) adjustments(pid int32) []int16 {
	if i := s.undoOf(pid); i >= 0 {
		return s.undos[i].adjustments
	}
	return nil
}

// ensureUndo reports false if there is no memory for the process's adjustments.
func (s *set) ensureUndo(n *node.Node, pid int32) bool {
	if s.undoOf(pid) >= 0 {
		return true
	}
	if !caps.Reserve(n, len(s.semaphores)*adjustmentCost) {
		return false
	}
	adjusted := part.Of(n).adjusted
	s.undos, adjusted[pid] = append(s.undos, undo{pid, make([]int16, len(s.semaphores))}), append(adjusted[pid], s.id)
	return true
}

// takeUndo undoes ensureUndo, and returns the adjustments.
func (s *set) takeUndo(n *node.Node, pid int32) []int16 {
	i, adjusted := s.undoOf(pid), part.Of(n).adjusted
	adjustments := s.undos[i].adjustments
	s.undos = slices.Delete(s.undos, i, i+1)
	if adjusted[pid] = slices.DeleteFunc(adjusted[pid], func(id ID) bool { return id == s.id }); len(adjusted[pid]) == 0 {
		delete(adjusted, pid)
	}
	caps.Unreserve(n, len(adjustments)*adjustmentCost)
	return adjustments
}

// Undo is the request that makes the adjustments of a process that has ended, in all the sets of one kernel.
type Undo struct{ PID int32 }

// Serve implements node.Request.
func (u Undo) Serve(t *node.Task) (any, error) {
	n := t.Node
	for _, id := range slices.Clone(part.Of(n).adjusted[u.PID]) {
		s := atIndex(n, Set, id).(*set)
		for i, adjustment := range s.takeUndo(n, u.PID) {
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
