package spares

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{"without a copy": WithoutCopy, "while closing": WhileClosing, "directly": Directly} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
