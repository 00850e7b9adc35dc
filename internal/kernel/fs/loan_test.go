package fs

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// favour makes every shard of a directory lend all that it can.
func (c *chip) favour(dir Ref) {
	for _, n := range c.Nodes {
		if sh := part.Of(n).shards.Get(dir.Inode); sh != nil {
			sh.favour = mostFavour
		}
	}
}

func TestAShortLivedFileCostsOneRoundTrip(t *testing.T) {
	c := newChip(t, 16, nil, nil)
	c.must(1, c.path("/tmp/d").mkdir())
	c.must(5, c.path("/tmp/d/first").creating())
	c.must(5, c.path("/tmp/d/first").removing(false))
	for thread, name := range numbered("/tmp/d/%d", 3) {
		c.costs(2, "creating, and returning the last loan", 5, c.path(name+".new").by(1+thread).creating())
		c.costs(0, "renaming", 5, c.path(name+".new").renaming(c.path(name), 0))
		c.costs(0, "opening", 5, c.path(name).writing(0, "x"))
		c.costs(0, "removing", 5, c.path(name).removing(false))
	}
	c.must(2, c.path("/tmp/d").removing(true))
	c.checkReleased()
}

func TestFilesForOthersAreSeldomLent(t *testing.T) {
	c := newChip(t, 16, nil, nil)
	c.must(1, c.path("/tmp/d").mkdir())
	lent := 0
	for _, name := range numbered("/tmp/d/%d", 100) {
		c.must(5, c.path(name).creating())
		lent += len(part.Of(c.Nodes[5]).borrowed)
		c.stat(6, name)
		c.must(5, c.path(name).removing(false))
	}
	if lent == 0 || lent > 10 {
		t.Errorf("%d names of 100 were lent", lent)
	}
}

func TestADirectorysTimeShowsAChangeUnderALoan(t *testing.T) {
	for _, on := range []node.ID{1, 2} {
		c := newChip(t, 4, nil, nil)
		c.must(1, c.path("/tmp/d").mkdir())
		c.favour(c.directory("/tmp/d"))
		c.must(3, c.path("/tmp/d/x").creating())
		c.pass(node.Second)
		c.costs(0, "removing", 3, c.path("/tmp/d/x").removing(false))
		if changed := c.stat(on, "/tmp/d").Mtime; changed < c.now {
			t.Errorf("the directory last changed %d ns before a file was removed from it", c.now-changed)
		}
	}
}

// lentNames is a model of one directory. It has the file that each name stands for, by the call that made it.
type lentNames struct {
	files   [3]int
	removed bool
}

var lendable = []string{"x", "x.new", "x.old"}

// Most calls come from the kernels that are lent the names, and the others take them back.
func TestLentNamesAreLinearizable(t *testing.T) {
	eachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		c := newChip(t, 4, nil, nil)
		c.must(0, c.path("/tmp/d").mkdir())
		dir, calls, busy := c.directory("/tmp/d"), 0, 1+random.IntN(3)
		checkLinear(c, random, lentNames{}, func(client int) (action, func(lentNames) (lentNames, any, error)) {
			if c.favour(dir); random.IntN(100) == 0 {
				c.spread(dir)
			}
			if calls++; client%4 != busy && random.IntN(4) != 0 {
				return func(*node.Task, *node.Ask) (any, error) { return nil, nil }, func(m lentNames) (lentNames, any, error) { return m, nil, nil }
			}
			return c.pickLentCall(random, dir, calls)
		})
	})
}

