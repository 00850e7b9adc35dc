package test

import (
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"
	"testing"

	control "rookery/internal/control/chip"
)

func TestATerminalComesWithItsModes(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const script = `saved=$(stty -g); stty iutf8 erase ^H eof ^E -echo; echo set; until [ -e typed ]; do sleep 0.02; done; "$@"; stty $saved`
	cmd := on(t, chip, "exec", "sh", "-c", `cat | sed 's/.*/ahead <&>/'; read x; read y; echo "then <$x> <$y>"`)
	cmd.Path, cmd.Args, cmd.Dir = "/bin/sh", append([]string{"sh", "-c", script, "sh"}, cmd.Args...), t.TempDir()
	s, _ := beginOnTerminal(t, cmd)
	s.await("set")
	s.enter("a\x16\bb\r\x05")
	onHost(t, cmd.Dir, "touch typed")
	s.await("ahead")
	s.enter("café\be\rab\bc\r")
	s.ends(0)
	s.await("then")
	s.await("set\r\nahead <a\bb>\r\nthen <cafe> <ac>\r\n")
}

func TestAVisitorWithAUserHasThatUsersHome(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	plain, given := detach(t, chip, "sleep", "1000"), detach(t, chip, "-e", "HOME=/root", "sleep", "1000")
	for _, c := range []struct {
		flags []string
		want  string
	}{
		{[]string{plain}, "/root"}, {[]string{plain, "--user", "4321"}, "/tmp"},
		{[]string{plain, "--user", "4321", "-e", "HOME=/x"}, "/x"}, {[]string{given, "--user", "4321"}, "/root"},
	} {
		expect(t, "HOME", run(t, on(t, chip, "exec", append(append([]string{"--in"}, c.flags...), "printenv", "HOME")...)), c.want+"\n")
	}
}

func TestGDBFindsAJobThatWasGivenAnotherPath(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, "mkdir build")
	detach(t, chip, "--dir", dir+"/build", "sleep", "1000")
	onHost(t, dir, "mv build old; mkdir build")
	debugCommand(t, on(t, chip, "exec", "--dir", dir+"/build", "--gdb", "0", "true"), 0, "exited normally", "continue")
}

func TestAJobStartsThoughTheHomeOfItsPathIsBlocked(t *testing.T) {
	t.Parallel()
	dir := must(filepath.EvalSymlinks(folderWith(t, "echo found >f")))(t)
	hash := int(crc32.ChecksumIEEE([]byte(strings.Split(dir, "/")[1])))
	for kernels := 8; ; kernels++ {
		home := hash % kernels
		if home == 0 { // the job starts there
			continue
		}
		chip := up(t, kernels)
		if must(control.Open(chip.State))(t).FolderGateway() == home {
			continue
		}
		run(t, on(t, chip, "fault", "kill", fmt.Sprint(home), fmt.Sprint(kernels+home%2))) // and its keeper
		said := run(t, on(t, chip, "exec", "--via", "0", "--dir", dir, "sh", "-c", "read word <f; echo $word; pwd -P"))
		if !strings.HasPrefix(said, "found\n/folders/") {
			t.Errorf("the job said %q", said)
		}
		return
	}
}
