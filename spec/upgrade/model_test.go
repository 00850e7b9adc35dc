package upgrade

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"no fence": NoFence, "commit early": CommitEarly, "abort alone": AbortAlone,
		"commit alone": CommitAlone, "never ask": NeverAsk, "reuse staged": ReuseStaged,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
