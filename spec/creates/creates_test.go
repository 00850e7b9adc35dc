package creates

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for _, v := range []Variant{NoTurn, LongTurn} {
		searchtest.Fails(t, Check(v))
	}
}
