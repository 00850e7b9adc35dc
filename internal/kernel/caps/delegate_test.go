package caps

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// add opens a new file on a kernel, at the lowest descriptor or anywhere.
func (r *rig) add(on node.ID, anywhere bool, limit uint64) (*nodetest.Call, Cap) {
	ticket := NewRoot(r.Nodes[on], new(testFile), abi.O_RDWR, "")
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
		if anywhere {
			return r.tables[on].InstallAnywhere(t, ask, limit, ticket)
		}
		return r.tables[on].Install(t, ask, limit, false, ticket)
	}), ticket.Cap
}

// cycle adds a descriptor, uses it and closes it, and counts the messages.
func (r *rig) cycle(on node.ID, anywhere bool) int {
	call, _ := r.add(on, anywhere, 1024)
	messages := r.finish(call).Messages
	fd := call.Answer.([]int)[0]
	return messages + r.finish(r.lookup(on, fd)).Messages + r.finish(r.close(on, r.tables[on], fd)).Messages
}

func (r *rig) end() {
	for _, table := range r.tables[1:] {
		table.Detach()
	}
	r.Settle()
	r.finish(r.exit(r.tables[0]))
	r.requireEmpty()
}

func TestEveryKernelDerivesAndClosesWithNoMessage(t *testing.T) {
	r := newRig(t, 200)
	r.span()
	for round := range 4 {
		for _, n := range r.Nodes {
			if messages := r.cycle(n.ID, true); round > 1 && messages > 0 {
				t.Fatalf("round %d on kernel %d took %d messages", round, n.ID, messages)
			}
		}
	}
	r.end()
}

func TestTheOnlyKernelThatOpensSendsNothing(t *testing.T) {
	r := newRig(t, 2)
	r.span()
	for round := range 10 {
		if messages := r.cycle(1, false); round > 2 && messages > 0 {
			t.Fatalf("round %d took %d messages", round, messages)
		}
	}
	r.end()
}

// create sets a descriptor aside, fills, uses and closes it, and counts the messages.
func (r *rig) create(on node.ID) int {
	call := r.setAside(on, 1024)
	messages := r.finish(call).Messages
	fd := call.Answer.(int)
	messages += r.finish(r.fill(descriptor{on, fd}, NewRoot(r.Nodes[on], new(testFile), abi.O_RDWR, ""))).Messages
	return messages + r.finish(r.lookup(on, fd)).Messages + r.finish(r.close(on, r.tables[on], fd)).Messages
}

func TestSettingADescriptorAsideCostsNoMoreThanInstallingIt(t *testing.T) {
	r := newRig(t, 4)
	r.span()
	for round := range 12 {
		if messages := r.create(node.ID(1 + round%3)); messages != 4 {
			t.Fatalf("taking turns, round %d took %d messages, want 4", round, messages)
		}
	}
	for round := range 10 {
		if messages := r.create(1); round > 2 && messages > 0 {
			t.Fatalf("alone, round %d took %d messages", round, messages)
		}
	}
	r.end()
}

func TestFilesThatStayOpenLeaveNoBlocksBehind(t *testing.T) {
	r := newRig(t, 3)
	r.span()
	for fd := range 100 {
		on := node.ID(1 + fd%2)
		r.finish(r.setAside(on, 1024))
		r.finish(r.fill(descriptor{on, fd}, NewRoot(r.Nodes[on], new(testFile), abi.O_RDWR, "")))
	}
	for fd := range 100 {
		on := node.ID(1 + fd%2)
		if messages := r.finish(r.lookup(on, fd)).Messages; messages > 0 || len(r.tables[on].blocks) > 1 {
			t.Fatalf("using %d took %d messages, among %d blocks", fd, messages, len(r.tables[on].blocks))
		}
	}
	r.end()
}

