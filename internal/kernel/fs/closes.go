package fs

import (
	"maps"
	"slices"

	"rookery/internal/kernel/node"
)

// Closes has the dates until which a job had the files of its folders open for writing. All that it had read by then may
// have gone into them, whatever their times say: `grep x a b >out` need not write after it has read b, and a store
// through a mapping sets no time.
type Closes struct {
	at map[node.Name]int64
	// others stands for the files that there was no room for.
	others int64
}

const mostCloses = 4096

// Of returns 0 for a file that was not written.
func (c *Closes) Of(file Ref) int64 { return max(c.at[file.Inode], c.others) }

// Add takes in another kernel's, which may be nil.
func (c *Closes) Add(more *Closes) {
	if more == nil {
		return
	}
	if c.at == nil {
		c.at = map[node.Name]int64{}
	}
	for _, file := range slices.SortedFunc(maps.Keys(more.at), compareInodes) {
		c.at[file] = max(c.at[file], more.at[file])
	}
	c.others = max(c.others, more.others)
}

func (c *Closes) note(file node.Name, date int64) {
	if c.at == nil {
		c.at = map[node.Name]int64{}
	}
	if _, known := c.at[file]; known || len(c.at) < mostCloses {
		c.at[file] = date
	} else {
		c.others = date
	}
}

// NoteClose follows an Open. If that was for writing, and in one of a job's folders, c is told when the last such is closed.
func (p *Path) NoteClose(n *node.Node, c *Closes) {
	if s := part.Of(n); p.found.Volume.IsFolder() && s.accesses[p.found.Inode].Count[writing] > 0 {
		s.closes[p.found.Inode] = c
	}
}

// closed follows the end of an access.
func (s *state) closed(n *node.Node, file Ref) {
	if c := s.closes[file.Inode]; c != nil && s.accesses[file.Inode].Count[writing] == 0 {
		c.note(file.Inode, n.Date())
		delete(s.closes, file.Inode)
	}
}
