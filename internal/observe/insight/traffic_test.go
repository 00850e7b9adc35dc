package insight

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
)

// on reports a story on so many cores of 1 GHz, whose kernels' work is free. Its parts have so many events.
func (s *story) on(t *testing.T, cores, part int, tables string) Report {
	t.Helper()
	d, err := config.Parse(fmt.Sprintf("[costs]\ncall_cycles = 0\nfork_cycles = 0\nthread_cycles = 0\n[[cores]]\ntype = 'a'\ncount = %d\n%s", cores, tables))
	if err != nil {
		t.Fatal(err)
	}
	m := NewModel(d, "make", nil)
	m.setPart(part)
	for i := range s.events {
		m.Add(s.events[i : i+1])
	}
	if err := m.Finish(); err != nil {
		t.Fatal(err)
	}
	r := m.Report(func(string) debug.Reader { return nil })
	if sum := sumOf(r.CriticalPath.list()); math.Abs(sum/r.ModelledSeconds-1) > 1e-6 {
		t.Errorf("the critical path has %g s of %g", sum, r.ModelledSeconds)
	}
	return r
}

func sumOf(all []float64) (sum float64) {
	for _, one := range all {
		sum += one
	}
	return sum
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if t.Logf("%s: %g, and %g by arithmetic", what, got, want); !(math.Abs(got/want-1) <= tolerance) {
		t.Errorf("that is more than %g%% out", 100*tolerance)
	}
}

// pinned adds a call of process 2 + core, which is pinned there, after so many instructions.
func (s *story) pinned(core, cores int, instructions uint64, name string, e event.Event) {
	mask := make([]byte, (cores+7)/8)
	mask[core/8] = 1 << (core % 8)
	e.Kernel, e.Allowed = uint16(core), event.Kernels(mask)
	s.executed[int32(2+core)] += instructions
	s.call(int32(2+core), 0, name, e)
}

func roundTrip(from, to int, stage uint16) []event.Message {
	return []event.Message{
		{From: uint16(from), To: uint16(to), Stage: stage, Role: event.Request}, {From: uint16(to), To: uint16(from), Stage: stage + 1, Role: event.Answer},
	}
}

// storm has each of 64 cores unmap a page that the next one holds, with so many instructions between.
func storm(unmaps int, gap uint64) *story {
	const cores = 64
	s := new(story)
	for core := range cores {
		s.fork(int32(2 + core))
		s.pinned(core, cores, 0, "getpid", event.Event{})
	}
	for range unmaps {
		for core := range cores {
			s.pinned(core, cores, gap, "munmap", event.Event{Crossed: true, Messages: roundTrip(core, core^1, 1)})
		}
	}
	return s
}

func TestBroadcastUnmapsSaturateWhereArithmeticSays(t *testing.T) {
	const unmaps, broadcast = 40, "[os]\nunmap = 'broadcast'\n"
	// A link across the middle of a row is on the way from 4 cores to 32. So of every 64 unmaps it carries 128 requests and 128 answers.
	const slowLinks, byLinks = "[fabric]\nlink = '256MB/s'\nsend_cycles = 0\nreceive_cycles = 0\n", 256e6 / (4 * 64)
	// Each unmap takes 126 sends and 126 receipts from 64 cores, and their own instructions.
	const slowCores, byCores = "[fabric]\nsend_cycles = 300\nreceive_cycles = 200\n", 64e9 / (126*500 + 100)
	rate := func(r Report) float64 { return 64 * unmaps / r.ModelledSeconds }
	for fabric, limit := range map[string]float64{slowLinks: byLinks, slowCores: byCores} {
		flatOut := storm(unmaps, 100)
		naive, ours := flatOut.on(t, 64, partEvents, fabric+broadcast), flatOut.on(t, 64, partEvents, fabric)
		near(t, "broadcast unmaps a second", rate(naive), limit, 0.1)
		if naive.Fabric.Messages != 126*64*unmaps || ours.Fabric.Messages != 2*64*unmaps || rate(ours) < 20*limit {
			t.Errorf("they send %d messages, and those to holders %d, at %g a second", naive.Fabric.Messages, ours.Fabric.Messages, rate(ours))
		}
		// At a tenth of that rate they keep up, though all come at once.
		gentle := storm(unmaps, uint64(64e9/limit*10)).on(t, 64, partEvents, fabric+broadcast)
		near(t, "at a tenth of the rate", rate(gentle), limit/10, 0.12)
	}
	f := storm(unmaps, 100).on(t, 64, partEvents, slowLinks+broadcast).Fabric
	if l := f.Links[0]; l.Load < 0.9 || l.Load > 1 || min(l.From, l.To)%8 != 3 && min(l.From, l.To)/8 != 3 {
		t.Errorf("the busiest link is %+v", l)
	}
}

