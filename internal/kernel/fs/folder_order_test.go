package fs

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// store does what a store through a mapping does to a file's pages, at its home.
func (c *liveChip) store(file Ref, offset int64, value byte) {
	home := file.Inode.Home
	c.must(home, func(t *node.Task, ask *node.Ask) (any, error) { return edit[any](t, ask, file, share{MayStore: true}) })
	c.must(home, func(t *node.Task, _ *node.Ask) (any, error) {
		in := part.Of(t.Node).inodes.Get(file.Inode)
		noteStored(t.Node, file.Inode)
		return nil, in.object.WriteAt(t, []byte{value}, offset)
	})
}

// The last page changes between two batches of a round, and then gets back the bytes that the round had found.
func TestAPageThatComesBackToItsOldBytesReachesTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		const size = foldermsg.MostData + vm.PageSize
		file := c.must(2, c.path("/a/flags").opening(abi.O_CREAT|abi.O_RDWR)).(caps.Ticket)
		ref := c.must(2, using(file, identify{})).(opened).Ref
		for at := 0; at < size; at += caps.MaxTransfer {
			c.must(2, using(file, &caps.Write{Bytes: bytes.Repeat([]byte{'.'}, min(size-at, caps.MaxTransfer))}))
		}
		c.store(ref, size-1, 'A')
		flush := c.Start(2, step(func(t *node.Task) (any, error) {
			writerPart.Of(t.Node).dirty[ref.Inode].flush(t.Node, ref.Inode)
			return nil, nil
		}))
		c.finishes(flush)
		c.store(ref, size-1, 'B')
		for c.stepAny() {
		}
		c.store(ref, size-1, 'A')
		if c.sync(Visible); c.host.find("flags").data[size-1] != 'A' {
			t.Error("the host lacks the last store")
		}
		file.Drop(c.Nodes[2])
	})
}

// The host appends whenever it can. One record comes in chunks, with a barrier after each.
func TestTheHostsAppendsComeBetweenAJobs(t *testing.T) {
	for _, name := range []string{"f", "new"} { // of which the chip lacks the bytes, and has them
		oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
			file := c.must(2, c.path("/a/"+name).opening(abi.O_CREAT|abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
			log := c.host.find(name)
			want := len(log.data)
			c.fault = func() {
				if len(log.data) > 0 && log.data[len(log.data)-1] != 'h' {
					log.data = append(log.data, 'h')
				}
			}
			record := "<" + strings.Repeat("j", 100_000) + ">"
			for range 25 {
				c.must(2, using(file, &caps.Write{Bytes: []byte(record)}))
				want += len(record)
			}
			const chunks = 6
			ref, series := c.must(2, using(file, identify{})).(opened).Ref, c.Nodes[2].NewName()
			long := "<" + strings.Repeat("j", chunks*caps.MaxTransfer-2) + ">"
			for i := range chunks {
				chunk := &write{Append: true, Data: []byte(long[i*caps.MaxTransfer:][:caps.MaxTransfer])}
				chunk.Series = caps.Series{ID: series, Rest: (chunks - 1 - i) * caps.MaxTransfer, Later: i > 0}
				c.must(2, func(t *node.Task, ask *node.Ask) (any, error) { return edit[any](t, ask, ref, chunk) })
				c.sync(Visible)
			}
			if got := len(log.data) - bytes.Count(log.data, []byte("h")); got != want+len(long) || bytes.Contains(log.data, []byte("jh")) {
				t.Errorf("the host has %d of %d bytes, and a record cut at %d", got, want+len(long), bytes.Index(log.data, []byte("jh")))
			}
			file.Drop(c.Nodes[2])
		})
	}
}

func TestBytesReachTheHostUnderTheModeThatTheyWereWrittenUnder(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		file := c.must(2, c.path("/a/key").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket)
		c.fault = func() {
			if key := c.host.find("key"); len(key.data) > 0 && key.mode&0o077 != 0 {
				t.Fatalf("the host has the secret under mode %o", key.mode)
			}
		}
		c.must(2, using(file, &EditOpen{Edit: SetMode{Mode: 0o600}}))
		c.must(2, using(file, &caps.Write{Bytes: []byte("secret")}))
		c.sync(Visible)
		c.wantOnHost("key", "secret")
		file.Drop(c.Nodes[2])
	})
}

