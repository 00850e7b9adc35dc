package fs

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// The files of /proc and /sys that epoll accepts.

func init() { codec.Register((*polledText)(nil), (*polledMounts)(nil), mountWatch{}) }

// A Polled Provider has some.
type Polled interface {
	// Polling is asked when a regular file is opened. It returns nil for one that epoll refuses.
	Polling(t *node.Task, q *Query, file uint64) (*Polling, error)
}

// Polling says what poll tells of one. The zero Polling is that of a text which is always ready.
type Polling struct{ mounts mountWatch }

// PollMounts returns that of a list of a process's mounts. It may return ErrWait.
func PollMounts(t *node.Task, c *Context, of *cred.Credentials) (*Polling, error) {
	watch := mountWatch{Namespace: namespace.Of(c.Job.Name(), of, cred.MountKind)}
	if !namespace.IsFirst(watch.Namespace) || part.Of(t.Node).changedFirsts[watch.Namespace] {
		tb, err := namespace.Value[*mountTable](t, watch.Namespace)
		if err == node.ErrWait {
			return nil, err
		} else if err == nil {
			watch.Seen = tb.Changes
		}
	}
	return &Polling{watch}, nil
}

// polled returns the file as its Provider has it polled. It may return ErrWait.
func (p *Path) polled(t *node.Task, file *computed) (caps.File, error) {
	provider, polls := providers[p.found.Volume.Kind].(Polled)
	if !polls {
		return file, nil
	}
	polling, err := provider.Polling(t, p.finder.begin(&p.caller, p.found.Volume), p.found.Inode.Serial)
	switch p.finder.end(err); {
	case polling == nil:
		return file, err
	case *polling == Polling{}:
		return &polledText{*file}, nil
	}
	return &polledMounts{*file, polling.mounts}, nil
}

type polledText struct{ computed }

// Poll implements caps.Poller. A file of /sys counts as changed until it has been read.
func (f *polledText) Poll(*node.Task) caps.Readiness {
	if f.opened.Volume.Kind == Sys && !f.made {
		return caps.Readiness{Events: abi.POLLIN | abi.POLLOUT | abi.POLLPRI | abi.POLLERR}
	}
	return caps.Readiness{Events: abi.POLLIN | abi.POLLOUT}
}

// polledMounts is always readable, and tells one poll if its namespace has changed since the last. Only the home knows that.
type polledMounts struct {
	computed
	watch mountWatch
}

const mountsChanged = abi.POLLIN | abi.POLLPRI | abi.POLLERR

// Poll implements caps.Poller.
func (*polledMounts) Poll(*node.Task) caps.Readiness { return caps.Readiness{Events: abi.POLLIN} }

// Parts implements caps.Relay.
func (f *polledMounts) Parts(*node.Node, caps.Waiter) (uint32, []caps.Part) {
	return mountsChanged, []caps.Part{{Home: namespace.Home(f.watch.Namespace), Poller: f.watch, Counts: math.MaxUint64}}
}

// Told implements caps.Herald.
func (f *polledMounts) Told(r caps.Readiness) { f.watch.Seen = max(f.watch.Seen, r.Arrivals) }

// A mountWatch is polled at a namespace's home. Its file has Seen so many changes.
type mountWatch struct {
	Namespace namespace.ID
	Seen      uint64
}

// Poll implements caps.Poller.
func (w mountWatch) Poll(t *node.Task) caps.Readiness {
	_ = part.Of(t.Node).mountWatchers.Wait(t)
	if record := namespace.Look(t.Node, w.Namespace); record != nil && record.Value.(*mountTable).Changes > w.Seen {
		return caps.Readiness{Events: mountsChanged, Arrivals: record.Value.(*mountTable).Changes}
	}
	return caps.Readiness{Events: abi.POLLIN, Arrivals: w.Seen}
}
