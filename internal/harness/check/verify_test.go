package check

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// story is a short history in which every promise is kept. Its calls have names, to be doctored by.
type story struct {
	History
	call map[string]*Call
}

const ms = time.Millisecond

func newStory() *story {
	s := &story{call: map[string]*Call{}}
	s.Agents = []Agent{{Name: "ann", Via: 0}, {Name: "bob", Via: 1}, {Name: "eve", Via: Anywhere, Roams: true}}
	const ann, bob, eve = 0, 1, 2
	var sent [3]uint32
	add := func(name string, agent int, start, end time.Duration, c Call) {
		c.Agent, c.Start, c.End, c.CPU = agent, start*ms, end*ms, uint32(agent)
		c.Number, c.Serial = sent[agent], sent[agent]
		sent[agent]++
		s.Calls, s.call[name] = append(s.Calls, &c), &c
	}
	word, log, dir := Object{Word, 1}, Object{Log, 2}, Object{Names, 3}
	page, right, child := Object{Mapping, 4}, Object{Capability, 5}, Object{Process, 6}
	const all = MayRead | MayWrite

	add("move", ann, 0, 1, Call{Op: Move, In: 0})
	add("settle", bob, 0, 1, Call{Op: Move, In: 1})
	add("work", eve, 2, 3, Call{Op: Work})
	add("open", ann, 4, 5, Call{Op: "open"})

	add("write", ann, 10, 15, Call{Object: word, Op: Write, In: 1000})
	add("early load", bob, 11, 12, Call{Object: word, Op: Load, Out: 1000})
	add("early read", eve, 13, 14, Call{Object: word, Op: Read, Out: 1000})
	add("add", bob, 16, 17, Call{Object: word, Op: Add, In: 1, Out: 1000})
	add("audit", eve, 18, 19, Call{Object: word, Op: Inspect, Out: 1001})

	add("append", ann, 20, 21, Call{Object: log, Op: Append, In: 7})
	add("count", bob, 22, 23, Call{Object: log, Op: Count, Out: 1})
	add("sum", bob, 24, 25, Call{Object: log, Op: Sum, Out: 7})

	pipe := Object{Pipe, 9}
	add("put", ann, 26, 27, Call{Object: pipe, Op: Put, In: 8})
	add("take", bob, 26, 27, Call{Object: pipe, Op: Take, Out: 8})
	add("take from empty", bob, 28, 29, Call{Object: pipe, Op: Take, Err: syscall.EAGAIN})

	add("link", ann, 30, 32, Call{Object: dir, Op: Symlink, From: 0, In: 5})
	add("second link", bob, 31, 33, Call{Object: dir, Op: Symlink, From: 0, In: 6, Err: syscall.EEXIST})
	add("rename", ann, 34, 39, Call{Object: dir, Op: Rename, From: 0, To: 2})
	add("new name", bob, 35, 36, Call{Object: dir, Op: Readlink, From: 2, Out: 5})
	add("old name", bob, 37, 38, Call{Object: dir, Op: Readlink, From: 0, Err: syscall.ENOENT})

	add("map", ann, 40, 41, Call{Object: page, Op: Map, Rights: all})
	add("store", bob, 42, 43, Call{Object: page, Op: Store, In: 2000})
	add("protect", ann, 44, 45, Call{Object: page, Op: Protect, Rights: MayRead})
	add("refused store", bob, 46, 47, Call{Object: page, Op: Store, In: 2000, Err: syscall.EFAULT})
	add("unmap", ann, 48, 55, Call{Object: page, Op: Unmap})
	add("fault during unmap", eve, 49, 50, Call{Object: page, Op: Load, Err: syscall.EFAULT})
	add("load during unmap", bob, 51, 56, Call{Object: page, Op: Load, Out: 2000})
	add("load after unmap", bob, 57, 58, Call{Object: page, Op: Load, Out: 2000, Err: syscall.EFAULT})

	add("share", ann, 60, 61, Call{Object: right, Op: Share, Rights: all})
	add("use", bob, 62, 63, Call{Object: right, Op: Write, In: 3000})
	add("slow revoke", eve, 64, 75, Call{Object: right, Op: Revoke})
	add("revoke", ann, 64, 65, Call{Object: right, Op: Revoke})
	add("refused write", bob, 66, 67, Call{Object: right, Op: Write, In: 4000, Err: syscall.EKEYREVOKED})
	add("refused derive", bob, 68, 69, Call{Object: right, Op: Derive, Err: syscall.EKEYREVOKED})
	add("inspect", ann, 70, 71, Call{Object: right, Op: Inspect, Out: 3000})

	add("fork", ann, 80, 81, Call{Object: child, Op: Fork, Rights: MayRead})
	add("alive", bob, 82, 83, Call{Object: child, Op: Probe})
	add("reap", ann, 84, 85, Call{Object: child, Op: Reap, Out: uint64(syscall.SIGKILL)})
	add("gone", bob, 86, 87, Call{Object: child, Op: Probe, Err: syscall.ESRCH})

	tmp := Object{Folder, 10}
	add("create", ann, 88, 89, Call{Object: tmp, Op: Create, From: 0, In: 1})
	add("publish", ann, 90, 93, Call{Object: tmp, Op: Rename, From: 0, To: 1})
	add("list during the rename", bob, 91, 92, Call{Object: tmp, Op: List, Out: 0b011})
	add("hard link", bob, 94, 95, Call{Object: tmp, Op: Link, From: 1, To: 2})
	add("list", eve, 96, 97, Call{Object: tmp, Op: List, Out: 0b110})
	add("stat", eve, 98, 99, Call{Object: tmp, Op: Stat, From: 2, Out: 1})

	s.Faults = []Fault{{What: "cut [1]", Start: 100 * ms, End: 5000 * ms, Isolated: []int{1}, Spared: []int{ann}}}
	add("soon after the cut", bob, 1900, 2500, Call{Object: Object{Word, 7}, Op: Write, In: 1})
	add("local work", bob, 2600, 2601, Call{Op: Work})
	add("delayed", bob, 3000, 5100, Call{Object: Object{Word, 7}, Op: Write, In: 2})
	add("majority", ann, 3000, 3001, Call{Object: Object{Word, 8}, Op: Write, In: 3})

	add("third name", bob, 5200, 5201, Call{Object: tmp, Op: Link, From: 2, To: 3})
	add("link of nothing", bob, 5202, 5203, Call{Object: tmp, Op: Link, From: 0, To: 1, Err: syscall.ENOENT})
	lone := Object{Folder, 11}
	add("first file", ann, 5210, 5211, Call{Object: lone, Op: Create, From: 0, In: 1})
	add("second file", ann, 5212, 5213, Call{Object: lone, Op: Create, From: 1, In: 2})
	add("link of what goes", bob, 5214, 5217, Call{Object: lone, Op: Link, From: 0, To: 2, Err: syscall.ENOENT})
	add("replace", ann, 5215, 5216, Call{Object: lone, Op: Rename, From: 1, To: 0})
	raced := Object{Folder, 12}
	add("only name", ann, 5220, 5221, Call{Object: raced, Op: Create, From: 0, In: 1})
	add("link that is too late", bob, 5222, 5229, Call{Object: raced, Op: Link, From: 0, To: 1, Err: syscall.ENOENT})
	add("last unlink", ann, 5223, 5224, Call{Object: raced, Op: Unlink, From: 0})
	add("no new name yet", ann, 5225, 5226, Call{Object: raced, Op: Stat, From: 1, Err: syscall.ENOENT})

	add("last", eve, 6000, 6001, Call{Object: Object{Word, 8}, Op: Write, In: 4})
	add("after last", ann, 6002, 6003, Call{Object: Object{Word, 8}, Op: Read, Out: 4})
	add("slow move", bob, 6004, 14004, Call{Op: Move, In: 1})
	add("after the slow move", bob, 14005, 14006, Call{Op: Work})
	return s
}

