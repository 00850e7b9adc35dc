package tenures

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for _, v := range []Variant{LookFirst, NoWait, ReadOn, Silent} {
		searchtest.Fails(t, Check(v))
	}
}
