package fs

import (
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// The compilers of a build read the same headers, on many kernels. Each kernel has been granted those before anybody had fetched
// them, and would now ask for each in turn. So one that asks for a file's bytes is also granted its companions: the files beside it that
// have been fetched. They are ordinary grants, and a kernel is given each only once.

// companionsOf returns nil if there are none.
func (s *state) companionsOf(t *node.Task, r Ref) (g *grantNames) {
	sh, near := s.listedName(t.Node, r.Inode)
	if near == nil || !t.Node.Switches.On(tuning.Companions) {
		return nil
	}
	for sl := range sh.neighbours(s, near) {
		file := Ref{r.Volume, sl.entry.Inode}
		if in := s.inodes.Look(file.Inode); in.Unfetched || in.Size == 0 || in.directory != nil || in.live.companionOn.Has(t.From) {
			continue
		}
		if in := s.grantable(t.Node, file); in != nil {
			in.live.companionOn.Add(t.From)
			allocate(&g)
			g.OtherAttributes = append(g.OtherAttributes, in.grant(t, file, wantAttributes))
		}
	}
	if g != nil {
		t.Node.Switches.Count(tuning.Companions)
	}
	return g
}