func TestTrueStoryPasses(t *testing.T) {
	if found := Verify(&newStory().History, time.Minute); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestDoctoredStoriesFail(t *testing.T) {
	succeed := func(c *Call) { c.Err = 0 }
	out := func(value uint64) func(*Call) { return func(c *Call) { c.Out, c.Err = value, 0 } }
	fail := func(err syscall.Errno) func(*Call) { return func(c *Call) { c.Err = err } }
	for _, test := range []struct {
		name, call string
		doctor     func(*Call)
		want       Promise
	}{
		{"a write is lost", "audit", out(1000), Saved},
		{"an add is done twice", "audit", out(1002), Saved},
		{"a value is seen and then unseen", "early read", out(0), Saved},
		{"an append is lost", "count", out(0), Saved},
		{"an append is done twice", "sum", out(14), Saved},
		{"a record is read twice", "take from empty", out(8), Saved},
		{"two make the same name", "second link", succeed, Saved},
		{"a rename shows both names", "old name", out(5), Saved},
		{"a listing has a name that was renamed", "list", out(0b111), Saved},
		{"a listing lacks a name", "list", out(0b100), Saved},
		{"a name leads to another file", "stat", out(2), Saved},
		{"a link misses its file", "third name", fail(syscall.ENOENT), Saved},
		{"a link is refused as invalid", "third name", fail(syscall.EINVAL), Saved},
		{"a link misses a file that goes only later", "link of what goes", func(c *Call) { c.End = c.Start }, Saved},
		{"a link brings back a file with no name", "link that is too late", succeed, Saved},
		{"a link names nothing", "link of nothing", func(c *Call) { c.To, c.Err = 0, 0 }, Saved},
		{"a confirmed file is missing", "open", fail(syscall.ENOENT), Saved},
		{"a mapping is not yet seen", "store", fail(syscall.EFAULT), Saved},
		{"a refused write is done", "inspect", out(4000), Saved},
		{"a revoke fails", "revoke", fail(syscall.EBADF), Saved},
		{"a refusal is the wrong one", "refused write", fail(syscall.EBADF), Saved},
		{"a child is not seen", "alive", fail(syscall.ESRCH), Saved},
		{"a child outlives its reaping", "gone", succeed, Saved},
		{"an exit status is wrong", "reap", out(0), Saved},
		{"a store follows mprotect", "refused store", succeed, Withdrawn},
		{"a load follows munmap", "load after unmap", succeed, Withdrawn},
		{"a derive follows a revoke", "refused derive", succeed, Withdrawn},
		{"a move goes elsewhere", "settle", func(c *Call) { c.CPU = 3 }, OnePlace},
		{"a slow move does not happen", "slow move", func(c *Call) { c.In = 4 }, OnePlace},
		{"a slow move is undone", "after the slow move", func(c *Call) { c.CPU = 4 }, OnePlace},
		{"a slow move is refused", "slow move", func(c *Call) { c.Err = syscall.EAGAIN }, OnePlace},
		{"a register changes", "work", func(c *Call) { c.Damage = 1 }, OnePlace},
		{"a thread goes back in time", "add", func(c *Call) { c.Serial-- }, OnePlace},
		{"a minority goes on", "delayed", func(c *Call) { c.End = 3001 * ms }, Majority},
		{"a majority stands still", "majority", func(c *Call) { c.End = 5001 * ms }, CarriesOn},
		{"a thread is lost", "after last", func(c *Call) { c.End = Never }, CarriesOn},
		{"output has a gap", "add", func(c *Call) { c.Number++; c.Serial++ }, Streams},
		{"output is repeated", "add", func(c *Call) { c.Number--; c.Serial-- }, Streams},
		{"a thread answers twice", "work", func(c *Call) { c.Op = Stray }, Streams},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			test.doctor(s.call[test.call])
			found := Verify(&s.History, time.Minute)
			if len(found) == 0 || found[0].Promise != test.want {
				t.Fatalf("found %v, and wanted promise %s broken", found, test.want)
			}
			var text strings.Builder
			if s.Explain(&text, found[:1]); !strings.Contains(text.String(), s.describe(s.call[test.call])) {
				t.Errorf("the explanation leaves out the call:\n%s", &text)
			}
		})
	}
}

func TestUnansweredCallMayOrMayNotHaveHappened(t *testing.T) {
	for value, explained := range map[uint64]bool{3: true, 4: true, 5: false} {
		s := newStory()
		s.call["last"].End, s.call["after last"].Out = Never, value
		found := Verify(&s.History, time.Minute)
		if got := found[0].Promise != Saved; got != explained {
			t.Errorf("reading %d: %v", value, found)
		}
	}
}

func TestSearchThatRunsOutIsNoPass(t *testing.T) {
	o := Object{Word, 1}
	calls := []*Call{{Object: o, Op: Read, Out: 999, End: 1}}
	for i := range uint64(60) { // any of them may come first, and none explains the read
		calls = append(calls, &Call{Object: o, Op: Write, In: i, End: 1})
	}
	if found := verifyOrder(o, calls, 10*ms); len(found) != 1 || !strings.Contains(found[0].What, "undecided") {
		t.Fatal(found)
	}
}
