package gateway

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"hand on": HandOn, "forget quietly": ForgetQuietly, "close on death": CloseOnDeath,
		"dismiss at exit": DismissAtExit, "credit on receipt": CreditOnReceipt, "close at once": CloseAtOnce, "large lumps": LargeLumps,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