// The host may take the name first, the server may be lost at any moment, and another job lists the directory.
func TestAnUnnamedFileIsWholeOnceTheHostHasItsName(t *testing.T) {
	eachSeed(t, 200, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random)
		s := c.serve(".")
		c.mount(s, "/a", false)
		c.restartsOthers = random.IntN(4) == 0
		file := c.must(2, c.path("/a").opening(abi.O_TMPFILE|abi.O_RDWR)).(caps.Ticket)
		c.must(2, using(file, &caps.Write{Bytes: []byte("whole")}))
		open := c.must(2, using(file, identify{})).(opened)
		link := func(name string) error { return c.linkOpened(open, "/a/"+name) }
		rivalled := false
		c.fault = func() {
			if f := c.host.find("object"); f == nil && random.IntN(30) == 0 {
				c.host.write("object", "host's")
				rivalled = true
			} else if f != nil && !rivalled && (string(f.data) != "whole" || f.mode&0o777 == 0o600) {
				t.Fatalf("the host has %q under mode %o", f.data, f.mode)
			} else if random.IntN(60) == 0 {
				c.kill(s)
				c.attach(s)
			}
		}
		err, names := link("object"), []string{"object"}
		if c.fault = nil; rivalled && err == abi.EEXIST {
			err, names = link("second"), append(names, "second")
		}
		if err != nil || rivalled != (len(names) == 2) {
			t.Fatalf("the link gave %v, with the names %q", err, names)
		}
		c.wantProblem("")
		c.wantOnHost(names[len(names)-1], "whole")
		if got := slices.Sorted(maps.Keys(c.host.root.names)); !slices.Equal(got, names) {
			t.Errorf("the host has %q", got)
		}
		c.host.write(names[len(names)-1], "edited")
		c.check()
		if got, want := c.dump(0, "/a"), c.host.root.dump(); !slices.Equal(got, want) {
			t.Errorf("the chip has %q, and the host %q", got, want)
		}
		file.Drop(c.Nodes[2])
		c.end()
	})
}

// One process of a job appends without rest, so the file has changes of the chip's whenever the host's version comes.
func TestAFileThatAJobKeepsWritingShowsTheHostsWrites(t *testing.T) {
	eachSeed(t, 30, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random)
		s := c.serve(".")
		c.mount(s, "/a", false)
		writer := c.must(2, c.path("/a/log").opening(abi.O_CREAT|abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		on := node.ID(random.IntN(3))
		reader := c.must(on, c.path("/a/log").opening(abi.O_RDONLY)).(caps.Ticket)
		write := c.Start(2, using(writer, &caps.Write{Bytes: []byte("j")}))
		steps := 0
		c.fault = func() {
			if steps++; write.Done && steps%8 == 0 {
				write = c.Start(2, using(writer, &caps.Write{Bytes: []byte("j")}))
			}
		}
		for round := range 10 {
			log, line := c.host.find("log"), fmt.Sprintf("<%d>", round)
			c.host.write("log", string(log.data)+line)
			size := int64(len(log.data))
			c.check()
			if end := c.must(on, using(reader, &caps.Seek{Whence: abi.SEEK_END})).(int64); end < size {
				t.Fatalf("the file ends at %d, after the host has made it %d long", end, size)
			}
			if text := c.must(on, using(reader, &caps.Read{At: caps.Position{Explicit: true}, Size: 1 << 16})).(string); !strings.Contains(text, line) {
				t.Fatalf("%q lacks %s", text, line)
			}
		}
		c.fault = nil
		c.finishes(write)
		c.wantProblem("")
		writer.Drop(c.Nodes[2])
		reader.Drop(c.Nodes[on])
		c.end()
	})
}
