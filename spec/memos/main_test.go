package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "-rivals 1")
}

func TestWrongVariantsFail(t *testing.T) {
	for name := range variants {
		searchtest.Commands(t, check, searchtest.Fails, "-variant "+name)
	}
}
