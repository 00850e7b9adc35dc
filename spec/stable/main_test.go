package main

import (
	"flag"
	"testing"

	"rookery/spec/search/searchtest"
)

var larger = flag.Bool("larger", false, "also check the larger bounds, which take minutes")

func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds,
		"-empty",
		"-small -empty",
		"-ahead -empty",
		"-ahead -kernels 1 -entries 1 -takeovers 1 -empty",
		"-hosts -empty",
		"-kernels 1 -entries 1 -seats 5 -empty",
		"-kernels 1 -entries 1 -takeovers 1 -empty",
		"-kernels 1 -entries 1 -stalls 6 -sealed 1 -empty",
		"-kernels 1 -entries 1 -stalls 3 -failing -empty",
		"-coarse -kernels 3 -entries 3",
		"-coarse -takeovers 1",
		"-coarse -checkpoints -verdicts -empty",
		"-coarse -seats 5 -small -empty",
		"-coarse -losses 2 -empty -old -unreadable",
		"-coarse -kernels 1 -losses 3 -checkpoints -backup -empty -old -unreadable")
	if *larger {
		searchtest.Commands(t, check, searchtest.Holds,
			"-entries 3 -empty",
			"-takeovers 1",
			"-ahead -kernels 1 -entries 2 -takeovers 1 -empty",
			"-checkpoints -verdicts -empty",
			"-losses 2 -empty -old -unreadable",
			"-stalls 2 -empty",
			"-hosts -seats 5 -entries 2 -empty",
			"-hosts -entries 3 -takeovers 1",
			"-kernels 1 -entries 1 -stalls 2 -takeovers 1 -empty",
			"-kernels 1 -entries 1 -stalls 2 -losses 2 -checkpoints -empty",
			"-coarse -kernels 3 -entries 4",
			"-coarse -takeovers 2",
			"-coarse -losses 2 -takeovers 1 -unreadable",
			"-coarse -losses 2 -entries 3 -checkpoints -unreadable",
			"-coarse -losses 3 -backup -empty -old -unreadable")
	}
}

func TestWrongVariantsFail(t *testing.T) {
	searchtest.Variants(t, check, variants, map[string][]string{
		"":       {"no-gate", "own-log-only", "join-flush", "no-rollback"},
		"-ahead": {"ahead-late", "ahead-unsynced"},
		"-kernels 1 -entries 1 -stalls 2 -failing": {"sync-again"},
		"-hosts":                          {"hosts-unsynced"},
		"-kernels 1 -empty":               {"one-copy", "one-report", "proxy-majority"},
		"-kernels 1 -entries 1 -stalls 2": {"ignore-rescue", "early-drop", "no-proxy", "no-rescue", "online-rollback"},
		"-kernels 1 -entries 1 -stalls 1 -losses 2 -checkpoints": {"rescued-base"},
		"-coarse -checkpoints":                                  {"early-checkpoint", "late-outbox"},
		"-coarse -takeovers 1":                                  {"stamp-index", "stamp-inherited"},
		"-coarse -verdicts":                                     {"stamp-no-verdict"},
		"-coarse -kernels 3 -entries 3":                         {"one-pass"},
		"-coarse -kernels 1 -losses 2 -empty":                   {"truncate-only", "early-start"},
		"-coarse -kernels 1 -entries 1 -losses 3 -backup -old":  {"no-lineage"},
		"-coarse -losses 2 -entries 3 -checkpoints -unreadable": {"no-epoch"},
	})
}

// An entry may be on two disks only. If neither can be synced or read, no design can save it.
func TestTwoSealedDisksHoldUpOutput(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails, "-kernels 1 -entries 1 -sealed 2")
}
