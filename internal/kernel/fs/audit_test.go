package fs

import (
	"fmt"
	"path"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// What must hold of a chip at rest.

func describe(mode uint32, mtime int64, content any) string {
	return fmt.Sprintf("%o %d %v", mode, mtime, content)
}

// snapshot describes every file under root, and checks link counts and "..".
func (c *chip) snapshot(on node.ID, root string) map[string]string {
	files := map[string]string{}
	links := map[uint64]int{}
	var visit func(name string) abi.Stat
	visit = func(name string) abi.Stat {
		whole := path.Join(root, name)
		stat := c.stat(on, whole)
		if stat.Mode&abi.S_IFMT != abi.S_IFDIR {
			if _, seen := links[stat.Ino]; !seen {
				links[stat.Ino] = int(stat.Nlink)
			}
			links[stat.Ino]--
			files[name] = describe(stat.Mode, stat.Mtime, c.must(on, c.path(whole).reading()))
			return stat
		}
		files[name] = describe(stat.Mode, stat.Mtime, "")
		for _, child := range c.list(on, whole) {
			if visit(path.Join(name, child)).Mode&abi.S_IFMT == abi.S_IFDIR {
				stat.Nlink--
			}
		}
		dir, namer := c.directory(whole), new(Namer)
		if found := c.must(on, func(t *node.Task, _ *node.Ask) (any, error) { return namer.Step(t, dir) }); found != whole || stat.Nlink != 2 {
			c.t.Fatalf("%s calls itself %s, and has %d links beside its children's", name, found, stat.Nlink)
		}
		return stat
	}
	visit(".")
	for inode, extra := range links {
		if extra != 0 {
			c.t.Fatalf("inode %#x counts %d links that it has not", inode, extra)
		}
	}
	return files
}

func (c *chip) checkReleased() {
	ReleaseJob(c.Nodes[0], c.job)
	for _, n := range c.Nodes {
		n.Drain()
	}
	c.Settle()
	for _, n := range c.Nodes {
		if left := Leftovers(n); left != 0 {
			c.t.Errorf("kernel %d keeps %d things", n.ID, left)
		}
	}
}

// auditLoans checks, with no message under way, that each loan is known at both ends and that nobody waits for it.
func (c *chip) auditLoans() {
	lent, borrowed := 0, 0
	for _, n := range c.Nodes {
		borrowed += len(part.Of(n).borrowed)
		for _, prefixes := range part.Of(n).prefixes {
			borrowed += len(prefixes)
		}
		for dir, sh := range part.Of(n).shards.Unordered() {
			changing := 0
			for _, class := range sh.classes {
				changing += class.changing
			}
			for _, l := range sh.loans {
				s := part.Of(c.Nodes[l.borrower])
				if lent++; l.scope != nil {
					if _, found := searchScopes(s.prefixes[lender{dir, n.ID}], l.prefix()); l.recalled || !found {
						c.t.Fatalf("kernel %d has lent %+v (%+v), and its borrower has it: %t", n.ID, l.scope, l, found)
					}
					for range sh.classesOf(l.scope) {
						changing--
					}
					continue
				}
				b := s.borrowed[lender{dir, n.ID}]
				if l.recalled || b == nil || b.First != l.first {
					c.t.Fatalf("kernel %d has lent %s (%+v), and its borrower has %+v", n.ID, l.first, l, b)
				}
				changing -= 1 + count(stem(l.first) != l.first)
			}
			if changing != 0 || sh.reclaiming != 0 || len(sh.claimed) != 0 {
				c.t.Fatalf("a shard on kernel %d is not at rest: %+v", n.ID, sh)
			}
		}
	}
	if lent != borrowed {
		c.t.Fatalf("%d names are lent, and %d borrowed", lent, borrowed)
	}
}