func (c *chip) pickLentCall(random *rand.Rand, dir Ref, serial int) (action, func(lentNames) (lentNames, any, error)) {
	i, j := random.IntN(3), random.IntN(3)
	p, to := c.path(lendable[i]).in(dir), c.path(lendable[j]).in(dir)
	change := func(f func(*lentNames) any) func(lentNames) (lentNames, any, error) {
		return func(m lentNames) (lentNames, any, error) {
			if m.removed || m.files[i] == 0 {
				return m, nil, abi.ENOENT
			}
			answer := f(&m)
			return m, answer, nil
		}
	}
	switch choice := random.IntN(40); {
	case choice < 8:
		return p.making(NewFile{Mode: abi.S_IFREG, Device: uint64(serial)}), func(m lentNames) (lentNames, any, error) {
			if m.removed {
				return m, nil, abi.ENOENT
			} else if m.files[i] != 0 {
				return m, nil, abi.EEXIST
			}
			m.files[i] = serial
			return m, nil, nil
		}
	case choice < 26:
		return p.removing(false), change(func(m *lentNames) any { m.files[i] = 0; return nil })
	case choice < 32:
		return p.renaming(to, 0), change(func(m *lentNames) any { file := m.files[i]; m.files[i] = 0; m.files[j] = file; return nil })
	case choice < 39 || serial < 300:
		return func(t *node.Task, _ *node.Ask) (any, error) {
			stat, err := p.Stat(t)
			return int(stat.Rdev), err
		}, change(func(m *lentNames) any { return m.files[i] })
	}
	return c.path("/tmp/d").removing(true), func(m lentNames) (lentNames, any, error) {
		if m.removed {
			return m, nil, abi.ENOENT
		} else if m != (lentNames{}) {
			return m, nil, abi.ENOTEMPTY
		}
		return lentNames{removed: true}, nil, nil
	}
}

func TestALentNameIsListedAndKeepsItsDirectory(t *testing.T) {
	for _, spread := range []bool{false, true} {
		c := newChip(t, 8, nil, nil)
		c.must(0, c.path("/tmp/d").mkdir())
		dir := c.directory("/tmp/d")
		if spread {
			c.spread(dir)
			c.Settle()
		}
		for on, name := range numbered("/tmp/d/%d.new", 8) {
			plain := strings.TrimSuffix(name, ".new")
			c.favour(dir)
			c.must(node.ID(on), c.path(name).opening(abi.O_CREAT)).(caps.Ticket).Drop(c.Nodes[on])
			if _, err := c.try(1, c.path("/tmp/d").removing(true)); err != abi.ENOTEMPTY {
				t.Fatalf("removing a directory that has %s: %v", name, err)
			}
			c.must(node.ID(on), c.path(name).removing(false))
			c.favour(dir)
			c.must(node.ID(on), c.path(name).creating())
			c.must(node.ID(on), c.path(name).renaming(c.path(plain), 0))
			if got := c.list(2, "/tmp/d"); !slices.Equal(got, []string{plain[len("/tmp/d/"):]}) {
				t.Fatalf("with only %s in it, the directory lists as %q", plain, got)
			}
			c.must(3, c.path(plain).removing(false))
		}
	}
}

func TestTheLoanThatMakesADirectoryHotComesBack(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	c.must(1, c.path("/tmp/d").mkdir())
	dir := c.directory("/tmp/d")
	c.favour(dir)
	part.Of(c.Nodes[1]).shards.Get(dir.Inode).heat = heat{since: c.now, changes: hotChanges - 1, writers: node.Set{0, 1, 2, 3}}
	c.must(2, c.path("/tmp/d/x").creating())
	if got := c.list(3, "/tmp/d"); !slices.Equal(got, []string{"x"}) {
		t.Errorf("the directory lists as %q", got)
	}
}

func TestLoansAreBounded(t *testing.T) {
	c := newChip(t, 2, nil, nil)
	dirs, most := numbered("/tmp/%d", mostBorrowed+10), 0
	for _, dir := range dirs {
		c.favour(c.must(0, c.path(dir).mkdir()).(Ref))
		c.must(1, c.path(dir+"/x.new").creating())
		c.must(1, c.path(dir+"/x.new").renaming(c.path(dir+"/x"), 0))
		most = max(most, len(part.Of(c.Nodes[1]).borrowed))
	}
	if most != mostBorrowed {
		t.Errorf("%d loans were kept at once, want %d", most, mostBorrowed)
	}
	for _, dir := range dirs {
		c.stat(0, dir+"/x")
	}
}
