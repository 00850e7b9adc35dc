package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestDesignHolds(t *testing.T) { searchtest.Commands(t, check, searchtest.Holds, "-entries 3") }

func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails, "-variant vouch-unproven", "-variant vouch-fenced", "-variant keep-synced",
		"-variant vote-forgetful", "-variant drop-doubtful", "-variant decide-whole")
}
