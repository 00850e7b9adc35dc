package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds,
		"-log 2 -terms 3 -window 2",
		"-log 3 -terms 2 -window 1 -checkpoints",
		"-log 2 -terms 3 -window 2 -ahead",
	)
}

// Each of these must be found to lose data or to fork history.
func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails,
		"-variant two-hold",
		"-variant heir-runs-early -window 1",
		"-variant heir-cuts",
		"-variant past-cut",
		"-variant newest-cut-only",
		"-variant any-term -window 1",
		"-variant forwarded",
		"-variant checkpoint-final",
		"-ahead -window 1 -variant shown-early",
		"-ahead -window 1 -variant ahead-kept",
		"-ahead -window 1 -variant escort-unheld",
	)
}
