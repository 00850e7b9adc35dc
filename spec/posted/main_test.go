package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "-durability instance", "-durability power")
}

// Each of these must be found to lose a committed entry.
func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails,
		"-variant vote-unread",
		"-variant vote-unshut",
		"-variant recover-unread",
		"-variant sure-unread",
		"-variant one-queue",
		"-variant no-own-disk",
		"-variant unmarked",
		"-variant counts-itself -durability power",
	)
}
