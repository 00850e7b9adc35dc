package filling

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestRivalsTakeTurns(t *testing.T) { searchtest.Holds(t, CheckRivals(Correct)) }

func TestWrongRivalsFail(t *testing.T) {
	for name, variant := range map[string]Variant{"own lock only": OwnLockOnly, "ask first": AskFirst, "look once": LookOnce} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, CheckRivals(variant)) })
	}
}

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{"only the filler marks": OnlyFillerMarks, "mark late": MarkLate, "all fill": AllFill, "never ask": NeverAsk} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
