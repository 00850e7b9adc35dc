package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/need"
)

func TestAVariableGivesAReportOfEachTest(t *testing.T) {
	t.Parallel()
	reports := filepath.Join(t.TempDir(), "new/reports")
	script := `export ROOKERY_REPORT=` + reports + `; mkdir a b; cp $P/static a; cp $P/static b
		$Q a/static exit 0; $Q a/static exit 0; $Q b/static exit 0; $Q a/static exit 3; ROOKERY_REPORT= $Q a/static exit 4
		ROOKERY_REPORT=a/static $Q a/static exit 0; echo $?`
	if got := emulate(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64", script); !strings.HasPrefix(got, "rookery: the folder for reports") || !strings.HasSuffix(got, "\n125\n") {
		t.Errorf("it printed %q", got)
	}
	var found []string
	for _, name := range must(filepath.Glob(reports + "/static-*.json"))(t) {
		var report struct {
			Command  []string
			Counters struct{ Instructions uint64 }
		}
		if must(0, json.Unmarshal(must(os.ReadFile(name))(t), &report))(t); report.Counters.Instructions == 0 {
			t.Errorf("%s counts no instructions", name)
		}
		found = append(found, strings.Join(report.Command, " "))
	}
	slices.Sort(found)
	expect(t, "the reports' commands", strings.Join(found, ", "), "a/static exit 0, a/static exit 3, b/static exit 0")
}

func TestTheEmulatorCanUseTheCPUTimeOfItsProgram(t *testing.T) {
	t.Parallel()
	cmd := emulatorScript(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64",
		`echo 'long clock(); int main() { while (clock() < 1000000) for (volatile int i = 0; i < 1000000; i++) {} }' | `+crossCompiler+` -static -x c - -o second
		ROOKERY_CPU_TIME=1 exec $Q second`)
	run(t, cmd)
	if used := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(); used < time.Second {
		t.Errorf("its program used a second, and the command %v", used)
	}
}

func TestGDBComesToTheEmulatorsSocketWhenItLikes(t *testing.T) {
	t.Parallel()
	need.Programs(t, "gdb-multiarch")
	script := `$Q -g unused,suspend=n $P/static exit 5; echo $?
		mkfifo up; $Q -g socket,suspend=n $P/static spin >up & read <up
		gdb-multiarch -nx -batch -ex 'set remotetimeout 600' -ex 'target remote socket' -ex backtrace -ex kill $P/static 2>&1 | grep -o 'in main' | uniq
		wait $! 2>/dev/null; echo $?; ls; $Q -g 1,nothing $P/static 2>/dev/null; echo $?; $Q -g 70000 $P/static 2>/dev/null; echo $?`
	got := emulate(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64", "exec 2>/dev/null; "+script)
	expect(t, "what it printed", got, "5\nin main\n137\nup\n125\n125\n")
}
