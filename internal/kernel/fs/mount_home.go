package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// The home of a mount namespace orders its changes, and keeps alive the files that its mounts show and cover.
//
// Invariant: a job's first namespace does not change until every kernel knows that it may, and so asks for its table.

func init() {
	codec.Register((*changeMounts)(nil), (*mountHome)(nil), announceMounts{}, copyMounts{}, copiedMounts{})
}

// A mountHome is the Private part of such a namespace.
type mountHome struct {
	holds              fileHolds
	announced, adopted bool
}

// A fileHold keeps a file alive. That of the top of a tmpfs keeps all that is in it.
type fileHold struct {
	File   Ref
	Ticket caps.Ticket
}

type fileHolds []fileHold

func (holds *fileHolds) add(file Ref, ticket caps.Ticket) {
	if ticket.Cap != (caps.Cap{}) {
		*holds = append(*holds, fileHold{file, ticket})
	}
}

// keepFor takes out all but one for each file that some mounts need.
func (holds *fileHolds) keepFor(mounts []*mount) (others fileHolds) {
	needed := map[Ref]bool{}
	for _, m := range mounts {
		if needed[m.Root.Ref], needed[m.Point.Ref] = true, true; m.Root.Volume.isNamed() {
			needed[m.Root.Volume.root()] = true
		}
	}
	*holds = slices.DeleteFunc(*holds, func(h fileHold) bool {
		spare := !needed[h.File]
		if delete(needed, h.File); spare {
			others = append(others, h)
		}
		return spare
	})
	return others
}

func (holds *fileHolds) drop(n *node.Node) {
	for _, h := range holds.keepFor(nil) {
		h.Ticket.Drop(n)
	}
}

// changeMounts has an edit applied, and uses up the Holds.
type changeMounts struct {
	Namespace namespace.ID
	// Given is the table of a job's first namespace, from a caller who does not know that to have changed.
	Given *mountTable
	Edit  mountEdit
	Holds fileHolds

	announcing, census node.Round
	adoption           adoption
	// freeing is what an unmount has let go of. Its caller waits, so that those who watch a tmpfs have heard of its end.
	freeing *caps.Closing
}

func (r *changeMounts) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.freeing != nil {
		return nil, r.freeing.Wait(t)
	}
	if tb := r.Given; tb != nil && part.Of(n).jobs[uint32(tb.Job.Serial)] != nil {
		tb = tb.draft()
		tb.Private, r.Given = false, nil
		namespace.Begin(n, &namespace.Record{Namespace: cred.Namespace{ID: tb.ID}, Job: tb.Job, Value: tb, Private: new(mountHome)})
	}
	record, err := namespace.Lock(t, r.Namespace)
	if err == nil {
		if err = r.change(t, record); err != node.ErrWait {
			record.Unlock(t)
		}
	}
	if _, unmounts := r.Edit.(unmount); unmounts && err == nil {
		r.freeing = new(caps.Closing)
		for _, h := range r.Holds.keepFor(nil) {
			r.freeing.Add(n, h.Ticket)
		}
		return r.Serve(t)
	} else if err != node.ErrWait {
		r.Holds.drop(n)
	}
	return nil, err
}

func (r *changeMounts) change(t *node.Task, record *namespace.Record) error {
	n, home, old := t.Node, record.Private.(*mountHome), record.Value.(*mountTable)
	n.Charge(len(old.Mounts) * mountBytes)
	next := old.draft()
	forbidden, err := r.Edit.apply(next)
	if next.reindex(); err != nil {
		return err
	} else if len(next.Mounts) > MostMounts {
		return abi.ENOSPC
	}
	if namespace.IsFirst(r.Namespace) && !home.announced && next.Root != 0 {
		if err := r.announcing.AskAll(t, n.Everyone(), announceMounts{r.Namespace, true}); err != nil {
			return err
		}
		home.announced = true
	}
	if e, ok := r.Edit.(remount); ok && home.announced && !home.adopted && e.reachesGiven(old) {
		if err := r.adoption.step(t, record); err != nil {
			return err
		}
		home.adopted = true
	}
	if err := record.Recall(t); err != nil {
		return err
	}
	if err := r.freeUnused(t, record, next, forbidden); err != nil {
		return err
	}
	if err := record.Resize(n, len(next.Mounts)*mountBytes); err != nil && len(next.Mounts) > len(old.Mounts) {
		return err
	}
	if system, _ := r.Edit.(setSystem); r.Edit != (sweepMounts{}) && !system.Trial {
		next.Changes++
		part.Of(n).mountWatchers.WakeAll()
	}
	record.Value, home.holds = next, append(home.holds, r.Holds...)
	if r.Holds = home.holds.keepFor(next.Mounts); len(next.Mounts) == 0 {
		home.end(n, record)
	}
	return nil
}

// freeUnused takes a census, if the draft depends on one. It may return ErrWait, or EBUSY.
func (r *changeMounts) freeUnused(t *node.Task, record *namespace.Record, next *mountTable, forbidden mountsInUse) error {
	trees := next.detached()
	if len(trees)+len(forbidden.Written) == 0 {
		return nil
	}
	question := countMountUses{Namespace: r.Namespace, Pivots: next.Pivots}
	for _, m := range slices.Concat(trees...) {
		question.Gone = append(question.Gone, m.ID)
	}
	in, err := question.take(t, &r.census, record.Visitors)
	if err != nil {
		return err
	}
	meet := func(a, b []int32) bool {
		return slices.ContainsFunc(a, func(id int32) bool { return slices.Contains(b, id) })
	}
	if meet(forbidden.Used, in.Used) || meet(forbidden.Written, in.Written) {
		return abi.EBUSY
	}
	next.free(trees, in.Used)
	return nil
}

func (home *mountHome) end(n *node.Node, record *namespace.Record) {
	if record.Remove(n); home.announced {
		for _, id := range n.Everyone() {
			n.Post(id, announceMounts{Namespace: record.ID})
		}
	}
}

// announceMounts tells a kernel that a job's first namespace has a table, or has one no longer.
type announceMounts struct {
	Namespace namespace.ID
	Changed   bool
}

func (a announceMounts) Serve(t *node.Task) (any, error) {
	if s := part.Of(t.Node); a.Changed {
		s.changedFirsts[a.Namespace] = true
	} else {
		delete(s.changedFirsts, a.Namespace)
	}
	return nil, nil
}

// releaseMounts ends the first namespace of a job, at its anchor.
func releaseMounts(n *node.Node, c *Context) {
	if id := c.firstNamespace(); namespace.Look(n, id) != nil {
		n.Spawn(&changeMounts{Namespace: id, Edit: endMounts{}})
	}
}

// copyMounts answers with copiedMounts, or with ENOENT.
type copyMounts struct{ Namespace namespace.ID }

type copiedMounts struct {
	Table *mountTable
	Holds fileHolds
}

func (r copyMounts) Serve(t *node.Task) (any, error) {
	record := namespace.Look(t.Node, r.Namespace)
	if record == nil || record.Value.(*mountTable).Root == 0 {
		return nil, abi.ENOENT
	}
	copied, holds := copiedMounts{Table: record.Value.(*mountTable)}, record.Private.(*mountHome).holds
	for i := range holds {
		copied.Holds.add(holds[i].File, holds[i].Ticket.Copy())
	}
	return copied, nil
}
