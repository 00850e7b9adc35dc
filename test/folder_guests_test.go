package test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

// needSetIDBits are the guest tests that cannot pass in a folder of the host's, where no job sets such a bit.
var needSetIDBits = []string{"set_group_id_folder_passes_its_group_on", "busy_folder_passes_its_new_group_on_at_once"}

// TestGuests holds these cases against Linux, and runs them in the chip's /tmp.
func TestGuestsInALiveFolder(t *testing.T) {
	t.Parallel()
	debian(t)
	need.Programs(t, "qemu-riscv64-static")
	for _, subject := range []string{"files", "names", "kinds", "opens", "locks", "mapped", "busy", "watch"} {
		t.Run(subject, func(t *testing.T) {
			t.Parallel()
			program, dir := compile(t, crossCompiler, "../guest/tests/"+subject+".c"), t.TempDir()
			must(0, os.WriteFile(dir+"/subject", must(os.ReadFile(program))(t), 0o755))(t)
			args := []string{"--mount", dir + ":/live", "-e", "TMPDIR=/live", "sh", "-ec", `for name; do /live/subject $name; done`, "sh"}
			for line := range strings.Lines(run(t, exec.Command("qemu-riscv64-static", program, "--list"))) {
				name, _, _ := strings.Cut(line, " ")
				if name == "hostile_paths" && os.Geteuid() != 0 {
					t.Run(name, func(t *testing.T) { need.Root(t, "to empty directories of any mode on the host") })
					continue
				}
				if !slices.Contains(needSetIDBits, name) {
					args = append(args, name)
				}
			}
			run(t, runInImage(t, args...))
		})
	}
}
