package fs

import (
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A program that compares a whole tree with what it remembers, as git and rsync do, would make a round trip for each file.
// So a kernel that keeps asking for attributes is taken to be scanning. Its next lookup in a directory is answered with all the
// names there, and the attributes of all the files, as NFS's READDIRPLUS is. They are ordinary grants, and each change recalls its own.

const (
	// A scan is leastScan requests for attributes, with no more than scanGap from one to the next.
	leastScan = 256
	scanGap   = 50 * node.Millisecond
	// mostScanned bounds the names of a directory that is granted whole.
	mostScanned = 1024
)

// scan counts the requests that a kernel has lately made for attributes.
type scan struct {
	requests int
	last     int64
}

func (s *scan) note(n *node.Node) {
	if n.Now() > s.last+scanGap {
		s.requests = 0
	}
	s.requests, s.last = s.requests+1, n.Now()
}

func (s *scan) underWay(n *node.Node) bool {
	return s.requests >= leastScan && n.Now() <= s.last+scanGap
}

// grantAll adds to a lookup's answer the other classes of the directory, and its files' attributes, as far as that needs no waiting.
func (sh *shard) grantAll(t *node.Task, dir Ref, g *grantNames) {
	if sh.spread || sh.slots.byName.Len() > mostScanned || !t.Node.Switches.Use(tuning.Scans) {
		return
	}
	s, granted := part.Of(t.Node), g.Classes
	for sl := range sh.differences {
		if c := sh.classes[sl.class]; granted&(1<<sl.class) == 0 && sh.worthGranting(t.Node, c) {
			if !failpoint.On(failpoint.UnlistedScanner) {
				c.line.Add(t.From)
			}
			sh.readers.Add(t.From)
			granted |= 1 << sl.class
			g.OtherClasses = append(g.OtherClasses, grantNames{Dir: g.Dir, Classes: 1 << sl.class, Class: sl.class, Differences: sh.differencesIn(t.Node, sl.class)})
		}
		if granted&(1<<sl.class) == 0 || !sl.entry.exists() || sl.entry.isDir() {
			continue
		}
		// The asker may be listed and have forgotten, so that is no reason to leave one out.
		file := Ref{dir.Volume, sl.entry.Inode}
		if in := s.grantable(t.Node, file); in != nil {
			g.OtherAttributes = append(g.OtherAttributes, in.grant(t, file, wantAttributes))
		}
	}
}
