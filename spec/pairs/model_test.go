package pairs

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"answer while away": AnswerWhileAway, "owner sleeps paired": OwnerSleepsPaired,
		"guest sleeps in tenure": GuestSleepsInOwnerEpoch, "ask overtakes": AskOvertakes,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
