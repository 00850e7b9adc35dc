package vm

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

// TestStories plays the races in testdata on four kernels, with an audit between any two messages.
// Each kernel has one thread of the same process. A and F are one page each, homed where they were mapped.
//
//	k0 maps A           k0 shares F (a file)    k0 unmaps A         k0 protects A (from stores)
//	k1 loads A          k1 stores 7 in A        k1 guesses A        (asks to own it, ahead of need)
//	k1 faults on A      (for a store, and has yet to run)           k1 runs
//	k1 migrates to k2   k0 preads F             k0 truncates F      k0 forks, and its child loads A
//	k1 sleeps on A      k1 wakes A              (a futex, whose word has just been checked)
func TestStories(t *testing.T) {
	nodetest.TellStories(t, func(t *testing.T) nodetest.Stage {
		s := &story{rig: newRig(t, 4), addresses: map[string]uint64{}, files: map[string]*Object{}, names: map[pageKey]string{}}
		return nodetest.Stage{Chip: s.Chip, Play: s.play, Describe: s.describe, Check: func() error { return Audit(s.Nodes) }}
	})
}

type story struct {
	*rig
	addresses map[string]uint64
	files     map[string]*Object
	names     map[pageKey]string
}

func (s *story) play(words []string) nodetest.Outcome {
	on, name := nodetest.Kernel(words[0]), words[len(words)-1]
	addr, file := s.addresses[name], s.files[name]
	var call *nodetest.Call
	switch words[1] {
	case "maps", "shares":
		s.create(on, name, words[1] == "shares")
	case "guesses":
		s.guess(on, s.keyOf(addr), true)
	case "migrates":
		s.migrate(on, nodetest.Kernel(name))
	case "runs":
		s.threads[on].Unpin()
		s.Nodes[on].Drain()
	case "unmaps":
		call = s.change(on, Unmap, private(addr, 1))
	case "protects":
		call = s.change(on, Protect, Mapping{Start: addr, End: addr + PageSize, Prot: riscv.Read})
	case "loads":
		call = s.access(on, addr, riscv.Read, func(b *byte) any { return fmt.Sprint(*b) })
	case "stores":
		call = s.store(on, addr, words[2][0]-'0')
	case "faults":
		call = s.access(on, addr, riscv.Write, nil)
	case "preads":
		call = s.Start(on, func(t *node.Task, _ *node.Ask) (any, error) {
			var b [1]byte
			_, err := file.ReadAt(t, b[:], 0)
			return fmt.Sprint(b[0]), err
		})
	case "truncates":
		call = s.Start(on, func(t *node.Task, _ *node.Ask) (any, error) { return nil, file.Truncate(t, 0, nil, nil) })
	case "sleeps", "wakes":
		call = s.futex(on, addr, words[1] == "wakes")
	case "forks,":
		call = s.forkAndLoad(on, addr)
	default:
		s.t.Fatalf("%q is not a command", words)
	}
	if call == nil {
		return nil
	}
	return call.Outcome
}

func (s *story) create(on node.ID, name string, file bool) {
	addr := address(on, len(s.addresses))
	if s.addresses[name] = addr; file {
		s.files[name] = s.mapFile(on, addr, 1)
	} else {
		s.finish(s.change(on, Fill, private(addr, 1)))
	}
	s.names[s.keyOf(addr)] = name
}

func (s *story) futex(on node.ID, addr uint64, wake bool) *nodetest.Call {
	x := s.threads[on]
	return s.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
		if x.task = t; ask.Begun() {
			return nil, ask.Do(t, 0, nil)
		}
		key, err := x.WakeKey(addr, true)
		if err != nil {
			return nil, err
		}
		if x.Unpin(); wake {
			return nil, ask.Do(t, key.Home(), FutexWake{Key: key, Bits: 1, Count: 1})
		}
		return nil, ask.Do(t, key.Home(), &FutexWait{Key: key, Bits: 1, Deadline: machine.Never, Sight: key.Sight(t.Node)})
	})
}

func (s *story) forkAndLoad(on node.ID, addr uint64) *nodetest.Call {
	var fork Fork
	return s.Start(on, func(t *node.Task, _ *node.Ask) (any, error) {
		child, err := fork.Step(t, s.threads[on].Space)
		if err != nil {
			return nil, err
		}
		var b [1]byte
		err = NewAccessor(child, t).Read(addr, b[:])
		return fmt.Sprint(b[0]), err
	})
}

func (s *story) nameAt(addr uint64) string {
	for name, at := range s.addresses {
		if at == addr {
			return name
		}
	}
	return "?"
}

func (s *story) describe(body any) string {
	switch b := body.(type) {
	case nil:
		return "done"
	case abi.Errno:
		return b.Error()
	case findArena, arenaGrant, holeGrant:
		return ""
	case fetchMapping:
		return "what is mapped at " + s.nameAt(b.Addr) + "?"
	case mappingGrant:
		return "the mapping of " + s.nameAt(b.Mapping.Start)
	case acquire:
		return fmt.Sprintf("may I %s %s?", verbs[modeFor(b.Write)], s.names[b.Page])
	case pageGrant:
		if b.Held {
			return fmt.Sprintf("%s your copy of %s", verbs[b.Mode], s.names[b.Page])
		}
		return verbs[b.Mode] + " " + s.content(returnedPage{Page: b.Page, Data: b.Data})
	case *handOver:
		if b.Surrendered {
			return "you have " + s.names[b.Page] + ", so hand it over"
		}
		return "hand over " + s.names[b.Page]
	case *FutexWait:
		return "let me sleep"
	case FutexWake:
		return "wake a sleeper"
	case uint64:
		return fmt.Sprint(b, " woken")
	case recallPage:
		return "recall " + s.names[b.Page]
	case returnedPage:
		return "here is " + s.content(b)
	case surrender:
		return "I give up " + s.content(b.returnedPage)
	case *shipment:
		return fmt.Sprintf("I give up %s, for k%d", s.contents(b.Pages), b.To)
	case *delivery:
		return fmt.Sprintf("for the thread: write %s, with %d mappings", s.contents(b.Pages), len(b.Mappings))
	case *recallRange:
		if b.Object.isFile() {
			return "recall the range of " + s.names[pageKey{b.Object, 0}]
		}
		return "recall the range of " + s.nameAt(b.Spans[0].First<<pageShift)
	case *edit:
		return "change " + s.nameAt(b.Mapping.Start)
	case arrival:
		return "a thread"
	case freeze:
		return map[bool]string{true: "freeze", false: "thaw"}[b.Frozen]
	case describeArena:
		return "list your arena"
	case *arenaListing:
		return fmt.Sprintf("%d mapped", len(b.Mappings))
	}
	return fmt.Sprintf("%T", body)
}

var verbs = [...]string{shared: "read", owned: "write"}

func (s *story) content(p returnedPage) string {
	return fmt.Sprintf("%s = %d", s.names[p.Page], append(p.Data, 0)[0])
}

func (s *story) contents(pages []passedPage) string {
	var all []string
	for _, p := range pages {
		all = append(all, s.content(returnedPage{Page: p.Page, Data: p.Data.bytes}))
	}
	return cmp.Or(strings.Join(all, ", "), "nothing")
}
