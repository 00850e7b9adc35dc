package test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAChangeOfAnOpenFileWaitsForTheOutputOfAStoppedClient(t *testing.T) {
	t.Parallel()
	chip, program := up(t, 3), compile(t, crossCompiler, "testdata/sign.c")
	const look, untouched = "stat -c '%s %a' sign; head -c 1 sign", "2 644\n-"
	dirs, jobs := map[string]string{}, map[string]*session{}
	for _, how := range strings.Fields("write elsewhere terminal file store map sendfile splice ftruncate fallocate fchmod") {
		dirs[how] = t.TempDir()
		onHost(t, dirs[how], "printf -- -- >sign; chmod 644 sign")
		switch cmd := on(t, chip, "exec", "--dir", dirs[how], program, how); how {
		case "terminal":
			jobs[how], _ = beginOnTerminal(t, cmd)
		case "file":
			jobs[how] = writing(t, t.TempDir()+"/log", os.O_TRUNC, cmd)
		default:
			jobs[how] = begin(t, cmd)
		}
	}
	for how, s := range jobs {
		waitUntil(t, "the job", func() bool { return onHost(t, dirs[how], "ls") == "ready\nsign\n" })
		s.stop()
	}
	run(t, on(t, chip, "exec", "sh", "-c", fmt.Sprintf("mkdir /tmp/printed /tmp/go; until [ $(ls /tmp/printed | wc -l) = %d ]; do sleep 0.05; done", len(jobs))))
	time.Sleep(2 * time.Second) // ten times as long as a write stays behind
	for how, s := range jobs {
		expect(t, "the file before the line, with "+how, onHost(t, dirs[how], look), untouched)
		s.resume()
	}
	for how, s := range jobs {
		if s.ends(0); onHost(t, dirs[how], look) == untouched {
			t.Errorf("the change is lost, with %s", how)
		}
	}
}

// The job prints a byte and writes one in turn, so the output is never behind the file, and at most one byte ahead.
func TestOutputAndWritesStayInOrderWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip, dir, out := up(t, kernels), t.TempDir(), t.TempDir()+"/out"
	onHost(t, dir, ": >file")
	s := writing(t, out, os.O_TRUNC, on(t, chip, "exec", "--dir", dir, "sh", "-c",
		"exec 3>>file; until [ -e stop ]; do for k in 0 1 2; do taskset -c $k sh -c 'for i in 1 2 3 4 5 6 7 8; do echo; echo >&3; done'; done; done"))
	size := func(name string) int64 { return must(os.Stat(name))(t).Size() }
	for faults := harry(t, chip, kernels); faults.Load() < 3 || size(out) < 100; time.Sleep(time.Millisecond) {
		if before, printed, after := size(dir+"/file"), size(out), size(dir+"/file"); printed < before || printed > after+1 {
			t.Fatalf("the file had %d bytes, then the output had %d, and then the file had %d", before, printed, after)
		}
	}
	onHost(t, dir, ": >stop")
	s.ends(0)
	expect(t, "the size of the file", fmt.Sprint(size(dir+"/file")), fmt.Sprint(size(out)))
}

// On Linux the line lies in the pipe, and the write goes on.
func TestAWriteWaitsForNoReaderThatWaitsForIt(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), inFolder+`job 'exec 3>sign; seq 10000; echo done >&3' | { until [ -s sign ]; do sleep 0.02; done; cksum; }`)
}

// Each writer's lines keep their order, by whichever road they go.
func TestTwoJobsAndTheHostAppendToOneFileByBothRoads(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip := up(t, kernels)
	for faults := harry(t, chip, kernels); faults.Load() < 3 && !t.Failed(); {
		likeTheHost(t, chip, inFolder+`lines() { job "exec 3>>log; for i in \$(seq 20); do echo $1 out \$i; echo $1 err \$i >&2; echo $1 name \$i >&3; done" >>log 2>>log; }
			lines a & a=$!; lines b & b=$!; for i in $(seq 60); do echo c host $i >>log; sleep 0.01; done; wait $a; wait $b; sort -s -k1,1 log; ls`)
	}
}

// The reader takes a page now and then, so it is never stuck and would need hours to catch up 200 times.
func TestWritesGoOnBesideAPrinterWhoseReaderIsSlow(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	cmd := on(t, chip, "exec", "--dir", dir, "sh", "-c",
		"exec 3>data; yes & until [ -e /tmp/go ]; do sleep 0.05; done; for i in $(seq 200); do echo $i; done >&3; kill $!")
	out := must(cmd.StdoutPipe())(t)
	must(0, cmd.Start())(t)
	page := make([]byte, 4096)
	must(io.ReadFull(out, page))(t)
	run(t, on(t, chip, "exec", "mkdir", "/tmp/go"))
	for ; onHost(t, dir, "tail -n 1 data") != "200\n"; time.Sleep(100 * time.Millisecond) {
		must(io.ReadFull(out, page))(t)
	}
	must(io.Copy(io.Discard, out))(t)
	must(0, cmd.Wait())(t)
}

func TestASlowReaderGetsBlocksWholeUnderALock(t *testing.T) {
	t.Parallel()
	const size = 300_000
	chip, dir := up(t, 3), t.TempDir()
	r, w, err := os.Pipe()
	must(0, err)(t)
	defer r.Close()
	var jobs []*exec.Cmd
	for _, letter := range []string{"a", "b"} {
		cmd := on(t, chip, "exec", "--dir", dir, "flock", "lock", "sh", "-c", fmt.Sprintf("head -c %d /dev/zero | tr '\\0' %s", size, letter))
		cmd.Stdout, jobs = w, append(jobs, cmd)
		must(0, cmd.Start())(t)
	}
	w.Close()
	var got bytes.Buffer
	for ; err == nil; time.Sleep(40 * time.Millisecond) {
		_, err = io.CopyN(&got, r, 4096)
	}
	for _, cmd := range jobs {
		must(0, cmd.Wait())(t)
	}
	if total, runs := got.Len(), len(slices.Compact(got.Bytes())); total != 2*size || runs != 2 {
		t.Errorf("the reader got %d bytes in %d runs", total, runs)
	}
}
