package kernel_test

import (
	"os"
	"testing"
)

// TestOpenFilesAcrossKernels runs every case of opens.c, with messages delayed by a seed.
func TestOpenFilesAcrossKernels(t *testing.T) {
	t.Parallel()
	const source = "../../guest/tests/opens.c"
	text, err := os.ReadFile(source)
	if err != nil {
		t.Fatal(err)
	}
	guest := compile(t, source)
	for _, match := range caseName.FindAllStringSubmatch(string(text), -1) {
		t.Run(match[1], func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 1, func(seed uint64) error { return useFiles(guest, match[1], seed, int(seed)) })
		})
	}
}
