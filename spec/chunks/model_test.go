package chunks

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"named unsynced": NamedUnsynced, "freed before sync": FreedBeforeSync, "freed at drop": FreedAtDrop,
		"engine holds nothing": EngineHoldsNothing, "trusts names": TrustsNames,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