// A caller asks a home, which asks two holders side by side, and answers when both have.
func TestAnExchangeTakesItsLongestChain(t *testing.T) {
	var s story
	s.fork(2)
	s.pinned(0, 8, 0, "getpid", event.Event{})
	messages := append(append(roundTrip(1, 2, 2), roundTrip(1, 7, 2)...), roundTrip(0, 1, 1)...)
	messages[5].Stage = 4
	messages = append(messages, event.Message{From: 1, To: 6, Stage: 4, Role: event.Notice})
	s.pinned(0, 8, 0, "cap_revoke", event.Event{Crossed: true, Messages: messages})
	const row = "[fabric]\ntopology = 'mesh 8x1'\nhop = '1us'\nlink = '1000TB/s'\nsend_cycles = 0\nreceive_cycles = 0\n"
	for design, want := range map[string][2]float64{"": {2 + 12, 7}, "[os]\nunmap = 'broadcast'": {2 + 12, 7}, "[os]\nrevoke = 'broadcast'": {14, 14}} {
		r := s.on(t, 8, partEvents, row+design)
		near(t, "the revoke", r.ModelledSeconds*1e6, want[0], 0.001)
		near(t, "its median", r.Fabric.latencyOf("cap_revoke").percentile(50)*1e6, want[0], 0.02)
		near(t, "its messages", float64(r.Fabric.Messages), want[1], 0)
	}
}

// The threads ran on one kernel, where the unmap needed no message.
func TestAnUnmapAsksTheCoresThatTheModelHasPutSharersOn(t *testing.T) {
	var s story
	for tid := int32(2); tid < 6; tid++ {
		s.thread(1, 0, "clone", event.Event{Result: uint64(tid), MadeThread: true})
		s.thread(tid, 1, "getpid", event.Event{})
	}
	s.thread(1, 2, "munmap", event.Event{Sharers: 3})
	if r := s.on(t, 8, partEvents, "[fabric]"); r.Fabric.Messages != 2*3 {
		t.Errorf("it takes %d messages", r.Fabric.Messages)
	}
}

func TestAHotPageThatBouncesIsSlowerThanOneThatIsHeld(t *testing.T) {
	const writers, each = 4, 10_240_000
	var s story
	for core := range writers {
		s.fork(int32(2 + core))
		s.pinned(core, 4, 0, "getpid", event.Event{})
	}
	for core := range writers {
		always := event.Footprint{Until: each, Windows: 100, Instructions: 100 * 512, Pages: []event.PageUse{{Used: 100, Written: 100}}}
		s.pinned(core, 4, each, "exit", event.Event{Footprints: []event.Footprint{always}})
	}
	const crossbar, transfer = "[fabric]\ntopology = 'crossbar'\nhop = '512ns'\nlink = '1000TB/s'\nsend_cycles = 0\nreceive_cycles = 0\n", 4 * 512
	held, bounced := s.on(t, 4, partEvents, crossbar), s.on(t, 4, partEvents, crossbar+"[os]\nhot_pages = 'bounce'")
	near(t, "held", held.ModelledSeconds*1e9, writers*each, 0.02)
	near(t, "bouncing", bounced.ModelledSeconds*1e9, writers*each/512*(512+transfer), 0.02)
	near(t, "its messages", float64(bounced.Fabric.Messages), 2*writers*each/512, 0.02)
	if held.Fabric.Messages > 100 {
		t.Errorf("a page that is held takes %d messages", held.Fabric.Messages)
	}
}

