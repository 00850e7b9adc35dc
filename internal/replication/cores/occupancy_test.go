package cores

import (
	"slices"
	"testing"
	"time"
)

func TestAllAreToldWhenTheCoresAreTaken(t *testing.T) {
	const cores = 16
	a, now := NewArbiter(cores, cores), time.Now()
	listen := func(to *[]Word) *Claimant {
		c := NewClaimant(func(word Word) bool { *to = append(*to, word); return true })
		a.Join(c)
		return c
	}
	var early, late, gone []Word
	listen(&early)
	a.Leave(listen(&gone))
	var claimants []*Claimant
	for range cores {
		claimants = append(claimants, NewClaimant(heard))
	}
	for _, step := range []struct{ turns, words int }{{12, 0}, {13, 1}, {10, 1}, {16, 1}, {9, 2}, {12, 2}, {16, 3}} {
		for i, c := range claimants {
			if wants := (Claim{Party: 1, Home: 1 + i}); i < step.turns {
				a.Update(now, c, wants)
			} else {
				a.Update(now, c, Claim{})
			}
		}
		if want := []Word{AllTaken, SomeFree, AllTaken}[:step.words]; !slices.Equal(early, want) {
			t.Fatalf("with %d turns it has heard %q, and not %q", step.turns, early, want)
		}
	}
	if listen(&late); !slices.Equal(late, []Word{AllTaken}) || gone != nil {
		t.Errorf("one that joins late hears %q, and one that has left %q", late, gone)
	}
}

func TestALoopKeepsToOneCoreWhileAllAreTaken(t *testing.T) {
	m := Manners{Cores: 32, Place: func() (int, int) { return 9, 256 }}
	for _, taken := range []bool{false, true, false} {
		got, want := m.Decide(Situation{Paced: true, Load: Load{Busy: 1}, AllTaken: taken}).Cores, Range{5, 8}
		if taken {
			want = Only(6)
		}
		if got != want {
			t.Errorf("all are taken: %t, and the loop is on %v", taken, got)
		}
	}
}
