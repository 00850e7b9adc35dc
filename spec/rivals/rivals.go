// Package rivals has exhaustive models of a job whose stdin another program of the host's reads too: a pipe
// (internal/kernel/job/claim.go), and a regular file (internal/kernel/job/inputoffset.go).
//
// The input has numbered bytes, which both read one at a time. The rival may read between any two system calls of the client.
// The job waits for the client in each read, unless that has told it that there is no rival. Hasty is a client that was wrong in that. Credit and the loss of a link are left out.
//
// Safety: in the end each byte has gone to one reader, or is left for the next, unless the command fails. It does not fail if every read has waited.
package rivals

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// Hasty has a job that need not wait. The command then fails if it must.
	Hasty
	// TrustTheLook believes that the input is still as the client has just seen it.
	TrustTheLook
	// Silent is Hasty with a client that reports no conflict.
	Silent
	// CountLaterMoves tells the kernel also of the rival's reads of a file that came after the job's.
	CountLaterMoves
)

const length = 4

func (v Variant) mayHurry() bool { return v == Hasty || v == Silent }

// A world is what both models have.
type world struct {
	// gone counts the bytes that the pipe has lost, or is the file's offset.
	gone   uint8
	reads  [length]uint8
	failed bool
}

func (w *world) rivalReads() {
	w.reads[w.gone]++
	w.gone++
}

// fault judges a state from which no step leads.
func (w *world) fault(v Variant) string {
	if w.failed && !v.mayHurry() {
		return "the command fails, though every read has waited"
	}
	for _, count := range w.reads {
		if count != 1 && (!w.failed || v == Silent) {
			return "a byte goes to both readers, or to neither"
		}
	}
	return ""
}

func try[S any](x *search.Stepper[S], enabled bool, what string, act func(*S)) {
	if enabled {
		x.Try(search.Step{Format: what}, act)
	}
}

func judge[S any](x *search.Stepper[S], w *world, v Variant) {
	if fault := w.fault(v); x.Steps == 0 && fault != "" {
		x.Stuck(fault)
	}
}
