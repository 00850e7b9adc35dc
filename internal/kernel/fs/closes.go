package fs

import (
	"maps"
	"slices"

	"rookery/internal/kernel/node"
)

// Closes has the dates between which a job had the files of its folders open for writing. All that it had read by the last may
// have gone into them, whatever their times say: `grep x a b >out` need not write after it has read b, and a store
// through a mapping sets no time.
type Closes struct {
	at map[node.Name]spell
	// others stands for the files that there was no room for. It is 0 if there are none.
	others int64
}

// A spell lasts from a file's first open to its last close.
type spell struct {
	from, until int64
	open, built bool
}

const mostCloses = 4096

// Of returns 0 for a file that was not written.
func (c *Closes) Of(file Ref) int64 { return max(c.at[file.Inode].until, c.others) }

// FirstOpen returns when the file was first opened for writing, if it was and that is known.
func (c *Closes) FirstOpen(file Ref) (date int64, known bool) {
	s, known := c.at[file.Inode]
	return s.from, known && c.others == 0
}

// MayBeOpen reports whether the file's last close may be still to come.
func (c *Closes) MayBeOpen(file Ref) bool { return c.at[file.Inode].open || c.others != 0 }

// Built reports whether a recipe has opened the file.
func (c *Closes) Built(file Ref) bool { return c.at[file.Inode].built }

// Add takes in another kernel's, which may be nil.
func (c *Closes) Add(more *Closes) {
	if more == nil {
		return
	}
	if c.at == nil {
		c.at = map[node.Name]spell{}
	}
	for _, file := range slices.SortedFunc(maps.Keys(more.at), compareInodes) {
		s := more.at[file]
		if was, known := c.at[file]; known {
			s = spell{min(s.from, was.from), max(s.until, was.until), s.open || was.open, s.built || was.built}
		}
		c.at[file] = s
	}
	c.others = max(c.others, more.others)
}

func (c *Closes) note(file node.Name, date int64, open, byRecipe bool) {
	if c.at == nil {
		c.at = map[node.Name]spell{}
	}
	s, known := c.at[file]
	switch {
	case !known && len(c.at) == mostCloses:
		c.others = date
		return
	case !known:
		s.from = date
	}
	if s.open, s.built = open, s.built || byRecipe; !open {
		s.until = date
	}
	c.at[file] = s
}

// NoteClose follows an Open. If that was for writing, and in one of a job's folders, it reports true, and c is told when the last such is closed.
func (p *Path) NoteClose(n *node.Node, c *Closes, byRecipe bool) bool {
	s := part.Of(n)
	if !p.found.Volume.IsFolder() || s.accesses[p.found.Inode].Count[writing] == 0 {
		return false
	}
	s.closes[p.found.Inode] = c
	c.note(p.found.Inode, n.Date(), true, byRecipe)
	return true
}

// closed follows the end of an access.
func (s *state) closed(n *node.Node, file Ref) {
	if c := s.closes[file.Inode]; c != nil && s.accesses[file.Inode].Count[writing] == 0 {
		c.note(file.Inode, n.Date(), false, false)
		delete(s.closes, file.Inode)
	}
}
