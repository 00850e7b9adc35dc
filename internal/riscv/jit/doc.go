// Package jit translates RV64 to x86-64.
//
// It translates whole units, never single blocks: all the text of an immutable file, once for every
// process on the host (file.go, cache.go), or one page of code that can change, for one core
// (arena.go). A unit is linked inside with direct jumps, and is never patched, so generated code is
// never writable while it can be executed. A copy of code that could change may stand in for a file (keep.go).
//
// A unit is made in these steps:
//
//   - scan.go sweeps the code for labels: the places where generated code can be entered.
//   - convention.go chooses the registers that live in the host's.
//   - trace.go finds the hot paths, once profile.go has gathered samples or saved.go has found some.
//   - zone.go gives hot loops their own choice of registers.
//   - port.go lets traces go to each other without counting instructions on the way.
//   - promote.go lets indirect jumps in traces go straight to their likely targets.
//   - region.go decodes from one label to the next, and fuses pairs of instructions.
//   - group.go finds the loads and stores of a region that can share one look at the TLB.
//   - bounds.go finds those that need no test against the window, and bounds_flow.go does that across labels.
//   - emit*.go write the host's instructions, with the rare paths out of line; x86.go encodes them.
//   - count.go has the code of a profiled thread count its blocks.
//   - shorten.go gives the near jumps of traces their short form.
//   - unit.go runs those steps in parallel, and links the pieces.
//   - overlay.go spares a text that has been translated before all but its traces.
//
// A text has two translations. Plain code looks each address up in the TLB. Direct code leaves that to
// the host's page tables, through a window (window.go), and a fault there comes back as an exit.
//
// Invariant: generated code touches only the riscv.State, the bytes that a TLB entry in it covers, and
// its window with the guards around that. It never calls Go.
package jit
