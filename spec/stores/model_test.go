package stores

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"page unprotected": PageUnprotected, "storer unlisted": StorerUnlisted, "time left behind": TimeLeftBehind, "unprotect in a stat": UnprotectMidStat,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
