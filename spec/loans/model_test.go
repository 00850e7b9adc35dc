package loans

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"grant while lent": GrantWhileLent, "change while lent": ChangeWhileLent,
		"unmap surrendered": UnmapSurrendered, "recall overtakes": RecallOvertakes,
		"use while lasting": UseWhileLasting, "forget the protection": ForgetProtection,
		"enclose what is away": EncloseWhatIsAway,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
