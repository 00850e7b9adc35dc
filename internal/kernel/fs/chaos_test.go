package fs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/storage/image"
)

// Calls of every kind race on a few names. Whatever comes of them, the tree must be a tree, the same on
// every kernel, with true link counts; the survey must tell how to make it from the base; and when the
// job has gone, nothing may be left.
func TestChaosLeavesATree(t *testing.T) {
	leavesATree(t, func(t *testing.T) *chip {
		return newChip(t, 5, nil, []string{"a/a/a", "a/b", "a/c.o/a", "b/a/b/c.o", "c.o"})
	})
}

func TestChaosLeavesATreeOfABaseWithHardLinks(t *testing.T) {
	leavesATree(t, func(t *testing.T) *chip {
		c := newChip(t, 5, nil, nil)
		var b image.Builder
		for i, names := range [][]string{{"a/a/a", "a/b", "b/c.o", "c.o"}, {"a/c.o", "b/a/b/c.o"}} {
			e := c.disk.PutFile(0o755, []byte(names[0]))
			e.Inode = uint64(i + 1)
			for _, name := range names {
				if err := b.Add(name, e); err != nil {
					t.Fatal(err)
				}
			}
		}
		ReleaseJob(c.Nodes[0], c.job)
		c.job = MountJob(c.Nodes[0], c.disk.PutTree(&b), image.Hash{}, cred.Owner{})
		if first, last := c.stat(1, "/job/a/a/a"), c.stat(2, "/job/c.o"); first != last || first.Nlink != 4 {
			t.Fatalf("two names of one file are %+v and %+v", first, last)
		}
		return c
	})
}

func leavesATree(t *testing.T, newChip func(*testing.T) *chip) {
	eachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		c := newChip(t)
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
		return p.editing(SetMode{Mode: random.Uint32N(0o1000)})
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

func (c *chip) applySurvey(files map[string]string) map[string]string {
	survey, seen := new(Survey), map[string]bool{}
	changes, _ := c.must(0, func(t *node.Task, _ *node.Ask) (any, error) { return survey.Step(t, c.job.Top()) }).(Findings)
	for change := changes.Take(c.Nodes[0]); change != nil; change = changes.Take(c.Nodes[0]) {
		if seen[change.Path] {
			c.t.Fatalf("%s is listed twice", change.Path)
		}
		for name := range seen {
			if _, there := files[name]; there && change.Removed && strings.HasPrefix(name, change.Path+"/") {
				c.t.Fatalf("%s is listed, and then removed with %s", name, change.Path)
			}
		}
		seen[change.Path] = true
		var content []byte
		if change.Content != (image.Hash{}) {
			content = c.disk.Content(change.Content)
		} else if read := new(Read); change.Mode.Type() == image.Regular && !change.Removed {
			content = c.must(0, func(t *node.Task, _ *node.Ask) (any, error) { return read.Step(t, change.File, 0, 4096) }).([]byte)
		}
		if files[change.Path] = describe(uint32(change.Mode), change.Mtime, string(content)); change.Removed {
			maps.DeleteFunc(files, func(name, _ string) bool { return strings.HasPrefix(name+"/", change.Path+"/") })
		}
	}
	return files
}

func TestAllStateCanBeSaved(t *testing.T) {
	if err := codec.Check(); err != nil {
		t.Fatal(err)
	}
}
