package test

import (
	"os"
	"strings"
	"testing"
)

func TestAnOversizedProgramIsNotCarriedIn(t *testing.T) {
	t.Parallel()
	const riscvHeader = "\x7fELF\x02\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\xf3\x00"
	program := t.TempDir() + "/program"
	must(0, os.WriteFile(program, []byte(riscvHeader), 0o755))(t)
	must(0, os.Truncate(program, 60<<30))(t)
	begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "1", program)).ends(125, "limit of 8 GiB")
}

func TestAGuestsNameStaysTextInAMessage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(0, os.WriteFile(dir+"/script", []byte("#!/x\x1b[7my\n"), 0o755))(t)
	job := begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "1", "--dir", dir, "./script"))
	job.ends(127, `/x\x1b[7my`)
	if said := job.stderr.String(); strings.Contains(said, "\x1b") {
		t.Errorf("Rookery said %q", said)
	}
}

func TestAnOversizedListOfUsersIsNotRead(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	onHost(t, root, "mkdir etc; truncate -s 17M etc/passwd")
	own := rookery(t).With("ROOKERY_HOME", t.TempDir())
	begin(t, own.Command(within(t, 1), "run", "--kernels", "1", "--image", root, "--user", "a", "true")).ends(125, "limit of 16 MiB")
}
