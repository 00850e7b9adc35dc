package test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

func TestUser(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 4), t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "private"), []byte("mine\n"), 0o600))(t)
	as := func(user, script string) string {
		return run(t, on(t, chip, "exec", "--user", user, "--dir", dir, "sh", "-c", script))
	}
	expect(t, "a listed user", as("nobody", "id -un; id -gn; echo $HOME"), "nobody\nnogroup\n/nonexistent\n")
	expect(t, "a number", as("1234", "id -u; id -g; echo $HOME"), "1234\n1234\n/tmp\n")
	expect(t, "a group", as("daemon:users", "id -un; id -Gn"), "daemon\nusers\n")
	expect(t, "the folder", as("1234", "stat -c %u:%g private; cat private >copy; cat copy >/dev/stdout"), "1234:1234\nmine\n")
	expect(t, "the copy", string(must(os.ReadFile(filepath.Join(dir, "copy")))(t)), "mine\n")

	run(t, on(t, chip, "exec", "sh", "-c", "echo secret >/tmp/roots; chmod 600 /tmp/roots; cp /bin/cat /tmp/cat; chmod u+s /tmp/cat"))
	expect(t, "the refusals", as("nobody", "(cat /tmp/roots; rm -f /tmp/roots; ls /root; kill -0 1) 2>&1 | sed -n 's/.*: //p'"),
		"Permission denied\nOperation not permitted\nPermission denied\nOperation not permitted\n")
	expect(t, "a set-uid program", as("nobody", "/tmp/cat /tmp/roots"), "secret\n")

	said, _ := on(t, chip, "exec", "--user", "stranger", "true").CombinedOutput()
	if !strings.Contains(string(said), `/etc/passwd has no "stranger"`) {
		t.Errorf("for a user that is not listed, the command said %q", said)
	}
}

var permissionSeeds = flag.Int("permission-seeds", 3, "how many series of random calls TestPermissionsAreLinuxs compares")

func TestPermissionsAreLinuxs(t *testing.T) {
	t.Parallel()
	const source, calls = "testdata/permissions.c", "1200"
	rules := run(t, exec.Command("sh", "-c", "cd /proc/sys/fs; cat protected_hardlinks protected_symlinks protected_regular protected_fifos; true"))
	if os.Geteuid() != 0 || rules != "1\n0\n0\n0\n" {
		t.Skip("the reference must be root, on a Linux that protects only hard links")
	}
	b, native, cross := rookery(t), compile(t, "gcc", source), compile(t, crossCompiler, source)
	for seed := range *permissionSeeds {
		reference := exec.Command(native, strconv.Itoa(seed), calls)
		reference.Dir = must(os.MkdirTemp("/dev/shm", "rookery-test-"))(t)
		t.Cleanup(func() { os.RemoveAll(reference.Dir) })
		want := strings.Split(run(t, reference), "\n")
		got := strings.Split(run(t, b.Command(within(t, 1), "run", "--kernels", "3", "--cwd", "/tmp", cross, strconv.Itoa(seed), calls)), "\n")
		for i := range want {
			expect(t, fmt.Sprintf("call %d of seed %d", i, seed), got[i], want[i])
			if t.Failed() {
				return
			}
		}
	}
}

func TestHostnameIsTheJobsOwn(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	job := begin(t, on(t, chip, "exec", "sh", "-c", "echo mine >/proc/sys/kernel/hostname; uname -n; read wait; uname -n"))
	job.await("mine\n")
	expect(t, "another job's", run(t, on(t, chip, "exec", "uname", "-n")), "rookery\n")
	job.stdin.Close()
	expect(t, "its own", job.ends(0), "mine\nmine\n")
}

func TestGDBReadsACoreFile(t *testing.T) {
	t.Parallel()
	need.Programs(t, "gdb-multiarch")
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -g -static -pthread testdata/debuggee.c -o "+dir+"/debuggee")
	said := run(t, runInImage(t, "--dir", dir, "bash", "-c", "ulimit -c unlimited; (./debuggee crash; true) 2>&1"))
	expect(t, "the shell's word", regexp.MustCompile(`\(core dumped\)`).FindString(said), "(core dumped)")
	said = run(t, exec.CommandContext(within(t, 1), "gdb-multiarch", "-nx", "-batch", "-ex", "print argv[1]", dir+"/debuggee", dir+"/core"))
	if !regexp.MustCompile(`(?s)terminated with signal SIGSEGV.*in main \(argc=2.*"crash"`).MatchString(said) {
		t.Errorf("gdb said:\n%s", said)
	}
}

func TestSanitizersFindRacesAndLeaks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", "cp testdata/careless.c "+dir)
	said := run(t, runInImage(t, "--dir", dir, "sh", "-ec", "for s in thread leak; do gcc -g -fsanitize=$s careless.c; ./a.out 2>&1 || echo status $?; done"))
	if !regexp.MustCompile(`(?s)data race.*careless.c.*status 66.*Direct leak of 1048576 byte.*status 23`).MatchString(said) {
		t.Errorf("the sanitizers said:\n%s", said)
	}
}

func TestAddressSanitizerWithThreads(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", "cp testdata/sanitized.c "+dir)
	said := run(t, runInImage(t, "--dir", dir, "sh", "-c",
		"gcc -g -fsanitize=address -pthread sanitized.c && ./a.out && echo clean && ! ./a.out errs 2>&1"))
	if !regexp.MustCompile(`(?s)^clean\n.*heap-use-after-free.*WRITE of size 1 .* thread T8.*in churn`).MatchString(said) {
		t.Errorf("the sanitizer said:\n%s", said)
	}
}
