package losses

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{"shown at once": ShownAtOnce, "heir looks": HeirLooks, "standby kept": StandbyKept} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
