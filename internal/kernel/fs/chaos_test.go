package fs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/image"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// Calls of every kind race on a few names. Whatever comes of them, the tree must be a tree, the same on
// every kernel, with true link counts; the survey must tell how to make it from the base; and when the
// job has gone, nothing may be left.
func TestChaosLeavesATree(t *testing.T) {
	eachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		c := newChip(t, 5, nil, []string{"a/a/a", "a/b", "a/c.o/a", "b/a/b/c.o", "c.o"})
		before := c.snapshot(0, "/job")
		var open []caps.Ticket
		left := 20 << random.IntN(6)
		c.race(random, 8, func(int) action {
			if left--; left < 0 {
				return nil
			}
			return c.anyCall(random, open)
		}, func(_ int, call *nodetest.Call) {
			switch answer := call.Answer.(type) {
			case caps.Ticket:
				if call.Err == nil {
					open = append(open, answer)
				}
			case Ref:
				if call.Err == nil && random.IntN(4) == 0 {
					c.spread(answer)
				}
			}
			if _, ok := call.Err.(abi.Errno); call.Err != nil && (!ok || call.Err == abi.ESTALE) {
				t.Errorf("a guest would see: %v", call.Err)
			}
		})
		after := c.snapshot(0, "/job")
		for on := range node.ID(len(c.Nodes)) {
			if other := c.snapshot(on, "/job"); !maps.Equal(after, other) {
				t.Fatalf("kernel 0 sees\n%v\nand kernel %d\n%v", after, on, other)
			}
		}
		if got := c.applySurvey(before); !maps.Equal(got, after) {
			t.Fatalf("the survey makes\n%v\nof\n%v", got, after)
		}
		for _, file := range open {
			if _, err := c.try(0, using(file, &caps.Read{Size: 1})); err != nil && err != abi.EISDIR {
				t.Errorf("an open file cannot be read: %v", err)
			}
			file.Drop(c.Nodes[file.Cap.Home])
		}
		c.checkReleased()
	})
}

func (c *chip) anyCall(random *rand.Rand, open []caps.Ticket) action {
	name := func() *Path {
		names := make([]string, 1+random.IntN(3))
		for i := range names {
			names[i] = []string{"a", "b", "c.o"}[random.IntN(3)]
		}
		return c.path(strings.Join(names, "/"))
	}
	switch p := name(); random.IntN(16) {
	case 0, 1, 2:
		return p.mkdir()
	case 3:
		return p.writing([]uint32{abi.O_TRUNC, abi.O_APPEND, abi.O_EXCL}[random.IntN(3)], fmt.Sprint(random.IntN(100)))
	case 4, 5:
		return p.removing(true)
	case 6:
		return p.removing(false)
	case 7, 8, 9:
		return p.renaming(name(), random.Uint32N(3))
	case 10:
		return p.linking(name())
	case 11:
		return p.editing(SetMode{random.Uint32N(0o1000)})
	case 12:
		return p.opening(abi.O_RDONLY)
	case 13:
		return step(p.Directory)
	case 14:
		if len(open) > 0 {
			return using(open[random.IntN(len(open))], new(caps.Stat))
		}
	}
	return step(name().Stat)
}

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

func (c *chip) applySurvey(files map[string]string) map[string]string {
	survey, seen := new(Survey), map[string]bool{}
	changes, _ := c.must(0, func(t *node.Task, _ *node.Ask) (any, error) { return survey.Step(t, c.job) }).([]Change)
	for _, change := range changes {
		if seen[change.Path] {
			c.t.Fatalf("%s is listed twice", change.Path)
		}
		seen[change.Path] = true
		var content []byte
		if change.Content != (image.Hash{}) {
			content = c.disk.Content(change.Content)
		} else if read := new(Read); change.Mode.Type() == image.Regular && !change.Removed {
			content = c.must(0, func(t *node.Task, _ *node.Ask) (any, error) { return read.Step(t, change.File, 0, 4096) }).([]byte)
		}
		if files[change.Path] = describe(uint32(change.Mode), change.Mtime, string(content)); change.Removed {
			delete(files, change.Path)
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

func TestAllStateCanBeSaved(t *testing.T) {
	if err := codec.Check(); err != nil {
		t.Fatal(err)
	}
}
