package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// What the chip has of a live folder is only as good as its server's last word. spec/heartbeat is the model.
//
// Invariant: a call begins to use a folder only while its kernel trusts that. Trust lasts for trustSpan from when a question was put
// that the server has since answered, and ends when the gateway loses the server. Each answer follows all that the server had to report.
//
// So any answer is a heartbeat, and one is asked for only when a call needs it. A folder that nobody uses costs nothing.

func init() { codec.Register((*renewal)(nil), (*askTrust)(nil), grantTrust{}, endTrust{}) }

const (
	trustSpan = node.Second
	// A kernel asks again when only renewWithin is left, so that a busy job does not wait.
	renewWithin = trustSpan / 3
	// leastTrust is for an answer that has taken longer than trustSpan. Without it a slow host would let no call through.
	leastTrust = trustSpan / 10
	// A signal cuts a wait short only after so long. What is no call, such as the writing of a core, cannot start again.
	signalDelay = 2 * trustSpan
	// mostTrusted is how many folders a kernel remembers before it forgets those that have lapsed.
	mostTrusted = 32
)

// A trust is what one kernel has in one folder.
type trust struct {
	until int64
	// except has the mounts that have no part in it: see folder_inquest.go.
	except []uint32
	// asking has the mount of each renewal that is under way, since askedAt. It is 0 for one that no call waits for.
	asking  []uint32
	askedAt int64
	changed node.Queue
}

// covers reports whether a mount has it beyond some time.
func (tr *trust) covers(mount uint32, at int64) bool {
	return at < tr.until && !slices.Contains(tr.except, mount)
}

type trusts struct{ in map[folderKey]*trust }

var trustsPart = node.NewPart(func(*node.Node) *trusts { return &trusts{map[folderKey]*trust{}} })

// needsTrust is false for any other volume than a live folder.
func (v *Volume) needsTrust() bool { return v.Kind == Live && !v.Offline }

// isTrusted reports whether awaitTrust would return nil, and do nothing.
func isTrusted(n *node.Node, v *Volume) bool {
	if !v.needsTrust() {
		return true
	}
	tr := trustsPart.Of(n).in[v.folder()]
	return tr != nil && tr.covers(v.Mount, n.Now()+renewWithin)
}

// awaitTrust returns nil if a call may begin to use a volume. It is for one that has done nothing yet, since a signal makes that start again.
func awaitTrust(t *node.Task, v *Volume) error {
	n := t.Node
	if isTrusted(n, v) {
		return nil
	}
	tr := trustsPart.Of(n).open(n, v.folder())
	if tr.covers(v.Mount, n.Now()) {
		if len(tr.asking) == 0 {
			tr.renew(n, v.folder(), 0)
		}
		return nil
	}
	if !slices.Contains(tr.asking, v.Mount) {
		tr.renew(n, v.folder(), v.Mount)
	}
	if t.Interrupted() {
		if t.Killed() || n.Now() >= tr.askedAt+signalDelay {
			return abi.ERESTARTNOINTR
		}
		_ = t.WakeAt(tr.askedAt + signalDelay)
	}
	return tr.changed.Wait(t)
}

func (all *trusts) open(n *node.Node, key folderKey) *trust {
	if all.in[key] == nil {
		if len(all.in) >= mostTrusted {
			all.forgetLapsed(n)
		}
		all.in[key] = new(trust)
	}
	return all.in[key]
}

func (all *trusts) forgetLapsed(n *node.Node) {
	for _, key := range slices.SortedFunc(maps.Keys(all.in), folderKey.compare) {
		if tr := all.in[key]; tr.until < n.Now() && len(tr.asking) == 0 {
			delete(all.in, key)
		}
	}
}

func (tr *trust) renew(n *node.Node, key folderKey, mount uint32) {
	if tr.asking = append(tr.asking, mount); len(tr.asking) == 1 {
		tr.askedAt = n.Now()
	}
	n.Spawn(&renewal{trust: tr, folder: key, mount: mount})
}

type renewal struct {
	trust  *trust
	folder folderKey
	mount  uint32

	ask node.Ask
}

func (r *renewal) Serve(t *node.Task) (any, error) {
	if err := r.ask.Do(t, r.folder.Gateway, &askTrust{Folder: r.folder, Mount: r.mount}); err == node.ErrWait {
		return nil, err
	}
	r.trust.asking = slices.DeleteFunc(r.trust.asking, func(mount uint32) bool { return mount == r.mount })
	r.trust.askedAt = t.Node.Now()
	r.trust.changed.WakeAll()
	return nil, nil
}

// A heartbeat is the gateway's part.
type heartbeat struct {
	// until is when the trust ends that the server's answers have earned. holders are the kernels that may have some of it.
	until   int64
	holders node.Set
	// question is the last that was put only to hear the server.
	question *question
}

// isPresent reports whether the folder has a server that reports on all that the chip has of it.
func (f *folder) isPresent() bool {
	return f.reachable() && !f.absence.missed && f.absence.catchingUp == 0
}

// noteAnswer follows each of the server's.
func (f *folder) noteAnswer(q *question) {
	if f.isPresent() {
		f.heartbeat.until = max(f.heartbeat.until, q.askedAt+trustSpan)
	}
}

// endTrust is for a folder that is no longer reachable.
func (f *folder) endTrust(n *node.Node) {
	for _, id := range f.heartbeat.holders {
		n.Tell(id, endTrust{f.volume().folder()})
	}
	f.heartbeat = heartbeat{}
}

type endTrust struct{ Folder folderKey }

func (e endTrust) Deliver(n *node.Node, _ node.ID) {
	if tr := trustsPart.Of(n).in[e.Folder]; tr != nil {
		tr.until = 0
	}
}

// askTrust is answered with a grantTrust, however long that takes. Mount is as in trust.asking.
type askTrust struct {
	Folder folderKey
	Mount  uint32

	question  *question
	keptOutAt int64
}

func (r *askTrust) Serve(t *node.Task) (any, error) {
	n, g := t.Node, gatewayPart.Of(t.Node)
	f := g.folder(r.Folder.Number)
	if f == nil { // no name leads there any more, and what is open is the chip's alone
		return grantTrust{Folder: r.Folder, Until: n.Now() + trustSpan}, nil
	}
	h := &f.heartbeat
	switch q := r.question; {
	case !f.isPresent():
		r.question = nil
		return nil, g.awaitReturn(t, f, r.Mount)
	case slices.Contains(f.absence.untrusted, r.Mount):
		r.question, r.keptOutAt = nil, cmp.Or(r.keptOutAt, n.Now())
		f.blockFrom(t, r.Mount, r.keptOutAt)
		return nil, g.changed.Wait(t)
	case q != nil && q.done && q.err != errAbsent, n.Now()+trustSpan/2 < h.until:
		h.holders.Add(t.From)
		return grantTrust{r.Folder, h.until, slices.Clone(f.absence.untrusted)}, nil
	case h.question == nil || h.question.done:
		h.question = g.ask(n, f, f.top, func(number uint64) any { return foldermsg.Check{Question: number, Brief: true} })
	}
	r.question = h.question
	f.blockFrom(t, r.Mount, r.question.askedAt)
	return nil, g.changed.Wait(t)
}

// grantTrust takes effect on arrival, and so before any later endTrust. Until is by the gateway's clock, which the asker's is not behind.
type grantTrust struct {
	Folder folderKey
	Until  int64
	Except []uint32
}

func (g grantTrust) Install(n *node.Node) {
	tr := trustsPart.Of(n).in[g.Folder]
	tr.until, tr.except = max(g.Until, n.Now()+leastTrust), g.Except
}
