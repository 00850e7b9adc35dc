package fs

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func init() { mostCached, leastCached = 4, 1 }

// The host's directory is mounted at /a, and its "sub" at /b too.

func (c *liveChip) anyKernel() node.ID { return node.ID(c.random.IntN(len(c.Nodes))) }

func (c *liveChip) anyName() string {
	name := [...]string{"", "sub/"}[c.random.IntN(2)]
	for c.random.IntN(3) == 0 {
		name += [...]string{"d/", "e/"}[c.random.IntN(2)]
	}
	return name + [...]string{"d", "e", "f.c", "g.c", "h"}[c.random.IntN(5)]
}

// anyCall returns a call on two names of the host's, to be made through whatever path is given for each.
func (c *liveChip) anyCall() (what string, names [2]string, call func(from, to *Path) action) {
	names = [...]string{c.anyName(), c.anyName()}
	text, size, mode := strconv.Itoa(c.random.IntN(1e6)), c.random.Int64N(12), 0o700|c.random.Uint32N(0o100)
	write := func(flags uint32, at caps.Position) func(p, _ *Path) action {
		return func(p, _ *Path) action {
			return p.closing(abi.O_WRONLY|flags, &caps.Write{At: at, Bytes: []byte(text)})
		}
	}
	calls := map[string]func(p, to *Path) action{
		"overwrite": write(abi.O_CREAT|abi.O_TRUNC, caps.Position{}),
		"create":    write(abi.O_CREAT|abi.O_EXCL, caps.Position{}),
		"append":    write(abi.O_CREAT|abi.O_APPEND, caps.Position{}),
		"pwrite":    write(0, caps.Position{Explicit: true, Offset: size}),
		"read":      func(p, _ *Path) action { return p.closing(abi.O_RDONLY, &caps.Read{Size: 1000}) },
		"truncate":  func(p, _ *Path) action { return p.editing(Resize{Size: size, ByName: true}) },
		"chmod":     func(p, _ *Path) action { return p.editing(SetMode{Mode: mode}) },
		"mkdir":     func(p, _ *Path) action { return p.mkdir() },
		"unlink":    func(p, _ *Path) action { return p.removing(false) },
		"rmdir":     func(p, _ *Path) action { return p.removing(true) },
		"link":      func(p, to *Path) action { return p.linking(to) },
		"rename":    func(p, to *Path) action { return p.renaming(to, 0) },
		"exchange":  func(p, to *Path) action { return p.renaming(to, abi.RENAME_EXCHANGE) },
	}
	what = slices.Sorted(maps.Keys(calls))[c.random.IntN(len(calls))]
	return what, names, calls[what]
}

// throughAnyMount returns paths for two names.
func (c *liveChip) throughAnyMount(names [2]string) (from, to *Path) {
	if strings.HasPrefix(names[0], "sub/") && strings.HasPrefix(names[1], "sub/") && c.random.IntN(2) == 0 {
		return c.path("/b" + names[0][3:]), c.path("/b" + names[1][3:])
	}
	return c.path("/a/" + names[0]), c.path("/a/" + names[1])
}

// changeOnHost makes a change there, if the names allow it, and returns the call that makes the same one in /job.
func (c *liveChip) changeOnHost() action {
	h, name, to := c.host, c.anyName(), c.anyName()
	isFree := func(name string) bool {
		dir := h.find(path.Dir(name))
		return dir != nil && dir.names != nil && (h.find(name) == nil || h.find(name).names == nil)
	}
	switch f, text := h.find(name), strconv.Itoa(c.random.IntN(1e6)); c.random.IntN(4) {
	case 0:
		if isFree(name) {
			h.write(name, text)
			return c.path(name).writing(abi.O_TRUNC, text)
		}
	case 1:
		if f != nil && len(f.names) == 0 {
			h.put(name, nil)
			return c.path(name).removing(f.names != nil)
		}
	case 2:
		if f == nil && isFree(name) {
			h.put(name, h.newFile(abi.S_IFDIR|0o755))
			return c.path(name).mkdir()
		}
	case 3:
		if old := h.find(to); f != nil && isFree(to) && old != f && (old == nil || f.names == nil) && !strings.HasPrefix(to, name+"/") {
			h.put(to, f)
			h.put(name, nil)
			return c.path(name).renaming(c.path(to), 0)
		}
	}
	return nil
}

func newOverlappingChip(t *testing.T, random *rand.Rand) *liveChip {
	c := newLiveChip(t, random, "sub")
	c.mount(c.serve("."), "/a", false)
	c.mount(c.serve("sub"), "/b", false)
	return c
}

