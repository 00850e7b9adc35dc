package unlinks

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for v := IgnoresOpens; v <= LateOpen; v++ {
		searchtest.Fails(t, Check(v))
	}
}
