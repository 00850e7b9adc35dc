package names

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"serve while lent": ServeWhileLent, "lend a taken stem": LendTakenStem, "recall overtakes": RecallOvertakes, "keep what was returned": KeepReturned,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}

func TestMovesHold(t *testing.T) { searchtest.Holds(t, CheckMoves(Correct)) }

func TestWrongMovesFail(t *testing.T) {
	for name, variant := range map[string]Variant{"return before the move": ReturnBeforeMove, "move waits": MoveWaits, "drop what was refused": DropRefused} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, CheckMoves(variant)) })
	}
}
