package leases

import (
	"flag"
	"fmt"
	"testing"

	"rookery/spec/search/searchtest"
)

var larger = flag.Bool("larger", false, "also check bounds that take minutes")

func TestProtocolHolds(t *testing.T) {
	all := []Bounds{{Asks: 4, Accesses: 4, Idle: true}, {Asks: 3, Accesses: 2, Ranges: 1}}
	if *larger {
		all = append(all, Bounds{Asks: 4, Accesses: 4}, Bounds{Asks: 5, Accesses: 4, Idle: true})
	}
	for _, bounds := range all {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) { searchtest.Holds(t, Check(Correct, bounds)) })
	}
}

func TestWrongVariantsFail(t *testing.T) {
	usual := Bounds{Asks: 4, Accesses: 4, Idle: true}
	for _, wrong := range []struct {
		name    string
		variant Variant
		bounds  Bounds
	}{
		{"write in the same epoch", SameEpoch, usual},
		{"heed only its home", OnlyItsHome, usual},
		{"admit a late lease", AdmitLate, usual},
		{"mute answers", MuteAnswers, usual},
		{"forget the lessees", ForgetLessees, Bounds{Asks: 1, Ranges: 1}},
	} {
		t.Run(wrong.name, func(t *testing.T) { searchtest.Fails(t, Check(wrong.variant, wrong.bounds)) })
	}
}
