package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "-hosts 3 -rounds 3 -restarts 2", "-hosts 4 -rounds 2 -restarts 2",
		"-hosts 3 -rounds 2 -claims 3", "-hosts 4 -rounds 2 -claims 2")
}

func TestWrongVariantsFail(t *testing.T) {
	for name := range variants {
		if name == "no-claims" {
			name += " -claims 1"
		}
		searchtest.Commands(t, check, searchtest.Fails, "-variant "+name)
	}
}
