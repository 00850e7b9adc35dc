package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"rookery/internal/harness/need"
)

// debiansLit is in llvm-14-tools.
const debiansLit = "/usr/lib/llvm-14/build/utils/lit/lit.py"

// TestRecipes runs those of docs/testing.md, as they stand there, on testdata/recipes.
func TestRecipes(t *testing.T) {
	t.Parallel()
	chip, source := upWith(t, rookery(t), "--kernels", "3"), must(filepath.Abs(".."))(t)
	page := must(os.ReadFile("../docs/testing.md"))(t)
	for _, r := range []struct{ name, program, setup string }{
		{"CMake", "cmake", ""},
		{"meson", "meson", ""},
		{"lit", debiansLit, `lit() { ` + debiansLit + ` "$@"; }`},
		{"cargo", "cargo", "export RUSTC_BOOTSTRAP=1"},
		{"Go", "go", "go mod init check"},
		{"DejaGnu", "runtest", "export USER=tester"},
	} {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			if r.program == "cargo" && exec.Command("cargo", "--version").Run() != nil {
				t.Skip("needs cargo, which test.sh does not install")
			}
			need.Programs(t, r.program)
			recipe := regexp.MustCompile(`(?s)\n# ` + r.name + ".*?\n[\n`]").Find(page)
			cmd := emulatorScript(t, chip, "", "set -e; exec >&2\n"+r.setup+string(recipe[:len(recipe)-1]))
			cmd.Env = append(cmd.Env, "SOURCE="+source, "QEMU_LD_PREFIX="+crossSysroot)
			must(0, os.CopyFS(cmd.Dir, os.DirFS("testdata/recipes")))(t)
			run(t, cmd)
			expect(t, "the test's mark", string(must(os.ReadFile(cmd.Dir+"/check.c.ran"))(t)), "riscv64")
		})
	}
}