func TestWhatIsClosedAtOnceCostsThreeMessages(t *testing.T) {
	r := newRig(t, 9)
	r.span()
	for round := range 10 {
		messages := 0
		r.Observe = func(nodetest.Message) { messages++ }
		var calls []*nodetest.Call
		for _, n := range r.Nodes[1:] {
			call, _ := r.addPair(n.ID)
			calls = append(calls, call)
		}
		// Each thread closes both ends as soon as it has them, and no time passes.
		for waves := 0; slices.ContainsFunc(calls, func(c *nodetest.Call) bool { return c != nil }); waves++ {
			if r.Settle(); waves == 2 {
				t.Fatalf("round %d: those who waited were not served together", round)
			}
			for i, call := range calls {
				if call == nil || !call.Done {
					continue
				}
				for _, fd := range call.Answer.([]int) {
					r.close(node.ID(1+i), r.tables[1+i], fd)
				}
				calls[i] = nil
			}
		}
		if r.Settle(); round > 0 && messages != 3*len(calls) {
			t.Fatalf("round %d took %d messages", round, messages)
		}
	}
	r.end()
}

func TestFilesThatStayOpenSeldomHoldUpOtherOpens(t *testing.T) {
	r, heldUp := newRig(t, 3), 0
	r.span()
	for range 300 {
		first, _ := r.add(1, false, 1024)
		r.Settle()
		second, _ := r.add(2, false, 1024)
		if r.Settle(); !second.Done {
			heldUp++
		}
		r.pass(2 * briefTime)
		r.Settle()
		r.finish(r.close(1, r.tables[1], first.Answer.([]int)[0]))
		r.finish(r.close(2, r.tables[2], second.Answer.([]int)[0]))
	}
	if heldUp == 0 || heldUp > 12 {
		t.Errorf("%d opens of 300 waited for a block", heldUp)
	}
	r.end()
}

// Without blocks, a round takes five round trips: an install, a lookup, and a close that recalls a copy and gives a reference back.
func TestBlocksThatAreAlwaysRecalledCostLittle(t *testing.T) {
	const rounds, without = 1000, 10
	for _, anywhere := range []bool{false, true} {
		r, messages := newRig(t, 3), 0
		r.span()
		for range rounds {
			call, _ := r.add(1, anywhere, 1024)
			messages += r.finish(call).Messages
			fd := call.Answer.([]int)[0]
			messages += r.finish(r.lookup(2, fd)).Messages + r.finish(r.close(2, r.tables[2], fd)).Messages
		}
		if messages > rounds*without*101/100 {
			t.Errorf("anywhere %t: %d messages", anywhere, messages)
		}
		r.end()
	}
}

// A plainTable is the descriptor table of one Linux process.
type plainTable map[int]Cap

func (p plainTable) lowest(fd int) int {
	for p[fd] != (Cap{}) {
		fd++
	}
	return fd
}

// A trial is a random call, and a check of its result that also makes the call on a plainTable.
type trial struct {
	call  *nodetest.Call
	check func(plainTable) error
}

func expect(got, want any) error {
	if got != want {
		return fmt.Errorf("got %v, want %v", got, want)
	}
	return nil
}

func (r *rig) tryAdd(on node.ID, anywhere bool, limit int) trial {
	call, c := r.add(on, anywhere, uint64(limit))
	return trial{call, func(p plainTable) error {
		want := p.lowest(0)
		if want >= limit || call.Err != nil {
			return expect(call.Err == abi.EMFILE, want >= limit)
		}
		fd := call.Answer.([]int)[0]
		if anywhere && fd < limit {
			want = p.lowest(fd)
		}
		p[fd] = c
		return expect(fd, want)
	}}
}

func (r *rig) addPair(on node.ID) (*nodetest.Call, [2]Cap) {
	ends := []Ticket{NewRoot(r.Nodes[on], new(testFile), abi.O_RDWR, ""), NewRoot(r.Nodes[on], new(testFile), abi.O_RDWR, "")}
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
		return r.tables[on].Install(t, ask, 1024, false, ends...)
	}), [2]Cap{ends[0].Cap, ends[1].Cap}
}

