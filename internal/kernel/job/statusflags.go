package job

import (
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// hostFlags passes a job's changes of the status flags of one description on to the host's, which other programs share.
//
// Invariant: the client that has started the job has been sent the latest, or will be when it is back. No other has the description.
// The job's own reads and writes do not depend on their arrival.
type hostFlags struct {
	job        *job
	descriptor int
	latest     *message.StatusFlags // or nil
}

// FlagsChanged implements caps.FlagsShared.
func (h *hostFlags) FlagsChanged(n *node.Node, before, after uint32) {
	if h.noteFlags(before, after) {
		h.tellFlags(n)
	}
}

// noteFlags reports whether there is anything to tell.
func (h *hostFlags) noteFlags(before, after uint32) bool {
	if (before^after)&message.SharedFlags == 0 {
		return false
	}
	if h.latest == nil {
		h.latest = &message.StatusFlags{Descriptor: h.descriptor, First: before}
	}
	h.latest.Now = after
	return true
}

func (h *hostFlags) tellFlags(n *node.Node) {
	if j := h.job; h.latest != nil && j.client != nil && j.client.greeted && j.owner == j.starter {
		n.TellClient(j.client.peer, *h.latest)
	}
}

func (f *inputFile) FlagsChanged(n *node.Node, before, after uint32) {
	f.in.FlagsChanged(n, before, after)
}

func (f *outputFile) FlagsChanged(n *node.Node, before, after uint32) {
	f.out.FlagsChanged(n, before, after)
}
