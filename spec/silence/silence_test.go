package silence

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for _, v := range []Variant{NoWait, HastyPrint, AnyLapse, EarlyGrant} {
		searchtest.Fails(t, Check(v))
	}
}
