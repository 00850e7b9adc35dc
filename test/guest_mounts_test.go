package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/seeds"
)

// mounting begins a script that mounts, in an image that has no mount(8).
const mounting = `
call() { perl -e '($n, @a) = map { /^\d+$/ ? 0 + $_ : $_ } @ARGV; syscall($n, @a) < 0 and die "$!\n"' "$@"; }
tmpfs() { mkdir -p $1; call 40 scratch $1 tmpfs 0 0; }
bind() { mkdir -p $2; call 40 $1 $2 0 4096 0; }
writable() { call 40 0 $1 0 4128 0 || call 40 0 $1 0 32 0; }
detach() { call 39 $1 2; }
`

func TestGuestMountsKeepToWhatTheJobWasGiven(t *testing.T) {
	t.Parallel()
	chip, host := up(t, 4), t.TempDir()
	onHost(t, host, "mkdir -p job/fixed; echo fixed >job/fixed/a; echo outside >outside")
	sh := func(script string, flags ...string) *session {
		return begin(t, on(t, chip, "exec", append(flags, "sh", "-ec", fails+mounting+script)...))
	}
	s := sh(`bind /job /tmp/flat; taskset -c 1 touch /tmp/flat/made; fails ls /tmp/flat/../outside
		fails touch /tmp/flat/fixed/a; fails mv /tmp/flat/fixed /tmp/flat/moved
		bind /job/fixed /tmp/copy; fails writable /job/fixed; fails writable /tmp/copy; fails taskset -c 2 rm /tmp/copy/a
		detach /job/fixed; fails touch /job/fixed/a; fails mv /job/fixed /job/moved
		fails unshare -rm touch /tmp/copy/b /var/tmp/deep/given/b; cat /var/tmp/deep/given/a
		tmpfs /tmp/own; echo own >/tmp/own/file; cd /tmp/own; echo $$ ready; read x; taskset -c 3 cat file /tmp/copy/a`,
		"--name", "mounter", "--mount", host+"/job:/job", "--mount", host+"/job/fixed:/job/fixed:ro", "--mount", host+"/job/fixed:/var/tmp/deep/given:ro")
	s.await(" ready\n")
	pid := strings.Fields(s.stdout.String())[1]
	other := sh("find /tmp/own /tmp/flat -mindepth 1; fails grep /tmp/own /proc/mounts; fails nsenter -mt " + pid + " true; fails ls /proc/" + pid + "/cwd/; tmpfs /tmp/copy")
	expect(t, "another job", other.ends(0), "")
	expect(t, "a visitor", sh("cat /tmp/own/file", "--in", "mounter").ends(0), "own\n")
	run(t, on(t, chip, "fault", "kill", "2"))
	s.enter("\n")
	expect(t, "the job", s.ends(0, "Read-only file system", "not permitted", "resource busy"), "fixed\n"+pid+" ready\nown\nfixed\n")
	expect(t, "the host's folder", onHost(t, host, "find job -type f | sort"), "job/fixed/a\njob/made\n")
}

func TestEmulatorMountsOnlyForItself(t *testing.T) {
	t.Parallel()
	program := compile(t, crossCompiler, "testdata/sandbox.c")
	expect(t, "a sandbox", emulate(t, nil, "rookery-riscv64", "mkdir root data; echo text >data/file; $Q "+program+"; find root data"), "text\nroot\ndata\ndata/file\n")
}

// needRootMounts skips a test for a root that may not mount, as in most containers.
func needRootMounts(t *testing.T) {
	need.Root(t, "to mount")
	if err := exec.Command("unshare", "-m", "unshare", "-U", "true").Run(); err != nil {
		t.Skipf("this host's root may not make namespaces: %v", err)
	}
}

func TestRandomMountsDoAsOnLinux(t *testing.T) {
	t.Parallel()
	needRootMounts(t)
	const source = "testdata/random_mounts.c"
	first, count := seeds.Span(1, 6)
	args := []string{fmt.Sprint(first), fmt.Sprint(count)}
	linux := exec.CommandContext(within(t, 1), compile(t, "gcc", source), args...)
	linux.Dir = t.TempDir()
	chip := rookery(t).Command(within(t, 1), append([]string{"run", "--kernels", "4", "--cwd", "/tmp", compile(t, crossCompiler, source)}, args...)...)
	want, got := strings.Split(run(t, linux), "\n"), strings.Split(run(t, chip), "\n")
	for i := range min(len(got), len(want)) { // each ends with an empty line
		if got[i] != want[i] {
			t.Fatalf("after\n%s\nthe chip printed %q, and Linux %q", strings.Join(want[max(0, i-40):i], "\n"), got[i], want[i])
		}
	}
}
