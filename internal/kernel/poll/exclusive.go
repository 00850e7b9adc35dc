package poll

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// EPOLLEXCLUSIVE. A change wakes all that wait for a file, one after another, at the file's home. The first exclusive
// interest that it meets takes the change, and those of other epolls sleep on until the next. A wait that begins later
// sees the file as it is, so an event that nobody acts on is not hidden for good.

// A wakeUp is the last change that an exclusive interest has taken on this kernel.
type wakeUp struct {
	file      caps.Cap
	readiness caps.Readiness
	epoll     node.Name
}

var lastWakeUp = node.NewPart(func(*node.Node) *wakeUp { return new(wakeUp) })

// exclusiveEvents are all that may go with EPOLLEXCLUSIVE.
const exclusiveEvents = abi.EPOLLEXCLUSIVE | abi.EPOLLET | abi.EPOLLWAKEUP | abi.POLLIN | abi.POLLOUT | abi.POLLERR | abi.POLLHUP

// wakes is met, for an interest that may be exclusive. A hang-up wakes everyone, as on Linux.
func (i *Interest) wakes(n *node.Node, r caps.Readiness) bool {
	met := i.met(r)
	if i.exclusive == (node.Name{}) {
		return met
	}
	slept := i.asleep
	if i.asleep = !met; !met || !slept || r.Events&(abi.POLLHUP|abi.POLLERR|abi.POLLRDHUP) != 0 {
		return met
	}
	last := lastWakeUp.Of(n)
	if last.file == i.Cap && last.readiness == r && last.epoll != i.exclusive {
		i.edge, i.seen, i.asleep = true, r, true
		return false
	}
	*last = wakeUp{i.Cap, r, i.exclusive}
	return true
}
