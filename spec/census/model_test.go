package census

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"deaf": Deaf, "no outbox": NoOutbox, "leaders only": LeadersOnly, "one checkpoint": OneCheckpoint,
		"keeps entries": KeepsEntries, "open holds only": OpenHoldsOnly, "no fence": NoFence,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
