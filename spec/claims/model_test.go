package claims

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) {
	searchtest.Holds(t, Check(Correct, Memory))
	searchtest.Holds(t, Check(Correct, Core))
}

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{"no withdrawal": NoWithdrawal, "same name": SameName, "no wake": NoWake} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant, Memory)) })
	}
}
