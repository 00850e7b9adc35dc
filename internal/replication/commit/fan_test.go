package commit

import (
	"slices"
	"testing"

	"rookery/internal/replication/wire"
)

func TestEveryFanIsAQuorumWithoutTheLeader(t *testing.T) {
	for _, seats := range []int{3, 5} {
		if copies := Copies(seats); copies != seats/2+1 {
			t.Errorf("a receiver waits for %d copies, of %d seats", copies, seats)
		}
		eachQuorum(seats, func(q Quorum) {
			var usable Fan
			for _, b := range q.Backups {
				if b.Votes && b.Fit && b.Eager {
					usable = append(usable, b.ID)
				}
			}
			var want Fan
			if 2*len(usable) > seats {
				want = usable
			}
			if fan := q.AppendFan(nil, 0); !slices.Equal(fan, want) {
				t.Fatalf("%+v has the fan %v, want %v", q, fan, want)
			}
		})
	}
}

func TestATallyCountsSeatsThatHaveTheStamp(t *testing.T) {
	var tally Tally
	for _, step := range []struct {
		what        string
		seat        uint8
		term, index uint64
		want        bool
	}{
		{"the first copy", 1, 1, 5, false},
		{"the same again", 1, 1, 5, false},
		{"a second seat", 2, 1, 5, false},
		{"a third that is ahead", 3, 1, 6, false},
		{"its earlier mail", 3, 1, 5, true},
		{"a new term", 1, 2, 5, false},
		{"a late copy of the old one", 2, 1, 9, false},
		{"a second of the new one", 3, 2, 5, false},
		{"a seat that no group has", 200, 2, 5, false},
		{"the third", 4, 2, 5, true},
	} {
		if got := tally.Count(Copy{Seat: step.seat, Of: 3}, wire.Position{Term: step.term, Index: step.index}); got != step.want {
			t.Errorf("%s: got %t, want %t", step.what, got, step.want)
		}
	}
}

func TestALeaderIsInItsFanUnlessABackupIsToSpare(t *testing.T) {
	const own = 9
	for fit, want := range []Fan{nil, nil, {1, 2, own}, {1, 2, 3, own}, {1, 2, 3, 4}} {
		var q Quorum
		for i := range 4 {
			q.Backups = append(q.Backups, Backup{ID: uint64(i + 1), Votes: true, Eager: true, Fit: i < fit})
		}
		if fan := q.AppendFan(nil, own); !slices.Equal(fan, want) {
			t.Errorf("with %d of 4 backups the fan is %v, want %v", fit, fan, want)
		}
	}
}
