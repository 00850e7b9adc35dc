package rivals

import (
	"testing"

	"rookery/spec/search"
	"rookery/spec/search/searchtest"
)

var models = map[string]func(Variant) search.Result{"file": CheckFile, "pipe": CheckPipe}

func TestProtocolHolds(t *testing.T) {
	for name, check := range models {
		t.Run(name, func(t *testing.T) {
			searchtest.Holds(t, check(Correct))
			searchtest.Holds(t, check(Hasty))
		})
	}
}

func TestWrongVariantsFail(t *testing.T) {
	searchtest.Fails(t, CheckFile(CountLaterMoves))
	for name, check := range models {
		t.Run(name, func(t *testing.T) {
			searchtest.Fails(t, check(TrustTheLook))
			searchtest.Fails(t, check(Silent))
		})
	}
}
