package kernel_test

import "testing"

// TestMounts is TestFiles for mounts and namespaces, none of which may outlive its job.
func TestMounts(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"mounts", "namespaces"} {
		eachCase(t, subject, 2, useFiles)
		t.Run(subject+"_watched", func(t *testing.T) {
			eachSeed(t, 1, casesOf(t, subject, communicate, "testdata/watching.c", "-Wl,--wrap=chdir"))
		})
	}
}
