package trims

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantFails(t *testing.T) { searchtest.Fails(t, Check(TrustAnswer)) }
