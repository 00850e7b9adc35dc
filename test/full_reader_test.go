package test

import (
	"os"
	"testing"

	"rookery/internal/harness/rig"
)

func TestAStoredFileCanBeMappedOnAFullDisk(t *testing.T) {
	t.Parallel()
	needMounts(t)
	chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	run(t, (&book{chip: chip}).up(t, "mkdir instances; mount -t tmpfs -o size=800m none instances", "--kernels", "3", "--host-memory", "200MiB"))
	t.Log(begin(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/full_reader.c"))).ends(0, "no room for more files"))
}
