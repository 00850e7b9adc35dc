package losses

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes three minutes of CPU")
	}
	searchtest.Holds(t, Check(Correct))
}

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"loss shown at once": LossShownAtOnce, "find shown at once": FindShownAtOnce, "heir trusts": HeirTrusts,
		"found for ever": FoundForEver, "standby kept": StandbyKept,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
