package folder

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// What a server does otherwise for a sparse folder: see package foldermsg.

// noteAsked has the names of a List reported on from now on. If that would be too many, the chip is told to trust none of the earlier ones.
func (s *server) noteAsked(ctx context.Context, d *directory, names []string) (err error) {
	if !s.folder.Sparse || d.whole {
		return nil
	}
	if len(d.asked) > foldermsg.MostEntries {
		d.asked, d.own = nil, summary{}
		for name := range d.told {
			d.forget(name)
		}
		err = s.send(ctx, foldermsg.Listing{Dir: d.id, Errno: errnoOf(unix.ESTALE)})
	}
	if d.asked == nil {
		d.asked = map[string]bool{}
	}
	for _, name := range names {
		d.asked[name] = true
	}
	return err
}

// knownAmong narrows a look at a directory that has not been listed to the names that the chip knows.
func (d *directory) knownAmong(names []string) []string {
	if names == nil || d.lost {
		return slices.AppendSeq(slices.AppendSeq([]string{}, maps.Keys(d.told)), maps.Keys(d.asked))
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, told := d.told[name]
		return !told && !d.asked[name]
	})
}

// giveUp forgets a directory that is no longer where it was, and returns the notice of that.
func (s *server) giveUp(d *directory) foldermsg.Listing {
	if s.dirs[d.id] == d {
		delete(s.dirs, d.id)
		delete(s.inUse, d.id)
		if s.paths[d.hostID]--; s.paths[d.hostID] == 0 {
			delete(s.paths, d.hostID)
		}
	}
	return foldermsg.Listing{Dir: d.id, Errno: errnoOf(unix.ESTALE)}
}

// reliedOn are the directories that a job may use with no List.
func (s *server) reliedOn() map[foldermsg.FileID]*directory {
	if s.folder.Sparse {
		return s.dirs
	}
	return s.inUse
}

// looksAt are for the names of a Check.
func (s *server) looksAt(names []foldermsg.Name) (looks []look) {
	for _, at := range names {
		d := s.dirs[at.Dir]
		if i := slices.IndexFunc(looks, func(l look) bool { return l.dir == d }); i >= 0 {
			looks[i].names = append(looks[i].names, at.Name)
		} else if d != nil {
			looks = append(looks, look{d, scope{names: []string{at.Name}, rereadUpTo: anySize}})
			s.inUse[d.id], s.linking[d] = d, true
		}
	}
	return looks
}
