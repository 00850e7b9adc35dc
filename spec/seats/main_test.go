package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "-log 3 -versions 2 -wipes 1", "-log 1 -versions 3 -wipes 2")
}

func TestWrongVariantsFail(t *testing.T) {
	for name := range variants {
		searchtest.Commands(t, check, searchtest.Fails, "-variant "+name)
	}
}
