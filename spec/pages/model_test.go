package pages

import (
	"flag"
	"fmt"
	"testing"

	"rookery/spec/search/searchtest"
)

var larger = flag.Bool("larger", false, "also check bounds that take minutes, and gigabytes")

func TestProtocolHolds(t *testing.T) {
	all := []Bounds{
		{Asks: 2, Moves: 1, Changes: 1}, {Asks: 3, Moves: 1, Changes: 1}, {Asks: 2, Moves: 2, Changes: 2}, {Asks: 2, Changes: 2},
		{Asks: 2, Changes: 1, Offers: 1}, {Asks: 3, Moves: 1, Sleeps: 1},
	}
	if testing.Short() {
		all = all[:1]
	} else if *larger {
		all = append(all, Bounds{Asks: 4, Changes: 1},
			Bounds{Asks: 2, Changes: 2, Offers: 1}, Bounds{Asks: 2, Moves: 1, Changes: 1, Offers: 2}, Bounds{Asks: 3, Changes: 1, Offers: 1, Sleeps: 1},
			Bounds{Asks: 4, Moves: 1, Changes: 1}, Bounds{Asks: 3, Moves: 2, Changes: 2})
	}
	for _, bounds := range all {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) { searchtest.Holds(t, Check(Correct, bounds)) })
	}
}

// needs has the bounds for variants that the usual ones do not expose.
var needs = map[Variant]Bounds{
	RecallDoesNotWait: {Asks: 3}, TrustAnySleep: {Asks: 2, Sleeps: 1}, StoreToOffered: {Asks: 1, Offers: 1},
	TrustReadersSleep: {Asks: 3, Sleeps: 1}, ChangeWhatIsOffered: {Changes: 1, Offers: 1}, KeepHoles: {Asks: 1, Changes: 2},
}

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"carry the page": CarryPage, "trust a grant without bytes": TrustHeldGrant, "no fence": NoFence,
		"map during a change": MapDuringChange, "the mapping waits for the page": MappingWaitsForPage,
		"recall only the mapping's holders": OnlyMappingHolders, "drop an abandoned page": DropAbandonedPage,
		"forget abandoned requests": ForgetAbandoned, "a recall overtakes": RecallOvertakes,
		"a recall does not wait for the page": RecallDoesNotWait, "no promises": NoPromises, "trust any surrender": TrustAnySurrender,
		"trust any sleep": TrustAnySleep, "trust a reader's sleep": TrustReadersSleep, "trust any release": TrustAnyRelease, "store to what is offered": StoreToOffered,
		"change what is offered": ChangeWhatIsOffered, "release what is kept": ReleaseWhatIsKept, "keep holes": KeepHoles,
	} {
		t.Run(name, func(t *testing.T) {
			bounds, special := needs[variant]
			if !special {
				bounds = Bounds{Asks: 2, Moves: 1, Changes: 1}
			}
			searchtest.Fails(t, Check(variant, bounds))
		})
	}
}
