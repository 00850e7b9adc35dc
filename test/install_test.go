package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	"rookery/internal/release"
	"rookery/internal/storage/store"
)

// copySource returns a copy of the checkout, without its history.
func copySource(t *testing.T) string {
	dir := t.TempDir()
	run(t, exec.Command("sh", "-c", `cd .. && cp -r go.* *.go *.md LICENSE chips cmd deploy docs guest internal "$0"`, dir))
	return dir
}

func TestAnInstalledBinaryNeedsNoCheckout(t *testing.T) {
	t.Parallel()
	want := versionOf(t, rookery(t))
	for way, script := range map[string]string{
		"go install": `GOBIN="$0/bin" go install -trimpath ./cmd/rookery`,
		"release archive": `deploy/release.sh "$0" && cd "$0" && tar -xzf rookery-` + release.Name + `-linux-*.tar.gz --strip-components=1
			grep -q rookery share/bash-completion/completions/rookery
			grep -q rookery share/zsh/site-functions/_rookery
			grep -q rookery share/fish/vendor_completions.d/rookery.fish
			echo '#include <rookery.h>' | ` + crossCompiler + ` -Iinclude -fsyntax-only -xc -`,
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			source, prefix := copySource(t), t.TempDir()
			install := exec.Command("sh", "-ec", script, prefix)
			install.Dir = source
			run(t, install)
			must(0, os.RemoveAll(source))(t)
			if way == "release archive" {
				checkLinks(t, filepath.Join(prefix, "share/doc/rookery"))
			}

			installed := rig.Binary{Path: filepath.Join(prefix, "bin/rookery")}.With(store.HomeVariable, filepath.Join(prefix, "store"))
			outside := func(args ...string) string {
				cmd := installed.Command(within(t, 2), args...)
				cmd.Dir = prefix
				return run(t, cmd)
			}
			expect(t, "the version", versionOf(t, installed), want)
			if out := outside("demo", "--kernels", "4", "--host-memory", "4GiB"); !strings.Contains(out, "Every output equals the host compiler's") {
				t.Errorf("the demo says:\n%s", out)
			}
			// The chip is read before its memory is checked, and 256 kernels are too many to start for this.
			refused := installed.Command(within(t, 1), "run", "--chip", "rva23", "--host-memory", "64MiB", "true")
			refused.Dir = prefix
			begin(t, refused).ends(125, "256 kernels")
		})
	}
}

func TestAReleaseDoesNotDependOnGit(t *testing.T) {
	t.Parallel()
	need.Programs(t, "git")
	onHost(t, copySource(t), `export GOFLAGS=-buildvcs=auto; sum=$(cksum <"$(deploy/release.sh deploy)"); : >docs/jobs.md~
		git init -q && git -c user.name=a -c user.email=a@example.org commit -q --allow-empty -m a && [ "$(cksum <"$(deploy/release.sh)")" = "$sum" ]`)
}
