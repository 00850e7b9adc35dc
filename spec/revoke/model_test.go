package revoke

import "testing"

func TestProtocolHolds(t *testing.T) {
	if !Check("revoke", Correct) {
		t.Error("the protocol is violated")
	}
}

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"skip a holder": SkipHolder, "carry a right": CarryRight, "acknowledged transfer": AcknowledgedTransfer,
		"grant while recalling": GrantWhileRecalling, "return early": ReturnEarly,
		"recall overtakes": RecallOvertakes, "orphan children": OrphanChildren,
	} {
		t.Run(name, func(t *testing.T) {
			if Check(name, variant) {
				t.Error("the model finds nothing wrong with it")
			}
		})
	}
}
