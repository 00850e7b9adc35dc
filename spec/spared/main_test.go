package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "")
}

// This must be found to lose a committed entry.
func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails, "-variant counts-itself")
}
