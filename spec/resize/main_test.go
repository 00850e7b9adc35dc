package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "-log 3 -versions 2", "-wide -log 2 -versions 2 -wipes 1")
}

func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails, "-variant no-phantoms", "-variant recovers-widening", "-variant unproven",
		"-wide -wipes 0 -variant unproven", "-wide -log 2 -wipes 0 -variant none-vacant")
}
