package room

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"leader claims alone": LeaderClaimsAlone, "starve in silence": StarveInSilence,
		"save unasked": SaveUnasked, "pledge unclaimed": PledgeUnclaimed, "keep pledges": KeepPledges,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
