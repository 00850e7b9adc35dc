package blocks

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"skip blocks": SkipBlocks, "close below": CloseBelow, "open anywhere": OpenAnywhere, "recall overtakes": RecallOvertakes,
		"free what is taken": FreeTakenHere, "taken is empty": TakenIsEmpty, "forget aside": ForgetAside,
		"stay fresh": StayFresh, "lowest above brief": LowestAboveBrief,
		"ignore an early recall": IgnoreEarlyRecall, "keep what is forgone": KeepForgone, "forgo any": ForgoAny,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