func (r *rig) tryAddPair(on node.ID) trial {
	call, ends := r.addPair(on)
	return trial{call, func(p plainTable) error {
		want := [2]int{p.lowest(0), p.lowest(p.lowest(0) + 1)}
		p[want[0]], p[want[1]] = ends[0], ends[1]
		return expect([2]int(call.Answer.([]int)), want)
	}}
}

// setAsideCap is what a plainTable has for a descriptor that is neither open nor free.
var setAsideCap = Cap{Serial: ^uint64(0)}

func (p plainTable) open(fd int) Cap {
	if p[fd] == setAsideCap {
		return Cap{}
	}
	return p[fd]
}

func (r *rig) setAside(on node.ID, limit int) *nodetest.Call {
	if r.escorts != nil {
		if call := r.escorts(on, limit); call != nil {
			return call
		}
	}
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return r.tables[on].SetAside(t, ask, uint64(limit)) })
}

func (r *rig) fill(d descriptor, ticket Ticket) *nodetest.Call {
	return r.Start(d.on, func(t *node.Task, ask *node.Ask) (any, error) {
		return nil, r.tables[d.on].Fill(t, ask, d.fd, false, ticket)
	})
}

// A creation is a call of SetAside that no Fill has followed yet.
type creation struct {
	on   node.ID
	call *nodetest.Call
}

func (r *rig) trySetAside(on node.ID, limit int) trial {
	call := r.setAside(on, limit)
	r.creations = append(r.creations, creation{on, call})
	return trial{call, func(p plainTable) error {
		want := p.lowest(0)
		if want >= limit || call.Err != nil {
			return expect(call.Err == abi.EMFILE, want >= limit)
		}
		p[want] = setAsideCap
		return expect(call.Answer, want)
	}}
}

// tryFill ends the oldest creation, which has returned.
func (r *rig) tryFill(fails bool) trial {
	oldest := r.creations[0]
	if r.creations = r.creations[1:]; oldest.call.Err != nil {
		return trial{oldest.call, func(plainTable) error { return nil }}
	}
	var ticket Ticket
	if !fails {
		ticket = NewRoot(r.Nodes[oldest.on], new(testFile), abi.O_RDWR, "")
	}
	fd := oldest.call.Answer.(int)
	return trial{r.fill(descriptor{oldest.on, fd}, ticket), func(p plainTable) error {
		was := p[fd]
		if p[fd] = ticket.Cap; fails {
			delete(p, fd)
		}
		return expect(was, setAsideCap)
	}}
}

func (r *rig) tryClose(on node.ID, first, last int) trial {
	call := r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return r.tables[on].Close(t, ask, first, last) })
	return trial{call, func(p plainTable) error {
		before := len(p)
		maps.DeleteFunc(p, func(fd int, c Cap) bool { return first <= fd && fd <= last && c != setAsideCap })
		return expect(call.Answer, before-len(p))
	}}
}

func (r *rig) tryDuplicate(on node.ID, fd, target int, exact bool) trial {
	call := r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
		return r.tables[on].Duplicate(t, ask, fd, target, exact, false, 1024)
	})
	return trial{call, func(p plainTable) error {
		if p.open(fd) == (Cap{}) {
			return expect(call.Err, abi.EBADF)
		}
		want := target
		if !exact {
			want = p.lowest(target)
		} else if p[target] == setAsideCap {
			return expect(call.Err, abi.EBUSY)
		}
		if call.Err != nil {
			return call.Err
		}
		p[want] = p[fd]
		return expect(call.Answer, want)
	}}
}

func (r *rig) tryList(on node.ID) trial {
	call := r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return List(t, ask, r.tables[0].Name()) })
	return trial{call, func(p plainTable) error {
		listed := plainTable{}
		for _, e := range call.Answer.([]Entry) {
			listed[e.FD] = e.Cap
		}
		open := maps.Clone(p)
		maps.DeleteFunc(open, func(_ int, c Cap) bool { return c == setAsideCap })
		return expect(maps.Equal(listed, open), true)
	}}
}

