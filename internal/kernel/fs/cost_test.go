package fs

import (
	"fmt"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestACompileAsksOnceForADirectory(t *testing.T) {
	headers := numbered("%d.h", 30)
	c := newChip(t, 16, []string{"usr/include/stdio.h"}, append(headers, "a.c"))
	for on := node.ID(1); on < 16; on++ {
		c.costs(0, "reading from the image", on, c.path("/usr/include/stdio.h").reading())
		c.costs(2, "reading a source", on, c.path("a.c").reading())
		for _, header := range headers {
			c.costs(0, "a probe", on, step(c.path(header+".gch").Stat))
			c.costs(0, "a probe", on, c.path("sys/"+header).reading())
			c.costs(0, "reading a header", on, c.path(header).reading())
		}
	}
	c.costs(2+2*14, "making the first object", 1, c.path("a.o").writing(0, "a"))
	c.costs(2, "making another", 2, c.path("b.o").writing(0, "b"))
	c.costs(0, "a probe after that", 3, c.path("stdio.h").reading())
}

func TestATemporaryFileCostsOneRoundTripAStep(t *testing.T) {
	c := newChip(t, 16, nil, nil)
	c.must(1, c.path("/tmp/d").mkdir())
	c.must(5, c.path("/tmp/d/first").writing(0, ""))
	c.costs(2, "creating", 5, c.path("/tmp/d/x").writing(abi.O_EXCL, "x"))
	c.costs(2, "renaming", 5, c.path("/tmp/d/x").renaming(c.path("/tmp/d/y"), 0))
	c.costs(2, "removing", 5, c.path("/tmp/d/y").removing(false))
	c.must(5, c.path("/tmp/d/own").mkdir())
	own := c.directory("/tmp/d/own")
	c.costs(0, "creating in one's own directory", 5, c.path("x").in(own).writing(0, "x"))
	c.costs(0, "renaming there", 5, c.path("x").in(own).renaming(c.path("y").in(own), 0))
	c.costs(0, "removing there", 5, c.path("y").in(own).removing(false))
}

func TestSmallReadsComeFromGrants(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	c.must(1, c.path("a.o").writing(0, string(make([]byte, smallFile+1))))
	file := c.must(2, c.path("a.o").opening(abi.O_RDONLY)).(caps.Ticket)
	c.must(2, using(file, &caps.Read{Size: 64}))
	for offset := int64(smallFile); offset > 0; offset -= 1000 {
		c.costs(0, "a read", 2, using(file, &caps.Read{At: caps.Position{Explicit: true, Offset: offset}, Size: 64}))
		c.costs(0, "a seek", 2, using(file, &caps.Seek{Whence: abi.SEEK_END}))
	}
}

func TestASmallFileComesWithItsAttributes(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	c.must(1, c.path("a.o").writing(0, string(make([]byte, smallFile))))
	c.pass(2 * calmClass)
	c.costs(4, "finding and reading it", 2, c.path("a.o").reading())
	c.costs(0, "reading it again", 2, c.path("a.o").reading())
}

// Every kernel makes files in one directory, while a listing of it is under way.
func TestAHotDirectorySpreads(t *testing.T) {
	const kernels, rounds = 64, 100
	staying := numbered("d/s%d", 2*pageNames)
	c := newChip(t, kernels, nil, staying[:pageNames+9])
	for _, path := range staying[pageNames+9:] {
		c.must(0, c.path(path).symlink("x"))
	}
	dir := c.must(9, c.path("d").opening(abi.O_RDONLY)).(caps.Ticket)
	listed := c.listSome(9, dir, 1000)

	heard := make([]int, kernels)
	c.Observe = func(m nodetest.Message) { heard[m.To]++ }
	for round := range rounds {
		if round == rounds/2 {
			clear(heard)
		}
		for on := range node.ID(kernels) {
			c.Start(on, c.path(fmt.Sprintf("d/%d.%d", on, round)).symlink("x"))
		}
		c.Settle()
	}
	if most := slices.Max(heard); most > kernels*rounds/2/8 {
		t.Errorf("one kernel was sent %d messages for %d changes", most, kernels*rounds/2)
	}

	for some := listed; len(some) > 0; listed = append(listed, some...) {
		some = c.listSome(9, dir, 1+abi.DirentSize("63.99")<<(len(listed)%10))
	}
	slices.Sort(listed)
	if want := 2 + len(staying) + kernels*rounds; len(listed) != want || len(slices.Compact(listed)) != want {
		t.Errorf("%d names were listed, want %d different ones", len(listed), want)
	}
	for i, name := range c.list(3, "d") {
		if i%100 == 0 || i == len(listed)-3 {
			if _, err := c.try(7, c.path("d").removing(true)); err != abi.ENOTEMPTY {
				t.Fatalf("removing the directory: %v", err)
			}
		}
		c.must(4, c.path("d/"+name).removing(false))
	}
	c.must(7, c.path("d").removing(true))
	dir.Drop(c.Nodes[9])
	c.checkReleased()
}

func TestGrantsAreBounded(t *testing.T) {
	c := newChip(t, 2, nil, nil)
	for _, dir := range numbered("%d", 2*viewLimit) {
		c.must(0, c.path(dir).mkdir())
		c.must(0, c.path(dir+"/f").symlink("x"))
		c.stat(1, dir+"/f")
	}
	if s := part.Of(c.Nodes[1]); len(s.views) > viewLimit || len(s.attributes) > attributesLimit {
		t.Errorf("%d views and %d attributes are kept", len(s.views), len(s.attributes))
	}
}

func BenchmarkImageLookup(b *testing.B) {
	c := newChip(b, 1, []string{"usr/include/riscv64-linux-gnu/bits/types/time_t.h"}, nil)
	t := c.Nodes[0].NewTask()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.path("/usr/include/riscv64-linux-gnu/bits/types/time_t.h").Readlink(t); err != abi.EINVAL {
			b.Fatal(err)
		}
	}
}

func BenchmarkCreateRenameRemove(b *testing.B) {
	c := newChip(b, 1, nil, nil)
	t := c.Nodes[0].NewTask()
	b.ReportAllocs()
	for b.Loop() {
		file, err := c.path("x").Open(t, abi.O_CREAT|abi.O_WRONLY, 0o644)
		if err != nil || c.path("x").Rename(t, c.path("y"), 0) != nil || c.path("y").Remove(t, false) != nil {
			b.Fatal(err)
		}
		file.Drop(t.Node)
		t.Node.Drain()
	}
}

// Each compiler looks at /tmp first, which would take back the loan of any other's name.
func TestCostOfACompilersTemporaryFile(t *testing.T) {
	c := newChip(t, 16, nil, nil)
	c.costs(4, "making", 2, c.path("/tmp/cc0.s").writing(abi.O_EXCL, ""))
	c.costs(4, "removing", 2, c.path("/tmp/cc0.s").removing(false))
	c.must(2, c.path("/tmp/cc1.s").writing(abi.O_EXCL, ""))
	c.costs(2, "looking at /tmp", 3, step(c.path("/tmp").Stat))
	c.costs(0, "writing", 2, c.path("/tmp/cc1.s").writing(abi.O_TRUNC, "x"))
	c.costs(0, "looking", 2, step(c.path("/tmp/cc1.s").Stat))
	c.must(3, c.path("/tmp/cc1.s").removing(false))
	if _, err := c.try(2, step(c.path("/tmp/cc1.s").Stat)); err != abi.ENOENT {
		t.Errorf("its maker looks at a file that another has removed: %v", err)
	}
}
