package replica

// maxOutbox is how much a kernel may have unacknowledged before its threads are held up.
const maxOutbox = 64 << 20

// An outbox counts the messages that a kernel's peers have yet to acknowledge.
//
// Clients may pause for minutes, and must not hold up each other's jobs, so their queues are not added up. The kernel bounds each
// by credit, well under maxOutbox. One that passes it all the same does hold the kernel, which is better than running out of memory.
type outbox struct {
	bytes, toKernels int
	overfullClients  int
}

// count adds a link's queue, or with a sign of -1 takes it away.
func (o *outbox) count(c *link, sign int) {
	if o.bytes += sign * c.Queued; !c.Peer.IsClient() {
		o.toKernels += sign * c.Queued
	} else if c.Queued > maxOutbox {
		o.overfullClients += sign
	}
}

func (o *outbox) isFull() bool { return o.toKernels > maxOutbox || o.overfullClients > 0 }
