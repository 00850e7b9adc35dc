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
