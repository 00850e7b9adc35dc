package commit

import (
	"slices"
	"testing"

	"rookery/internal/replication/wire"
)

// eachQuorum gives every combination of what a leader of so many seats may know of its backups. Their ids count from 1.
func eachQuorum(seats int, f func(Quorum)) {
	const bits = 3
	for code := range 1 << (bits * (seats - 1)) {
		q := Quorum{Saved: 1}
		for i := range seats - 1 {
			b := code >> (bits * i)
			q.Backups = append(q.Backups, Backup{ID: uint64(i + 1), Votes: b&1 != 0, Fit: b&2 != 0, Eager: b&4 != 0})
		}
		f(q)
	}
}

func TestEveryPathIsAQuorumOfVoters(t *testing.T) {
	for seats := 1; seats <= 6; seats++ {
		eachQuorum(seats, func(q Quorum) {
			for last := range uint64(seats) {
				usable := 0
				for _, b := range q.Backups {
					if b.Votes && b.Fit && (b.Eager || b.ID == last) {
						usable++
					}
				}
				path := q.AppendPath(nil, 1, last)
				if exists := seats > 1 && 2*(usable+1) > seats; exists != (len(path) > 0) {
					t.Fatalf("%+v has the path %v to %d", q, path, last)
				}
				if len(path) == 0 {
					continue
				}
				distinct := len(slices.Compact(slices.Sorted(slices.Values(path))))
				if 2*(distinct+1) <= seats || 2*len(path) > seats || slices.ContainsFunc(path, func(id uint64) bool { return !q.Backups[id-1].Votes }) {
					t.Fatalf("%v is not a least quorum of %+v", path, q)
				}
				if last != 0 && q.Backups[last-1].Votes && q.Backups[last-1].Fit && path[len(path)-1] != last {
					t.Fatalf("%v does not end at %d in %+v", path, last, q)
				}
				if path := q.AppendPath(nil, 2, last); len(path) > 0 {
					t.Fatalf("%v counts on an entry that the leader has not saved", path)
				}
			}
		})
	}
}

func TestCommittedIsWhatAMajorityHasSaved(t *testing.T) {
	voter := func(match uint64) Backup { return Backup{Votes: true, Match: match} }
	for _, k := range []struct {
		quorum Quorum
		want   uint64
	}{
		{Quorum{Saved: 7}, 7},
		{Quorum{7, []Backup{voter(5), voter(2)}}, 5},
		{Quorum{3, []Backup{voter(7), voter(6)}}, 6},
		{Quorum{3, []Backup{voter(7), voter(1)}}, 3},
		{Quorum{7, []Backup{{Match: 7}, voter(2)}}, 2},
		{Quorum{7, []Backup{{Match: 7}, {Match: 7}}}, 0},
		{Quorum{7, []Backup{voter(7), voter(4), voter(1)}}, 4},
		{Quorum{7, []Backup{voter(1), voter(7), voter(2), voter(4)}}, 4},
	} {
		if got := k.quorum.Committed(); got != k.want {
			t.Errorf("%+v commits %d, not %d", k.quorum, got, k.want)
		}
	}
}

// termLog has the term of each entry, from index 1 on.
type termLog []uint64

func (l termLog) Last() wire.Position { return wire.Position{Term: l[len(l)-1], Index: uint64(len(l))} }
func (l termLog) Holds(p wire.Position) bool {
	return p.Index <= uint64(len(l)) && l[p.Index-1] == p.Term
}

func TestASeatAppendsOnlyForItsLeaderAtItsEnd(t *testing.T) {
	s := Seat{ID: 9, Term: 2, Leader: 8, Log: termLog{1, 2}}
	right := Append{To: 9, From: 8, Term: 2, After: s.Log.Last()}
	if !s.MayAppend(right) {
		t.Error("it refuses its leader")
	}
	for name, spoil := range map[string]func(*Seat, *Append){
		"for its former id":       func(_ *Seat, a *Append) { a.To = 17 },
		"after it has voted":      func(s *Seat, _ *Append) { s.Term = 3 },
		"while it stands":         func(s *Seat, _ *Append) { s.Leader = 0 },
		"for a later leader":      func(_ *Seat, a *Append) { a.Term = 3 },
		"beyond a gap":            func(_ *Seat, a *Append) { a.After.Index++ },
		"in the middle":           func(_ *Seat, a *Append) { a.After = wire.Position{Term: 1, Index: 1} },
		"after another entry":     func(_ *Seat, a *Append) { a.After.Term = 1 },
		"while it is in no group": func(s *Seat, a *Append) { *s, *a = Seat{}, Append{} },
	} {
		s, a := s, right
		if spoil(&s, &a); s.MayAppend(a) {
			t.Errorf("it appends %s", name)
		}
	}
}

func TestARelayPassesOnOnlyWhatItHasSavedInItsTerm(t *testing.T) {
	s := Seat{ID: 9, Term: 2, Log: termLog{1, 1, 2}}
	for _, k := range []struct {
		name            string
		to, term, index uint64
		want            Ruling
	}{
		{"its last entry", 9, 2, 3, Pass},
		{"an entry that is yet to come", 9, 2, 4, Keep},
		{"another entry at that index", 9, 2, 2, Drop},
		{"a deposed leader's entry", 9, 1, 2, Drop},
		{"a later leader's entry", 9, 3, 4, Drop},
		{"its former id", 17, 2, 3, Drop},
	} {
		if got := s.Judge(k.to, wire.Position{Term: k.term, Index: k.index}); got != k.want {
			t.Errorf("mail for %s: ruling %d, not %d", k.name, got, k.want)
		}
	}
	if (Seat{}).Judge(0, wire.Position{}) != Drop {
		t.Error("a seat that is in no group relays")
	}
}
