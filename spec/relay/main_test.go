package main

import (
	"flag"
	"testing"

	"rookery/spec/search/searchtest"
)

var larger = flag.Bool("larger", false, "also check the larger bounds, which take minutes")

func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds, "-terms 3", "-log 3 -restart", "-restart -flush", "-seats 5 -log 1 -flush",
		"-fan", "-fan -restart", "-fan -seats 5 -log 1")
	if *larger {
		searchtest.Commands(t, check, searchtest.Holds,
			"-log 3 -restart -flush", "-log 4 -restart", "-terms 3 -restart", "-terms 3 -flush", "-terms 3 -log 3",
			"-seats 4 -restart", "-seats 5", "-seats 5 -log 1 -restart -flush",
			"-fan -log 3 -restart", "-fan -terms 3", "-fan -seats 5 -log 1 -restart")
	}
}

func TestWrongVariantsFail(t *testing.T) {
	searchtest.Variants(t, check, variants, map[string][]string{
		"":                {"vote-unfed", "feed-late", "cached-term", "index-only", "unwritten"},
		"-terms 3":        {"any-term"},
		"-restart":        {"any-id", "drop-old-log", "learner-relays", "half-joint"},
		"-seats 5 -log 1": {"one-relay"},
		"-restart -flush": {"learner-reports", "report-unfed"},
		"-fan":            {"fan-counts-leader", "fan-own-unwritten", "fan-counts-twice", "fan-any-term", "fan-any-index"},
	})
}
