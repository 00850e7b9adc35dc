package main

import (
	"testing"

	"rookery/spec/search/searchtest"
)

// These bounds take seconds. ../README.md has larger ones.
func TestDesignHolds(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Holds,
		"-images=false",
		"-terms 1",
		"-removals -terms 1 -rounds 1",
		"-forks -images=false -terms 1",
		"-absent 1 -images=false -terms 1",
		"-seats 4 -images=false -terms 1 -rounds 1",
		"-seats 5 -images=false -terms 1 -rounds 1",
		"-seats 5 -absent 1 -images=false -terms 1 -rounds 1",
		"-seats 4 -absent 1 -forks -images=false -terms 1 -log 1",
	)
}

// Each of these must be found to lose data or to fork history.
func TestWrongVariantsFail(t *testing.T) {
	searchtest.Commands(t, check, searchtest.Fails,
		"-images=false -variant one-pass",
		"-images=false -variant old-reports",
		"-images=false -variant two-reports",
		"-images=false -variant no-fence",
		"-images=false -variant fence-in-memory -terms 1 -rounds 3",
		"-images=false -variant longest-log",
		"-images=false -variant no-epoch",
		"-images=false -variant learner-drops",
		"-images=false -variant id-from-disk",
		"-images=false -variant tail-committed",
		"-images=false -variant votes-early",
		"-images=false -forks -terms 1 -variant no-lineage",
		"-images=false -forks -terms 1 -variant ahead-is-forked",
		"-removals -terms 1 -rounds 1 -variant remove-on-trust",
		"-images=false -variant two-bad",
		"-images=false -seats 4 -absent 1 -terms 1 -rounds 1 -variant two-bad",
		"-images=false -seats 4 -absent 1 -terms 1 -rounds 1 -variant two-reports",
		"-images=false -seats 4 -absent 1 -terms 1 -log 1 -forks -variant fence-unheard",
		"-images=false -variant two-bad -seats 5 -terms 1 -rounds 1",
	)
}
