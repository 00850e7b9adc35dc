package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestDesignHolds(t *testing.T) { searchtest.Commands(t, check, searchtest.Holds, "") }

func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails, "-variant relay-detours", "-variant relay-answers")
}
