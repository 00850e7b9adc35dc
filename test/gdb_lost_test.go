package test

import (
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

func TestASecondGDBMeetsNoBreakpointOfALostOne(t *testing.T) {
	t.Parallel()
	need.Programs(t, "gdb-multiarch")
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, `printf %s 'int n; void work(void) { n++; } void finish(void) { puts("finished"); }
		int main(void) { dprintf(1, "%d up\n", getpid()); while (access("go", F_OK)) work(), usleep(20000); finish(); }' | `+
		crossCompiler+` -include unistd.h -include stdio.h -g -static -x c - -o tool`)
	job := begin(t, on(t, chip, "exec", "--dir", dir, "./tool"))
	job.await("up\n")
	pid := strings.Fields(job.stdout.String())[0]

	offer := begin(t, on(t, chip, "gdb", pid))
	offer.awaitSaid("'\n")
	lost := begin(t, exec.Command("gdb-multiarch", "-nx", "-q", "-ex", "set remotetimeout 600", "-ex", "set breakpoint always-inserted on",
		"-ex", "target remote "+loopback.FindString(offer.stderr.String()), "-ex", "break finish", "-ex", `echo planted\n`))
	lost.await("planted\n")
	must(0, lost.cmd.Process.Kill())(t)
	offer.ends(0)

	debugCommand(t, on(t, chip, "gdb", pid), 0, `(?s)Breakpoint 1, work.*detached`, "break work", "continue")
	onHost(t, dir, "touch go")
	expect(t, "the job", job.ends(0), pid+" up\nfinished\n")
}

func TestGdbConnectsToTheEmulator(t *testing.T) {
	t.Parallel()
	need.Programs(t, "gdb-multiarch")
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	script := ": >said; $Q -g 0 " + program + ` 2>said & until port=$(grep -om1 '127.0.0.1:[0-9]*' said); do sleep 0.05; kill -0 $! || exit; done
		gdb-multiarch -q -batch -nx ` + program + ` -ex "target remote $port" -ex continue >/dev/null 2>&1; wait $!; echo $?`
	expect(t, "the status", emulate(t, chip, "rookery-riscv64", script), "0\n")
}