// On the host, the thread with less work came last, and the other had polled for as long as it pleased.
func TestABarrierOpensWhenAllHaveCome(t *testing.T) {
	var s story
	s.thread(1, 0, "clone", event.Event{Result: 2, MadeThread: true})
	for phase := range int32(10) {
		first, last := 1+phase%2, 2-phase%2
		if phase%4 < 2 {
			s.thread(first, 10+7, "futex", event.Event{Args: [6]uint64{64, abi.FUTEX_WAIT, uint64(phase)}, Polled: 7e6})
			s.events[len(s.events)-1].Ended += 1.5e9
		} else {
			s.thread(first, 10+7, "getpid", event.Event{Kind: event.Poll, Args: [6]uint64{64}, Polled: 7e6})
		}
		s.thread(last, 9, "futex", event.Event{Args: [6]uint64{64, abi.FUTEX_WAKE, math.MaxInt32}})
	}
	s.thread(2, 0, "exit", event.Event{})
	s.exit(1, 0)
	r := s.on(t, 2, partEvents, "")
	if near(t, "ten phases", r.ModelledSeconds, 0.1, 0.001); len(r.Unsound) > 0 {
		t.Errorf("it is unsound for %+v", r.Unsound)
	}
}

func TestPollingForNoKnownCauseIsUnsound(t *testing.T) {
	var s story
	s.thread(1, 50, "getpid", event.Event{Kind: event.Poll, Args: [6]uint64{64}, Polled: 40e6})
	s.exit(1, 10)
	if r := s.on(t, 2, partEvents, ""); len(r.Unsound) != 1 || r.Unsound[0].Cause != "busy" {
		t.Errorf("it is unsound for %+v", r.Unsound)
	}
}

func TestTheCriticalPathLeavesOutWhatRanBesideIt(t *testing.T) {
	var s story
	exec := func(pid int32, program string) { s.call(pid, 0, "execve", event.Event{Texts: []string{program}}) }
	for round := range int32(400) {
		short, long := 2+2*round, 3+2*round
		s.fork(short, long)
		exec(long, "long")
		exec(short, "short")
		s.exit(long, 5)
		s.exit(short, 3)
		s.reap(0, long, short)
		s.call(1, 1, "getpid", event.Event{})
	}
	for _, part := range []int{partEvents, 100} {
		path := s.on(t, 8, part, "").CriticalPath
		if len(path.Programs) < 2 || path.Programs[0].Program != "long" || path.Programs[1].Program != "make" || len(path.Legs) != mostRows {
			t.Fatalf("in parts of %d, it has %+v", part, path.Programs)
		}
		near(t, "the long children", path.Programs[0].Computing, 400*0.005, 0.001)
		near(t, "their parent", path.Programs[1].Computing, 400*0.001, 0.001)
	}
}

func TestEachTopologyIsDrawn(t *testing.T) {
	var all Variants
	for _, topology := range []string{"mesh", "torus", "ring", "crossbar"} {
		r := storm(1, 100).on(t, 64, partEvents, "[os]\nunmap = 'broadcast'\n[fabric]\ntopology = '"+topology+"'")
		all = append(all, Variant{"<" + topology + ">", &r})
		var page, text bytes.Buffer
		if r.WriteHTML(&page) != nil || r.WriteText(&text) != nil || !strings.Contains(text.String(), "The busiest links of the "+topology) {
			t.Errorf("the report is\n%s", &text)
		}
		if lines := elementsOf(t, r.Fabric.picture(64), "polyline"); lines != len(r.Fabric.Links) || !bytes.Contains(page.Bytes(), r.Fabric.picture(64)) {
			t.Errorf("the picture of a %s has %d of %d links", topology, lines, len(r.Fabric.Links))
		}
		if again, err := ParseReport(page.Bytes()); err != nil || again.Fabric.Messages != r.Fabric.Messages {
			t.Errorf("the page reads back as %+v, %v", again.Fabric, err)
		}
	}
	var plot bytes.Buffer
	if err := all.WritePlot(&plot, ""); err != nil || elementsOf(t, plot.Bytes(), "polyline") < 3*len(all) || !strings.Contains(plot.String(), "in munmap") {
		t.Errorf("%v: the plot is\n%s", err, &plot)
	}
	if err := all.CheckCall("unmap"); err == nil || !strings.Contains(err.Error(), "munmap") {
		t.Errorf("a call that none has made gives %v", err)
	}
}

func elementsOf(t *testing.T, svg []byte, name string) (count int) {
	for d := xml.NewDecoder(bytes.NewReader(svg)); ; {
		token, err := d.Token()
		if err == io.EOF && !bytes.Contains(svg, []byte("NaN")) {
			return count
		} else if err != nil {
			t.Fatalf("%v in\n%s", err, svg)
		}
		if start, is := token.(xml.StartElement); is && start.Name.Local == name {
			count++
		}
	}
}
