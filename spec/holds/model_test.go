package holds

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"read while held": ReadWhileHeld, "end while held": EndWhileHeld, "lend while held": LendWhileHeld,
		"hold while lent": HoldWhileLent, "close while held": CloseWhileHeld, "revoke while held": RevokeWhileHeld,
		"refuse a release": RefuseRelease, "release then put back": ReleaseThenPutBack, "leave when interrupted": LeaveWhenInterrupted,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
