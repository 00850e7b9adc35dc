package commit

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"rookery/internal/replication/wire"
)

// randomDisks grows a tree of entries for each kernel, with stamps on any entries of the others, and leaves some branches on its disks.
func randomDisks(r *rand.Rand) []Disks {
	branches := make([][][]Entry, 1+r.IntN(5))
	terms := make([]uint64, len(branches))
	for k := range branches {
		branches[k], terms[k] = [][]Entry{nil}, 1
	}
	for range r.IntN(40) {
		k := r.IntN(len(branches))
		log := branches[k][len(branches[k])-1]
		if r.IntN(12) == 0 {
			log = branches[k][r.IntN(len(branches[k]))]
			terms[k]++
		}
		e := Entry{Position: wire.Position{Term: terms[k], Index: uint64(len(log)) + 1}}
		for other, theirs := range branches {
			if sent := theirs[len(theirs)-1]; other != k && len(sent) > 0 && r.IntN(3) == 0 {
				e.Stamps = append(e.Stamps, Stamp{other, sent[len(sent)-1].Position})
			}
		}
		branches[k] = append(branches[k], append(slices.Clone(log), e))
	}
	disks := make([]Disks, len(branches))
	for k, all := range branches {
		leave := func() *Log {
			l := &Log{Entries: all[max(0, len(all)-1-r.IntN(6))]}
			if n := len(l.Entries) / 2; n > 0 && r.IntN(8) == 0 {
				l.Stable = l.Entries[r.IntN(n)].Position
			}
			if n := r.IntN(len(l.Entries) + 1); n > 0 && r.IntN(8) == 0 {
				l.Base, l.Entries = l.Entries[n-1].Position, l.Entries[n:]
			}
			return l
		}
		disks[k].Seats = []*Log{leave(), leave(), leave()}
		if r.IntN(4) == 0 {
			disks[k].Seats[r.IntN(3)] = nil
		}
		if r.IntN(4) == 0 {
			disks[k].Copies = []*Log{leave()}
		}
	}
	return disks
}

// naivePlan follows the rules word for word.
func naivePlan(kernels []Disks) (ends []wire.Position, takes [][]bool, refused bool) {
	positions := func(l *Log) []wire.Position {
		all := []wire.Position{l.Base}
		for _, e := range l.Entries {
			all = append(all, e.Position)
		}
		return all
	}
	end := func(l *Log) wire.Position { return positions(l)[len(l.Entries)] }
	var kept []*Log
	for _, d := range kernels {
		var best *Log
		for _, l := range slices.Concat(d.Seats, d.Copies) {
			if l != nil && (best == nil || end(l).After(end(best))) {
				best = l
			}
		}
		kept = append(kept, &Log{Base: best.Base, Entries: best.Entries})
	}
	isLost := func(s Stamp) bool {
		return s.Index > kept[s.Kernel].Base.Index && !slices.Contains(positions(kept[s.Kernel]), s.Position)
	}
	for again := true; again; {
		again = false
		for _, l := range kept {
			if i := slices.IndexFunc(l.Entries, func(e Entry) bool { return slices.ContainsFunc(e.Stamps, isLost) }); i >= 0 {
				l.Entries, again = l.Entries[:i], true
			}
		}
	}
	for k, d := range kernels {
		for _, l := range slices.Concat(d.Seats, d.Copies) {
			refused = refused || l != nil && (l.Base.After(end(kept[k])) || l.Stable.After(end(kept[k])))
		}
		var row []bool
		for _, l := range d.Seats {
			row = append(row, l != nil && (slices.Contains(positions(l), kept[k].Base) || slices.Contains(positions(kept[k]), l.Base)))
		}
		ends, takes, refused = append(ends, end(kept[k])), append(takes, row), refused || !slices.Contains(row, true)
	}
	return ends, takes, refused
}

func TestAPlanIsThatOfItsNaiveTwin(t *testing.T) {
	var refusals, cut int
	const runs = 30_000
	for seed := range uint64(runs) {
		disks := randomDisks(rand.New(rand.NewPCG(seed, 0)))
		ends, takes, refused := naivePlan(disks)
		cuts, refusal := PlanRollback(disks)
		if refused != (refusal != nil) {
			t.Fatalf("seed %d: the plan's refusal is %v, and its twin's %v", seed, refusal, refused)
		} else if refused {
			refusals++
		}
		for k, c := range cuts {
			if c.End != ends[k] || !reflect.DeepEqual(c.Takes, takes[k]) {
				t.Fatalf("seed %d: kernel %d ends at %v on seats %v, and its twin at %v on %v", seed, k, c.End, c.Takes, ends[k], takes[k])
			}
			if c.End != c.Chosen.last() {
				cut++
			}
		}
	}
	if refusals < runs/20 || cut < runs/20 {
		t.Errorf("only %d plans were refused, and %d logs cut", refusals, cut)
	}
}

// Kernel 2 has shown an entry that rests on kernel 1's, which rests on one that kernel 0 has lost.
func TestARefusalNamesTheKernelWhoseDisksAreShort(t *testing.T) {
	first := wire.Position{Term: 1, Index: 1}
	taking := func(from int) []Entry { return []Entry{{first, []Stamp{{from, first}}}} }
	_, refusal := PlanRollback([]Disks{{Seats: []*Log{{}}}, {Seats: []*Log{{Entries: taking(0)}}}, {Seats: []*Log{{Entries: taking(1), Stable: first}}}})
	if want := (Refusal{Kernel: 2, Stable: first, Short: 0}); refusal == nil || *refusal != want {
		t.Errorf("the refusal is %+v, want %+v", refusal, want)
	}
}

// Two kernels have played ping-pong, and the first ball is lost. Each pass of the naive rule would remove one entry.
func BenchmarkPlanOfALongCascade(b *testing.B) {
	const entries = 500_000
	logs := []*Log{{}, {}}
	for i := range uint64(entries) {
		at := wire.Position{Term: 1, Index: i + 1}
		logs[0].Entries = append(logs[0].Entries, Entry{at, []Stamp{{1, wire.Position{Term: min(i, 1), Index: i}}}})
		logs[1].Entries = append(logs[1].Entries, Entry{at, []Stamp{{0, at}}})
	}
	logs[1].Entries[0].Stamps[0].Term++
	for b.Loop() {
		if cuts, _ := PlanRollback([]Disks{{Seats: logs[:1]}, {Seats: logs[1:]}}); cuts[0].End.Index != 1 {
			b.Fatal(cuts[0].End)
		}
	}
}
