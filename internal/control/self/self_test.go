package self

import (
	"bufio"
	"io"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/need"
)

func TestWhatIsInherited(t *testing.T) {
	if runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64" {
		t.Skip("there is no assembly for this host")
	}
	for name, way := range map[string]struct{ build, needs, runner string }{
		"plain":    {build: "go build"},
		"external": {build: "CGO_ENABLED=1 go build -ldflags=-linkmode=external", needs: "gcc"},
		"arm64":    {build: "GOARCH=arm64 go build", needs: "qemu-aarch64", runner: "qemu-aarch64"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			need.Programs(t, strings.Fields(way.needs)...)
			heir := t.TempDir() + "/heir"
			if out, err := exec.Command("sh", "-c", way.build+` -o "$0" ./testdata/heir`, heir).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			cmd := exec.CommandContext(t.Context(), "sh", "-c",
				`exec env --default-signal --ignore-signal=PIPE,QUIT --block-signal=TERM `+way.runner+` "$0" >&-`, heir)
			pipe, _ := cmd.StderrPipe()
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			said := bufio.NewReader(pipe)
			first, _ := said.ReadString('\n')
			_ = cmd.Process.Signal(syscall.SIGPROF)
			rest, _ := io.ReadAll(said)
			if err, want := cmd.Wait(), "0x1004 0x4000 [false true false]\nprofiling timer expired\n"; err != nil || first+string(rest) != want {
				t.Errorf("it said %q, and not %q: %v", first+string(rest), want, err)
			}
		})
	}
}
