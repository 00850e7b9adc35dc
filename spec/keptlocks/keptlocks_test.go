package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Commands(t, check, searchtest.Holds, "") }

func TestWrongVariantsFail(t *testing.T) {
	for name := range variants {
		searchtest.Commands(t, check, searchtest.Fails, "-variant "+name)
	}
}