// withAnyMemory runs a test on an overlapping chip, and then on one whose gateway has little memory and must give it back all the time.
func withAnyMemory(t *testing.T, seeds int, test func(*testing.T, *rand.Rand, *liveChip)) {
	eachSeed(t, seeds, func(t *testing.T, random *rand.Rand) { test(t, random, newOverlappingChip(t, random)) })
	t.Run("short", func(t *testing.T) {
		eachSeed(t, seeds, func(t *testing.T, random *rand.Rand) {
			c := newOverlappingChip(t, random)
			c.limitSmallDirectories(1 + random.IntN(4))
			for _, s := range c.servers { // a file that has been evicted counts as the host's, which may have it open
				s.users = foldermsg.NoUsers
			}
			c.sweeps = 5 << random.IntN(5)
			test(t, random, c)
		})
	})
}

// killNowAndThen replaces servers between messages. They also tell of changes whenever they like.
func (c *liveChip) killNowAndThen(oneIn int) {
	c.fault = func() {
		if s := c.servers[c.random.IntN(len(c.servers))]; c.random.IntN(oneIn) == 0 {
			c.kill(s)
			c.attach(s)
		} else if c.random.IntN(10) == 0 {
			s.notify()
		}
	}
}

func (c *liveChip) wantAsOnHost() {
	c.t.Helper()
	for dir, top := range map[string]string{"/a": ".", "/b": "sub"} {
		if got, want := c.dump(c.anyKernel(), dir), c.host.find(top).dump(); !slices.Equal(got, want) {
			c.t.Fatalf("%s has\n%q, and the host\n%q", dir, got, want)
		}
	}
}

// Calls that do not race give in a live folder what they give in /job, which is held against Linux elsewhere.
func TestALiveFolderActsAsAnyOther(t *testing.T) {
	withAnyMemory(t, 50, func(t *testing.T, random *rand.Rand, c *liveChip) {
		c.must(0, c.path("sub").mkdir())
		c.killNowAndThen(300)
		c.restartsOthers = random.IntN(4) == 0
		for range 200 {
			switch random.IntN(20) {
			case 0, 1, 2, 3:
				c.sync(Visible)
				if same := c.changeOnHost(); same != nil {
					c.must(0, same)
				}
				c.check()
			case 4:
				c.restart(c.anyKernel())
			default:
				what, names, call := c.anyCall()
				want, wantErr := c.try(0, call(c.path(names[0]), c.path(names[1])))
				if got, err := c.try(c.anyKernel(), call(c.throughAnyMount(names))); err != wantErr || what == "read" && got != want {
					t.Fatalf("%s %v gave %v, %v; want %v, %v", what, names, got, err, want, wantErr)
				}
			}
		}
		if problems := c.sync(Final).Problems; problems != nil {
			t.Error(problems)
		}
		if got, want := c.host.root.dump(), c.dump(0, "/job"); !slices.Equal(got, want) {
			t.Errorf("the host has\n%q, want\n%q", got, want)
		}
		c.wantAsOnHost()
		c.end()
	})
}

// raceCalls keeps some calls going at once.
func (c *liveChip) raceCalls(count int, between func()) {
	var calls [5]*nodetest.Call
	for steps := 0; count > 0; steps++ {
		if i := c.random.IntN(len(calls)); calls[i] == nil || calls[i].Done {
			_, names, call := c.anyCall()
			calls[i], count, steps = c.Start(c.anyKernel(), call(c.throughAnyMount(names))), count-1, 0
			between()
		} else if !c.stepAny() {
			c.pass(node.Millisecond)
		}
		if steps > 100_000 {
			c.t.Fatal("calls have stopped returning")
		}
	}
	for _, call := range calls {
		if !c.finishes(call) {
			c.t.Fatal("a call never returned")
		}
	}
}

func TestRacingJobsNeverConflict(t *testing.T) {
	withAnyMemory(t, 50, func(t *testing.T, random *rand.Rand, c *liveChip) {
		c.killNowAndThen(300)
		c.raceCalls(400, func() {})
		if problems := c.sync(Final).Problems; problems != nil {
			t.Error(problems)
		}
		c.wantAsOnHost()
		c.end()
	})
}

func TestTheChipEndsAsTheHostAfterARace(t *testing.T) {
	withAnyMemory(t, 50, func(t *testing.T, random *rand.Rand, c *liveChip) {
		c.killNowAndThen(1000)
		c.raceCalls(400, func() { c.changeOnHost() })
		c.fault = nil // with no server, a job may rightly be shown what is out of date
		c.sync(Final)
		c.check()
		c.wantAsOnHost()
		c.end()
	})
}
