package test

import (
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"
	"time"

	"rookery/internal/harness/need"
)

// The filler takes the last block. It is removed once the job has been seen to wait.
func TestAJobWaitsForAFullDiskThatIsNotItsFolders(t *testing.T) {
	t.Parallel()
	needMounts(t)
	for name, c := range map[string]struct{ disk, said string }{
		"the store":   {"store", "waiting for the store"},
		"the ledgers": {"/var/tmp", "recording the job's changes"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := folderWith(t, "mkdir -p store job/sub; echo sound >job/sub/f; mkfifo go; cp "+rookery(t).Path+" "+compile(t, crossCompiler, "testdata/outwaits.c")+" .")
			script := `export ROOKERY_HOME=$PWD/store TMPDIR=$PWD HOME=$PWD; mount -t tmpfs -o size=400m,mode=700 none ` + c.disk + `
				./rookery up --state chip --kernels 3
				trap './rookery down --state chip' EXIT
				./rookery exec --state chip --dir job ./outwaits <>go >out 2>said &
				until [ -s out ]; do sleep 0.05; done
				fallocate -l $(df -B1 --output=avail ` + c.disk + ` | tail -1) ` + c.disk + `/filler; echo >go
				until ./rookery jobs --state chip --json | grep -q '"waits_for": *"folder"' && grep -q "` + c.said + `" said; do kill -0 $!; sleep 0.1; done
				rm ` + c.disk + `/filler; wait $!; cat out; seq 200 | cmp - job/log`
			expect(t, "the output", run(t, in(dir, exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", script))), "ready\nsound\n")
		})
	}
}

func TestNoCallLosesARaceWithTheHost(t *testing.T) {
	t.Parallel()
	m := localMachine(t)
	t.Run("one rename after another", func(t *testing.T) {
		dir := folderWith(t, "for i in $(seq 40); do mkdir -p d/$i; echo $i >d/$i/f; done")
		sh := m.shell(t, "--dir", dir)
		sh.enter("cd d\n")
		sh.do(":")
		var renaming sync.WaitGroup
		done := make(chan struct{})
		defer renaming.Wait()
		defer close(done)
		renaming.Go(func() {
			for from, to := dir+"/d", dir+"/e"; os.Rename(from, to) == nil; from, to = to, from {
				select {
				case <-done:
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
		})
		expect(t, "what the job reads", sh.do(`perl -e 'for (1..40) { opendir D, $_ or die $!; open F, "$_/f" or die $!; print <F>; open G, ">$_/new" or die $! }'`), counted(40))
	})
	t.Run("many calls at once", func(t *testing.T) {
		const calls = 300
		dir := t.TempDir()
		sh := m.shell(t, "--dir", dir)
		sh.send(`ls; perl -e '$| = 1; pipe R, W; for (1..` + strconv.Itoa(calls) + `) { fork or close W, <R>, open(F, ">>f$_") || print("$!\n"), exit }
			print "ready\n"; for (1..5) { select undef, undef, undef, 0.1; -e "none" } close W; 1 while wait > 0'`)
		sh.await("ready")
		resume := m.pauseServer(sh)
		onHost(t, dir, "seq -f f%g "+strconv.Itoa(calls)+" | xargs touch")
		time.Sleep(trustSpan)
		resume()
		expect(t, "the errors", sh.done(), "ready\n")
	})
}

// The server's look at what it has made fails.
func TestAMkdirThatWasMadeDoesNotFail(t *testing.T) {
	t.Parallel()
	need.Programs(t, "strace")
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("strace does not work here: ", err)
	}
	dir, trace := t.TempDir(), t.TempDir()+"/trace"
	job := temporaryMachine(t).command(t, "mkdir new", "--dir", dir)
	run(t, exec.CommandContext(within(t, 1), "strace", append([]string{"-f", "-b", "execve", "-o", trace, "-P", "new", "-e", "trace=openat", "-e", "inject=openat:error=EIO"}, job.Args...)...))
	onHost(t, dir, "test -d new; grep -q INJECTED "+trace)
}
