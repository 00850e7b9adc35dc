package advances

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"read short": ReadShort, "refuse unsettled": RefuseUnsettled, "read unsettled": ReadUnsettled,
		"keep late bytes": KeepLateBytes, "never report": NeverReport, "end while held": EndWhileHeld,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
