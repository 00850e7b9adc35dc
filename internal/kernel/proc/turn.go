package proc

import (
	"rookery/internal/kernel/chaos"
	"rookery/internal/riscv"
)

// A turn is what is left of a chaos.Turn.
//
// Invariant: where it ends depends on the thread's instructions alone, and not on its faults, nor on where else the core has stopped.
type turn struct {
	running  bool
	runUntil uint64 // Ticks
	steps    uint64
}

func (t *Thread) beginTurn(of chaos.Turn) turn { return turn{of.Run > 0, t.Ticks + of.Run, of.Steps} }

func (u *turn) isOver() bool { return !u.running && u.steps == 0 }

// run is Core.RunWithVectors, for some of the turn. It takes its steps whatever the budget, so that nothing comes between an LR and its SC.
func (u *turn) run(t *Thread, budget uint64, weak *riscv.WeakMemory) (executed uint64, trap riscv.Trap) {
	core, view := t.Task.Node.Core, t.Process.Space.View()
	if !u.running {
		executed, trap = core.Step(view, &t.Registers, t.Vectors, u.steps, weak)
		u.steps -= executed
		return executed, trap
	}
	if weak != nil {
		weak.Model.Settle()
	}
	executed, trap = core.RunWithVectors(view, &t.Registers, t.Vectors, min(budget, max(u.runUntil, t.Ticks+1)-t.Ticks))
	u.running = trap.Cause != riscv.Budget || t.Ticks+executed < u.runUntil
	return executed, trap
}
