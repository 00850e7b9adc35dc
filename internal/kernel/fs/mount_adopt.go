package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A job has no table until its first mount, so the files that it opened before know no mount. Only a remount of one that the
// job was given needs them to. It first has every kernel count them as uses, like any that was opened by the table.
//
// Invariant: such a file does not leave a kernel that knows its job to have a table. So once those that had left have
// arrived, each is found.

func init() { codec.Register((*adoptFiles)(nil)) }

// awaitsAdoption reports whether the file must stay for that.
func (h *handle) awaitsAdoption(s *state) bool {
	return len(s.changedFirsts) > 0 && h.opener != node.Name{} && s.changedFirsts[namespace.First(h.opener, cred.MountKind)]
}

// An adoption is that work, at the namespace's home.
type adoption struct{ arriving, adopting node.Round }

// step returns nil or ErrWait.
func (a *adoption) step(t *node.Task, record *namespace.Record) error {
	all := t.Node.Everyone()
	if err := flushAll(t, &a.arriving, all); err != nil {
		return err
	}
	for _, id := range all[a.adopting.Len():] {
		a.adopting.Ask(t, id, &adoptFiles{Table: record.Value.(*mountTable)})
	}
	if err := a.adopting.Wait(); err != nil {
		return err
	}
	for i, id := range all {
		if some, _ := a.adopting.Answer(i); some == true && id != t.Node.ID {
			record.Visitors.Add(id)
		}
	}
	return nil
}

// adoptFiles answers whether the kernel had any.
type adoptFiles struct {
	Table *mountTable

	// mounts has that of each directory, and unknown are those that are still to be looked for.
	mounts  map[Ref]int32
	unknown []Ref
	search  settling
}

func (r *adoptFiles) Serve(t *node.Task) (_ any, err error) {
	if r.mounts == nil {
		r.mounts, r.search.table = map[Ref]int32{}, r.Table
	}
	for ; len(r.unknown) > 0; r.unknown = r.unknown[1:] {
		if r.mounts[r.unknown[0]], err = r.search.givenFor(t, new(directorySite(r.unknown[0]))); err != nil {
			return nil, err
		}
	}
	var found []*caps.Description
	caps.Some(t.Node, func(d *caps.Description) bool {
		if h := handleOf(d); h != nil && h.opener == r.Table.Job {
			if _, known := r.mounts[h.opened.directory()]; !known {
				r.unknown = append(r.unknown, h.opened.directory())
			}
			found = append(found, d)
		}
		return false
	})
	if len(r.unknown) > 0 {
		return r.Serve(t)
	}
	for _, d := range found {
		h := handleOf(d)
		if id := r.mounts[h.opened.directory()]; id != 0 && h.opened.Mount == nil {
			file, isRegular := regularOf(d)
			h.opened.Mount = &MountName{Job: r.Table.Job, Namespace: r.Table.ID, ID: id}
			h.useMount(t.Node, false, isRegular && file.access == writing)
		}
	}
	return len(found) > 0, nil
}

// directory is the file, or else the one in which it was opened.
func (o *opened) directory() Ref {
	if o.Type == abi.S_IFDIR || o.Dir.Volume != o.Volume {
		return o.Ref
	}
	return o.Dir
}
