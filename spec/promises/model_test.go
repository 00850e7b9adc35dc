package promises

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestDesignHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"pools follow stand-ins": PoolsFollowStandIns, "only what was held": OnlyWhatWasHeld, "promise stays behind": PromiseStaysBehind,
		"limits are unknown": LimitsAreUnknown, "stand-ins only wait": StandInsOnlyWait, "old jobs count": OldJobsCount,
		"no brake": NoBrake, "hog stays": HogStays,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
