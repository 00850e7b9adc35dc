package pages

import (
	"flag"
	"fmt"
	"testing"
)

var larger = flag.Bool("larger", false, "also check bounds that take minutes, and gigabytes")

func TestProtocolHolds(t *testing.T) {
	all := []Bounds{{Asks: 3, Moves: 1, Changes: 1}, {Asks: 2, Moves: 2, Changes: 2}}
	if testing.Short() {
		all = []Bounds{{Asks: 2, Moves: 1, Changes: 1}}
	} else if *larger {
		all = append(all, Bounds{Asks: 4, Moves: 1, Changes: 1}, Bounds{Asks: 3, Moves: 2, Changes: 2})
	}
	for _, bounds := range all {
		name := fmt.Sprintf("%+v", bounds)
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); !Check(name, Correct, bounds) {
				t.Error("the protocol is violated")
			}
		})
	}
}

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"carry the page": CarryPage, "trust a grant without bytes": TrustHeldGrant, "no fence": NoFence,
		"map during a change": MapDuringChange, "the mapping waits for the page": MappingWaitsForPage,
		"recall only the mapping's holders": OnlyMappingHolders, "drop an abandoned page": DropAbandonedPage,
		"forget abandoned requests": ForgetAbandoned, "a recall overtakes": RecallOvertakes,
	} {
		t.Run(name, func(t *testing.T) {
			if Check(name, variant, Bounds{Asks: 2, Moves: 1, Changes: 1}) {
				t.Error("the model finds nothing wrong with it")
			}
		})
	}
}
