package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// Each namespace has its own copy of a tmpfs's fileSystem. So a remount of that has three steps: every kernel is asked whether
// it may become read-only, the caller's table is changed, and all others follow.
//
// Invariant: from before the first step until after the last, no call on any kernel begins to change a tmpfs that is to be read-only.
//
// Invariant: the last step goes out from the tmpfs's anchor, so every table has remounts in the same order.

func init() { codec.Register((*spreadSystem)(nil), setSystem{}, (*remountSystem)(nil), fenceSystem{}) }

// remountSystem takes those steps at the tmpfs's anchor, so they end whatever becomes of the caller.
type remountSystem struct {
	Namespace namespace.ID
	Own       *changeMounts // until it is sent there
	ForAll    setSystem

	fencing, opening         node.Round
	trial, change, spreading node.Ask
}

func (r *remountSystem) Serve(t *node.Task) (any, error) {
	var err error
	volume, fences := r.ForAll.Volume, r.ForAll.ReadOnly
	if fences {
		if err := r.fencing.AskAll(t, t.Node.Everyone(), fenceSystem{volume, 1}); err != nil {
			return nil, err
		}
		err = setSystem{Volume: volume, Trial: true}.spread(t, &r.trial)
	}
	if err == nil {
		own := r.Own
		r.Own, err = nil, r.change.Do(t, namespace.Home(r.Namespace), own)
	}
	if err == nil {
		err = r.ForAll.spread(t, &r.spreading)
	}
	if fences && err != node.ErrWait {
		err = cmp.Or(r.opening.AskAll(t, t.Node.Everyone(), fenceSystem{volume, -1}), err)
	}
	return nil, err
}

// systemFences counts the remounts that hold back the writers of each tmpfs.
type systemFences struct {
	counts  map[Volume]int
	writers node.Queue
}

var systemFencesPart = node.NewPart(func(*node.Node) *systemFences { return &systemFences{counts: map[Volume]int{}} })

type fenceSystem struct {
	Volume Volume
	More   int
}

func (r fenceSystem) Serve(t *node.Task) (any, error) {
	f := systemFencesPart.Of(t.Node)
	if f.counts[r.Volume] += r.More; f.counts[r.Volume] == 0 {
		delete(f.counts, r.Volume)
		f.writers.WakeAll()
	}
	return nil, nil
}

// setSystem edits the mounts of a tmpfs. A Trial only finds out whether that would fail.
type setSystem struct {
	Volume          Volume
	ReadOnly, Trial bool
	Options         string // or "", to keep them
}

func (e setSystem) shows(m *mount) bool { return m.Root.Volume == e.Volume }

func (e setSystem) apply(tb *mountTable) (forbidden mountsInUse, _ error) {
	for _, m := range tb.Mounts {
		if e.shows(m) && e.Trial {
			forbidden.Written = append(forbidden.Written, m.ID)
		} else if e.shows(m) {
			m.System.ReadOnly, m.System.Options = e.ReadOnly, cmp.Or(e.Options, m.System.Options)
		}
	}
	return forbidden, nil
}

// spread has it applied in every namespace. It may return ErrWait, or EBUSY for a Trial.
func (e setSystem) spread(t *node.Task, ask *node.Ask) error {
	return ask.Do(t, e.Volume.Anchor, &spreadSystem{Edit: e})
}

// spreadSystem is served at the anchor, and then as Local at each kernel.
type spreadSystem struct {
	Edit  setSystem
	Local bool

	begun          bool
	edits, removed node.Round
}

func (r *spreadSystem) Serve(t *node.Task) (any, error) {
	if !r.begun {
		r.begin(t)
	}
	if err := cmp.Or(r.edits.Wait(), r.removed.Wait()); err != nil {
		return nil, err
	}
	for i := range r.edits.Len() {
		if _, err := r.edits.Answer(i); err == abi.EBUSY { // any other says that the namespace has ended
			return nil, err
		}
	}
	for i := range r.removed.Len() {
		if gone, _ := r.removed.Answer(i); gone == false {
			return nil, abi.EBUSY
		}
	}
	return nil, nil
}

func (r *spreadSystem) begin(t *node.Task) {
	n, volume := t.Node, r.Edit.Volume
	if r.begun = true; !r.Local {
		for _, id := range n.Everyone() {
			r.edits.Ask(t, id, &spreadSystem{Edit: r.Edit, Local: true})
		}
		return
	}
	for _, id := range namespace.HomedOn(n, cred.MountKind) {
		if slices.ContainsFunc(namespace.Look(n, id).Value.(*mountTable).Mounts, r.Edit.shows) {
			r.edits.Ask(t, n.ID, &changeMounts{Namespace: id, Edit: r.Edit})
		}
	}
	if r.Edit.Trial {
		for _, file := range lingering(n, volume) {
			r.removed.Ask(t, n.ID, &askGone{File: Ref{volume, file}})
		}
	}
}
