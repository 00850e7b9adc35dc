package cores

import "testing"

func TestTurnsKeepCoresOfTheirOwn(t *testing.T) {
	a := NewArbiter(4, 4)
	for range a.cores {
		a.running = append(a.running, new(Claimant))
	}
	a.bind(true)
	freed := a.running[0].core
	// The first makes way for one whose last core is another's by now, and one too many comes back with the rest of its turn.
	newcomer, extra := &Claimant{core: a.cores}, &Claimant{core: 1}
	a.running = append(a.running[1:], newcomer, extra)
	a.bind(true)
	if cores := [2]int{newcomer.core, extra.core}; cores != [2]int{freed, Any} && cores != [2]int{Any, freed} {
		t.Errorf("they have the cores %v, and only %d was free", cores, freed)
	}
	if a.bind(false); newcomer.word() != MayGo || extra.word() != MayGo {
		t.Error("turns stay bound though nobody waits")
	}
}

func TestATurnGetsTheCoreOfItsLoopIfThatIsFree(t *testing.T) {
	a := NewArbiter(4, 4)
	wants := ClaimIn(Claim{Party: 1, Home: a.cores}.Bytes())
	a.running = []*Claimant{{wants: wants}, {wants: wants}}
	a.bind(a.loopsAreBound())
	if first, second := a.running[0].core, a.running[1].core; first != a.cores || second != 1 {
		t.Errorf("two turns whose loops are on core %d have the cores %d and %d", a.cores, first, second)
	}
}
