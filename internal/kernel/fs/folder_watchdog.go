package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// An attachment whose client is paused or cut off takes minutes to expire, and so does one from before the chip was last stopped.
// A call that is killed must not wait that long, and nor must a server that stands by. So while anything waits for a server it is pinged, and dismissed if it stays silent.

func init() { codec.Register((*watchdog)(nil)) }

// Silence is counted in pings and not in time, since the gateway's clock jumps when it has been paused itself.
const (
	pingPeriod = 250 * node.Millisecond
	// A server may miss mostSilent, or mostSilentBeside if another is standing by.
	mostSilent, mostSilentBeside = 60, 12
)

type watchdog struct {
	folder *folder
	next   int64
}

func (f *folder) isAwaited() bool {
	j := &f.journal
	return len(f.servers) > 1 || len(f.servers) == 1 && (len(f.questions) > 0 || j.heard < j.sent || j.synced < j.syncSent)
}

// watch follows whatever may have left something waiting for the folder's server.
func (f *folder) watch(n *node.Node) {
	if !f.watched && f.isAwaited() {
		f.watched = true
		n.Spawn(&watchdog{f, n.Now() + pingPeriod})
	}
}

func (f *folder) dismissServer(n *node.Node) {
	if server := f.servers[0]; IsFolderServer(n, server, nil) {
		n.TellClient(server, foldermsg.Dismissed{})
		ReceiveFromServer(n, server, nil)
	}
}

func (w *watchdog) Serve(t *node.Task) (any, error) {
	n, f := t.Node, w.folder
	if n.Now() < w.next {
		return nil, t.WakeAt(w.next)
	}
	if f.watched = f.isAwaited(); !f.watched {
		return nil, nil
	}
	if f.silent++; f.silent < mostSilentBeside || f.silent < mostSilent && len(f.servers) == 1 {
		n.TellClient(f.servers[0], foldermsg.Ping{})
	} else {
		f.dismissServer(n)
	}
	w.next = n.Now() + pingPeriod
	return nil, t.WakeAt(w.next)
}
