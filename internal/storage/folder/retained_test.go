package folder

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// retaining is serving, on a host that lets a server retain files.
func retaining(t *testing.T, script string) *gateway {
	g := newGateway(t, script)
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	g.check(err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, g.dir, unix.IN_OPEN)
	g.check(err)
	fd, err := unix.Open(g.dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	g.check(err)
	unix.Close(fd)
	if _, err := unix.Read(watch, make([]byte, 4096)); err == nil || descriptorLimit() < 1<<14 {
		t.Skip("this Linux reports opens with O_PATH, or the limit of descriptors is too low for all tests at once")
	}
	g.serve().list(".")
	return g
}

// offer returns the names of the top that the server retains. It offers them until the first is, since another test's child may have
// inherited the descriptor of its fetch.
func (g *gateway) offer(names ...string) (retained []string) {
	g.Helper()
	offer := foldermsg.Retain{Path: "."}
	for _, name := range names {
		t := g.target(name)
		offer.Files = append(offer.Files, foldermsg.Offered{Name: name, Handle: t.Handle, ID: t.Seen.ID})
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(time.Millisecond) {
		handles := ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Retain: offer}).Retained
		if slices.Contains(handles, offer.Files[0].Handle) {
			return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(handles, g.target(name).Handle) })
		}
	}
	g.Fatalf("%s is not retained", names[0])
	return nil
}

func TestAHoldFindsARetainedFileUntilThatIsDropped(t *testing.T) {
	g := retaining(t, "echo 1 >a; echo 2 >b")
	g.fetch("a")
	g.fetch("b")
	g.offer("a")
	g.offer("b")
	opened, dropped := g.target("a"), g.target("b")
	g.host("rm a b")
	ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Dropped: []foldermsg.Handle{dropped.Handle}})
	expect(t, "the refusal of the one that is retained", g.hold(opened), 0)
	expect(t, "its size", g.locate(foldermsg.Locate{File: opened.Handle}).Stat.Size, 2)
	expect(t, "the refusal of the other", g.hold(dropped), abi.ESTALE)
}

func TestOnlyWhatNeedsNoLookAtItsOpenIsRetained(t *testing.T) {
	g := retaining(t, "mkdir d; for f in plain unfetched linked open; do echo $f >$f; done; ln linked ../other")
	for _, name := range []string{"plain", "linked", "open"} {
		g.fetch(name)
	}
	open, err := os.Open(g.dir + "/open")
	g.check(err)
	defer open.Close()
	if got := g.offer("plain", "unfetched", "linked", "open", "d"); !slices.Equal(got, []string{"plain", "d"}) {
		t.Errorf("it has retained %q", got)
	}
}

// Guests may have it open, and must not read its old bytes once they have seen the other file's new ones.
func TestARetainedFileIsRestlessBeforeItsChangeIsReported(t *testing.T) {
	g := retaining(t, "echo 1 >a; echo 1 >b")
	g.fetch("a")
	g.offer("a")
	g.host("echo 2 >>a; echo 2 >>b")
	for restless := false; ; {
		switch m := g.receive().(type) {
		case foldermsg.Restless:
			restless = slices.Contains(m.Dirs, g.target("a").Seen.ID)
		case foldermsg.Listing:
			expect(t, "whether it was restless at the first report", restless, true)
			return
		}
	}
}
