package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

const nobody = 65534

func needTwoUsers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root to be two users")
	}
}

// asNobody runs a script as another user of the host, and returns its output.
func asNobody(t *testing.T, script string) string {
	cmd := exec.CommandContext(within(t, 1), "bash", "-c", script)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	return run(t, cmd)
}

func TestGDBAdmitsOnlyTheOwner(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	s := begin(t, runInImage(t, "--gdb", "0", "echo", "alive"))
	s.awaitSaid("'\n")
	port := regexp.MustCompile(`127\.0\.0\.1:(\d+)`).FindStringSubmatch(s.stderr.String())[1]

	// The first has hung up by the time that it is looked at, and Linux shows such a socket as root's.
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t)
	asNobody(t, `printf '$k#6b' >/dev/tcp/127.0.0.1/`+port)
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	for _, host := range []string{"127.0.0.1", "::ffff:127.0.0.1"} {
		script := fmt.Sprintf(`exec 3<>/dev/tcp/%s/%s && printf '$g#67' >&3 && head -c 1 <&3; true`, host, port)
		expect(t, "what another user was told", asNobody(t, script), "")
	}

	owner := must(net.Dial("tcp", "127.0.0.1:"+port))(t)
	defer owner.Close()
	must(io.WriteString(owner, "$D#44+"))(t)
	expect(t, "the job's output", s.ends(0, "not yours"), "alive\n")
}

// sharedFolder is like /tmp: every user can reach it, and make names in it.
func sharedFolder(t *testing.T) string {
	dir := must(os.MkdirTemp("", "rookery-test-shared-"))(t)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(0, os.Chmod(dir, 0o777|os.ModeSticky))(t)
	return dir
}

func TestAFolderOfAnotherUserIsRefused(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	for name, c := range map[string]struct{ mine, theirs, remedy string }{
		"theirs":                  {"", "mkdir -p a/b/processes; ln -s ../../secret a/b/counters", "belongs to nobody"},
		"open to all":             {"mkdir -p a/b; chmod 1777 a/b", "", "chmod go-w"},
		"open to a group":         {"mkdir -p a/b; chgrp 65534 a/b; chmod 770 a/b", "", "chmod go-w"},
		"in a folder of theirs":   {"", "mkdir a", "belongs to nobody"},
		"in one that is open":     {"mkdir -p a/b; chmod 777 a", "", "chmod go-w"},
		"behind a link of theirs": {"mkdir -p mine/b", "ln -s mine a", "belongs to nobody"},
		"was open once":           {"mkdir -p a/b; ln -s ../../secret a/b/counters; ln -s .. a/b/objects; chown -h 65534 a/b/*", "", "belongs to nobody"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := sharedFolder(t)
			onHost(t, dir, "echo secret >secret; chmod 600 secret;"+c.mine)
			asNobody(t, "cd "+dir+";"+c.theirs)
			before := onHost(t, dir, "find . | sort; cat secret")
			chip := &rig.Chip{Binary: rookery(t), State: dir + "/a/b"}
			t.Cleanup(func() { _ = on(t, chip, "down").Run() }) // in case it was not refused
			begin(t, on(t, chip, "up", "--kernels", "1")).ends(125, c.remedy)

			list := rookery(t).Command(within(t, 1), "image", "list")
			list.Env = append(os.Environ(), "ROOKERY_HOME="+chip.State)
			begin(t, list).ends(125, c.remedy, "ROOKERY_HOME")
			expect(t, "the folder", onHost(t, dir, "find . | sort; cat secret"), before)
		})
	}
}

func TestASocketOfAnotherUserIsRefused(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	chip := up(t, 1)
	for _, c := range []struct{ path, spoil, mend, remedy string }{
		{"sockets/0", "chown 65534", "chown 0", "belongs to nobody"},
		{"sockets/0", "chmod o+w", "chmod o-w", "chmod go-w"},
		{"sockets", "chmod o+w", "chmod o-w", "chmod go-w"},
		{".", "chown 65534", "chown 0", "belongs to nobody"},
	} {
		onHost(t, chip.State, c.spoil+" "+c.path)
		begin(t, on(t, chip, "exec", "true")).ends(125, c.remedy)
		onHost(t, chip.State, c.mend+" "+c.path)
	}
	run(t, on(t, chip, "exec", "true"))
}

func TestAKeyOfAnotherUserIsRefused(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	dir := sharedFolder(t)
	file := fmt.Sprintf("[[cores]]\ntype = 'a'\ncount = 1\n[[hosts]]\nname = 'h'\naddress = '%s'\n", freeAddress(t))
	must(0, os.WriteFile(dir+"/chip.toml", []byte(file), 0o600))(t)
	asNobody(t, "head -c 32 /dev/zero >"+dir+"/chip.toml.key")
	host := &rig.Chip{Binary: rookery(t), State: dir + "/state"}
	begin(t, on(t, host, "host", "--chip", dir+"/chip.toml", "--name", "h")).ends(125, "belongs to nobody")
}

// A umask of 0 must not make Rookery refuse what it has made itself. A link has no mode of its own.
func TestAChipIsPrivateWhateverTheUmask(t *testing.T) {
	t.Parallel()
	chip := &rig.Chip{Binary: rookery(t), State: sharedFolder(t) + "/chip"}
	defer func() { run(t, on(t, chip, "down")) }()
	onHost(t, ".", fmt.Sprintf("umask 0; for c in 'up --kernels 2' status down up; do %s $c --state %s; done", chip.Binary.Path, chip.State))
	expect(t, "what others can write", onHost(t, chip.State, "find . ! -type l -perm /022"), "")
}

func TestNoJobOpensTheFolderOfAnother(t *testing.T) {
	t.Parallel()
	chip, dir, own := up(t, 4), t.TempDir(), t.TempDir()
	onHost(t, dir, "mkdir sub; echo secret | tee file sub/file")
	victim := begin(t, on(t, chip, "exec", "--via", "1", "--dir", dir, "sh", "-ec",
		`cp /bin/sh shell; mkfifo fifo; echo shared >/tmp/shared; exec 3<>file 4<sub 5<>fifo 6</tmp/shared; exec ./shell -c 'echo $$; read x; rm shell fifo'`))
	victim.await("\n")
	pid := strings.TrimSpace(victim.stdout.String())
	trespasser := compile(t, crossCompiler, "testdata/trespasser.c")
	for _, via := range []string{"1", "2"} {
		expect(t, "what another job could do", run(t, on(t, chip, "exec", "--via", via, "--dir", own, trespasser, pid)), "")
	}
	victim.enter("\n")
	victim.ends(0)
	expect(t, "the two folders", onHost(t, dir, "grep -r . . "+own+" | sort"), "./file:secret\n./sub/file:secret\n")
}

// A job may hand another an open file. A folder that it hands over leads nowhere, or ".." would give all of /job away.
func TestAFolderThatIsPassedLeadsNowhere(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 2), t.TempDir()
	must(0, errors.Join(os.Mkdir(dir+"/sub", 0o700), os.WriteFile(dir+"/file", []byte("secret"), 0o600)))(t)
	trespasser := compile(t, crossCompiler, "testdata/trespasser.c")
	giver := begin(t, on(t, chip, "exec", "--dir", dir, trespasser, "give"))
	giver.await("listening\n")
	expect(t, "what another job could do", run(t, on(t, chip, "exec", trespasser, "take")), "")
	giver.ends(0)
}
