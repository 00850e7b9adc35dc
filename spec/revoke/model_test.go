package revoke

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"skip a holder": SkipHolder, "carry a right": CarryRight, "acknowledged transfer": AcknowledgedTransfer,
		"grant while recalling": GrantWhileRecalling, "return early": ReturnEarly,
		"recall overtakes": RecallOvertakes, "orphan children": OrphanChildren,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