// try mostly adds and closes, so that blocks are delegated and then get in the way.
func (r *rig) try(on node.ID, random *rand.Rand, p plainTable, alone bool) trial {
	const limit = 40
	fd := random.IntN(limit)
	if open := slices.Sorted(maps.Keys(p)); len(open) > 0 && random.IntN(4) > 0 {
		fd = open[random.IntN(len(open))]
	}
	if len(r.creations) > 0 && r.creations[0].call.Done && random.IntN(3) == 0 {
		return r.tryFill(random.IntN(4) == 0)
	}
	switch pick := random.IntN(49) - 9; {
	case pick < -6:
		return r.tryAddPair(on)
	case pick < 0:
		return r.trySetAside(on, limit-random.IntN(2)*random.IntN(limit))
	case pick < 16:
		return r.tryAdd(on, pick < 7, limit-random.IntN(2)*random.IntN(limit))
	case pick < 31 || pick < 32 && !alone:
		return r.tryClose(on, fd, fd)
	case pick < 32:
		return r.tryClose(on, fd, fd+random.IntN(limit))
	case pick < 35:
		return r.tryDuplicate(on, fd, random.IntN(limit), pick == 32)
	case pick < 36:
		return r.tryList(on)
	}
	call := r.lookup(on, fd)
	return trial{call, func(p plainTable) error { return expect(call.Answer, p.open(fd)) }}
}

// explain looks for an order of the trials in which a plainTable gives their results, and returns all that it may then hold.
func explain(p plainTable, trials []trial) (outcomes []plainTable) {
	if len(trials) == 0 {
		return []plainTable{p}
	}
	for i, first := range trials {
		if next := maps.Clone(p); first.check(next) == nil {
			outcomes = append(outcomes, explain(next, slices.Delete(slices.Clone(trials), i, i+1))...)
		}
	}
	return outcomes
}

// Up to three kernels make a call at once. A close of many descriptors is not atomic, on Linux either, so it is made alone.
func TestDelegatedDescriptorsAreLinearizable(t *testing.T) {
	for seed := range seeds.Each(300) {
		newRig(t, 4).requireLinearizable(seed)
	}
}

func (r *rig) requireLinearizable(seed uint64) {
	t, random := r.t, rand.New(rand.NewPCG(seed, 0))
	r.span()
	possible, on := []plainTable{{}}, node.ID(1)
	for round := range 200 {
		if random.IntN(8) == 0 {
			on = node.ID(random.IntN(4))
		}
		if d := r.tables[0].delegated; d != nil {
			d.deriving.wariness, d.opening.wariness, d.closing.wariness = 0, 0, -leastCloses*int(seed%2)
		}
		calls := max(1, random.IntN(8)-4)
		trials := []trial{r.try(on, random, possible[0], calls == 1)}
		for len(trials) < calls {
			for random.IntN(2) == 0 && r.DeliverAny(random) {
			}
			trials = append(trials, r.try(node.ID(random.IntN(4)), random, possible[0], false))
		}
		for slices.ContainsFunc(trials, func(x trial) bool { return !x.call.Done }) {
			if !r.DeliverAny(random) && !r.pass(node.Second) {
				t.Fatalf("seed %d, round %d: a call never ended", seed, round)
			}
		}
		var next []plainTable
		for _, p := range possible {
			for _, outcome := range explain(p, trials) {
				if !slices.ContainsFunc(next, func(q plainTable) bool { return maps.Equal(q, outcome) }) {
					next = append(next, outcome)
				}
			}
		}
		if next == nil {
			t.Fatalf("seed %d, round %d: no order of %d calls explains them; the first: %v", seed, round, len(trials), trials[0].check(possible[0]))
		}
		possible = next
	}
	for len(r.creations) > 0 {
		r.tryFill(false)
	}
	r.pass(node.Second)
	r.Settle()
	r.end()
}
