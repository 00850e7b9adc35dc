package test

import (
	"os"
	"os/exec"
	"testing"

	"rookery/internal/harness/need"
)

// boundByModes has a command give up root's right to read everything.
func boundByModes(t *testing.T, cmd *exec.Cmd) *exec.Cmd {
	if os.Geteuid() == 0 {
		need.Programs(t, "setpriv")
		cmd.Args = append([]string{"setpriv", "--bounding-set=-dac_override,-dac_read_search", cmd.Path}, cmd.Args[1:]...)
		cmd.Path = must(exec.LookPath("setpriv"))(t)
	}
	return cmd
}

func TestWhatMayNotBeReadCanBeUsedAsOnLinux(t *testing.T) {
	t.Parallel()
	m := temporaryMachine(t)
	for name, c := range map[string]struct{ setUp, job string }{
		"a directory": {"mkdir -p d/sub shut; echo 1 >d/a; echo 2 >d/sub/b; echo 3 >d/c; echo 4 >d/e; echo 5 >shut/a; chmod 311 d; chmod 0 shut",
			`cat d/a; ls d/sub; taskset -c 1 cat d/sub/b d/a; test ! -e d/none; fails ls d; fails cat shut/a; fails mkdir d/c
			echo new >d/n; mv d/a d/c; ln d/c d/l; rm d/e; mkdir d/m; echo x >d/m/x; cat d/c d/n; fails rmdir d; chmod 711 d; ls d`},
		"a directory that cannot be searched": {"mkdir -p d/sub e many empty; touch d/a e/b; ln -s a d/l; (cd many; touch $(seq 600)); chmod 444 d; chmod 644 many empty",
			`ls -ap d empty; ls many | cksum; taskset -c 1 sh -c 'echo d/*'; fails cat d/a; fails stat d/a; fails touch many/new; ls d
			cat e/b; touch e/c; chmod 644 e; ls e; fails cat e/b; chmod 755 d; cat d/a; ls -R d`},
		"a file": {"for f in a b c d; do seq 3000 >$f; done; chmod 200 a b c d",
			`put() { printf $2 | dd of=$1 bs=1 seek=$3 conv=notrunc status=none; }; put a first 3; echo end >>a; put a far 20000; put a again 4
			truncate -s 10 b; truncate -s 20 b; echo end >>b; echo new >c; put c N 0; put d over 5; fails cat a; stat -c %s a b c d; chmod 600 a; cksum a`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const files = "chmod -R u+rwX .; find . -type f -exec cksum {} + | sort"
			dir, linux := folderWith(t, c.setUp), folderWith(t, c.setUp)
			native := exec.Command("sh", "-ec", fails+"taskset() { shift 2; \"$@\"; }; "+c.job)
			native.Dir = linux
			expect(t, "the output", run(t, boundByModes(t, m.command(t, c.job, "--dir", dir))), run(t, boundByModes(t, native)))
			expect(t, "the files", onHost(t, dir, files), onHost(t, linux, files))
		})
	}
}

func TestAProgramThatTheHostRunsIsBusy(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, "cp /bin/sleep sleep; cp sleep idle; echo new >new")
		running := exec.Command(dir+"/sleep", "600")
		must(0, running.Start())(t)
		defer func() { _, _ = running.Process.Kill(), running.Wait() }()
		const job = `for try in 'cp new sleep' 'tee -a sleep' 'truncate -s 1 sleep'; do $try </dev/null 2>&1 | grep -o 'Text file busy'; done
			cmp sleep idle; cp new idle; cp -f new sleep`
		expect(t, "the errors", m.job(t, job, "--dir", dir).ends(0), "Text file busy\nText file busy\nText file busy\n")
		expect(t, "the files", onHost(t, dir, "cat sleep idle"), "new\nnew\n")
	})
}

func TestAJobSeesTheHolesOfTheHostsFiles(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, "truncate -s 8M a b; echo end >>a; seq 9000 >c; truncate -s 4M c; seq 9000 >>c; truncate -s 9M c; sync a b c")
		expect(t, "du", m.job(t, "du -k a b c; mkdir copy; cp a b c copy; tar cSf copy/tar a b c", "--dir", dir).ends(0), onHost(t, dir, "du -k a b c"))
		expect(t, "the megabytes", onHost(t, dir, "mkdir tar; tar xf copy/tar -C tar; for f in a b c; do cmp $f copy/$f; cmp $f tar/$f; done; du -sm copy"), "1\tcopy\n")
	})
}
