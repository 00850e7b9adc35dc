package aliases

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"no wait at open": NoWaitAtOpen, "no write through": NoWriteThrough, "no check": NoCheck, "no gate": NoGate, "no show": NoShow, "impatient": Impatient,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
