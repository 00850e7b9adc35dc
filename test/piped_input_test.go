package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// likeTheHost runs a script twice: with $job empty, and with $job the command that runs a job. Both must print the same.
func likeTheHost(t *testing.T, chip *rig.Chip, script string) {
	t.Helper()
	through := func(job string) string { return onHost(t, t.TempDir(), "job='"+job+"'\n"+script) }
	expect(t, script, through(chip.Binary.Path+" exec --timeout 5m --state "+chip.State), through(""))
}

func TestAJobTakesFromAPipeOnlyWhatItReads(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const tee = "77" // on riscv64
	expect(t, "tee(2)", onHost(t, ".", "echo kept | { "+chip.Binary.Path+" exec --state "+chip.State+" perl -e 'syscall "+tee+", 0, 1, 9, 0'; cat; } | cat"), "kept\nkept\n")
	for _, script := range []string{
		`seq 3 | { $job sh -c 'read x; echo job $x'; cat; }`,
		`seq 9 | while read a; do $job sh -c 'read b; echo $0 $b' $a; done`,
		`seq 900000 | { for size in 1 65536 70000 3000001; do $job head -c $size | cksum; done; cksum; }`,
		`seq 3 | { $job perl -e '$in = "\1"; print scalar select $in, undef, undef, undef'; cat; }`,
		`seq 3 | { $job sh -c 'read x; exec <&-; kill -9 $$' || :; cat; }`,
		`seq 3 | { $job taskset -c $([ "$job" ] && echo 2 || echo 0-999) sh -c 'read x'; cat; }`,
		// Calls that do not wait find what was in the pipe before the job began.
		`mkfifo f; exec 3<>f; seq 3 >&3; $job bash -c 'read -t0; echo $?' <&3; head -n3 <&3; $job bash -c 'read -t0; echo $?' <&3`,
		`mkfifo f; exec 3<>f; seq 3 >&3; $job perl -e '$fionread = 0x541b; ioctl STDIN, $fionread, $n = "????"; print unpack "i", $n' <&3`,
		`mkfifo f; exec 3<>f; seq 3 >&3; $job dd bs=2 count=1 iflag=nonblock status=none <&3; head -n2 <&3`,
		`mkfifo f; seq 3 >f & { $job sh -c 'read x'; cat; } <f`,
		`mkfifo f; exec 3<>f; seq 3 >&3; $job sh -c 'read x' <&3; head -n2 <&3`,
		// A FIFO gets a second writer after the job has met its end.
		`mkfifo f; echo one >f & $job sh -c 'cat; echo; until read x; do :; done; echo $x' <f | { read a; read b; echo two >f; cat; }`,
		// Two jobs take turns at one pipe, while both run.
		`mkfifo said; seq 4 | { exec 3<&0; go=$(mktemp -u /tmp/go.XXXXXX)
			$job sh -c 'read x; echo $x; until rm $0 2>/dev/null; do sleep 0.01; done; read x; echo $x' $go <&3 >said &
			{ read first <&4; $job sh -c 'read x; echo second $x; touch $0' $go; cat <&4; } 4<said; wait; cat; }`,
		// Three read it at once, and each record goes to one.
		`seq -f %07g 200000 | dd bs=4096 iflag=fullblock status=none | { exec 3<&0; for n in 1 2 3; do $job dd bs=64 status=none <&3 >$n & done; wait; }; sort 1 2 3 | cksum`,
	} {
		likeTheHost(t, chip, script)
	}
}

func TestAJobTakesFromASocketOnlyWhatItReads(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 3), counted(400000)
	for network, address := range map[string]string{"unix": t.TempDir() + "/s", "tcp": "127.0.0.1:0"} {
		listener := must(net.Listen(network, address))(t)
		defer listener.Close()
		writer := must(net.Dial(network, listener.Addr().String()))(t)
		go func() {
			_, _ = io.WriteString(writer, text)
			writer.Close()
		}()
		reader := must(listener.Accept())(t)
		defer reader.Close()
		file := must(reader.(interface{ File() (*os.File, error) }).File())(t)
		defer file.Close()
		rest := text
		for _, size := range []int{1, 1500001, 7, len(text)} {
			cmd := on(t, chip, "exec", "head", "-c", fmt.Sprint(size))
			cmd.Stdin, size = file, min(size, len(rest))
			expect(t, network, run(t, cmd), rest[:size])
			rest = rest[size:]
		}
	}
}

// pipeOf returns a pipe that gives the text, and then its end.
func pipeOf(t *testing.T, text string) *os.File {
	r, w, err := os.Pipe()
	must(0, err)(t)
	t.Cleanup(func() { r.Close() })
	go func() {
		_, _ = w.WriteString(text)
		w.Close()
	}()
	return r
}

func reading(stdin *os.File, cmd *exec.Cmd) *exec.Cmd {
	cmd.Stdin = stdin
	return cmd
}

const awaitGo = "until rm /tmp/go 2>/dev/null; do sleep 0.02; done"

func TestAttachGoesOnInTheSamePipe(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 3), counted(300000)
	for _, killed := range []bool{true, false} {
		pipe := pipeOf(t, text)
		first := begin(t, reading(pipe, on(t, chip, "exec", "sh", "-c", "head -c 4; "+awaitGo+"; touch /tmp/reading; head -c 6; head -c 999990")))
		first.await("2\n")
		if killed { // and the job's next read waits, since this process could take the same bytes
			must(0, first.cmd.Process.Kill())(t)
		}
		run(t, on(t, chip, "exec", "sh", "-c", "if $0; then touch /tmp/go; until rm /tmp/reading 2>/dev/null; do sleep 0.02; done; fi", fmt.Sprint(killed)))
		if killed {
			awaitJob(t, chip, "blocked")
			expect(t, "what the job has read with no client", run(t, on(t, chip, "logs", jobsOf(t, chip)[0].ID.String())), "1\n2\n")
		}
		second := begin(t, reading(pipe, on(t, chip, "attach", jobsOf(t, chip)[0].ID.String())))
		_ = first.cmd.Wait()
		if !killed {
			run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		}
		expect(t, "what the job read", second.ends(0), text[:1000000])
		expect(t, "what it left", string(must(io.ReadAll(pipe))(t)), text[1000000:])
	}
}

// The first client is killed as its output appears, by which time it has consumed what the job has read, and has seldom confirmed that.
func TestAttachFindsItsPlaceInInputThatRepeats(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 3), strings.Repeat("y\n", 200000)
	for range 5 {
		pipe := pipeOf(t, text)
		cmd := reading(pipe, on(t, chip, "exec", "sh", "-c", "head -c 2 >/dev/null; sleep 0.1; perl -e 'sysread STDIN, $b, 1000; syswrite STDOUT, $b'; "+awaitGo+"; wc -c"))
		said := must(cmd.StdoutPipe())(t)
		must(0, cmd.Start())(t)
		must(io.ReadFull(said, make([]byte, 1000)))(t)
		must(0, cmd.Process.Kill())(t)
		_ = cmd.Wait()
		second := begin(t, reading(pipe, on(t, chip, "attach", jobsOf(t, chip)[0].ID.String())))
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		expect(t, "what the job read", second.ends(0), text[:1000]+"398998\n")
	}
}

func TestAPipeIsReadOnceWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels, size = 3, 300_001
	chip, text := up(t, kernels), counted(100_000)
	for faults := harry(t, chip, kernels); faults.Load() < 4 && !t.Failed(); {
		pipe := pipeOf(t, text)
		expect(t, "what the job read", run(t, reading(pipe, on(t, chip, "exec", "head", "-c", fmt.Sprint(size)))), text[:size])
		expect(t, "what it left", string(must(io.ReadAll(pipe))(t)), text[size:])
		pipe.Close()
	}
}

// With stdout redirected the job has no terminal of its own, and reads the user's.
func TestAJobTakesFromATerminalOnlyWhatItReads(t *testing.T) {
	t.Parallel()
	const program = `poll() { perl -e '$in = "\1"; select $in, undef, undef, undef'; }; poll; read x; echo $x; wc -l; poll; wc -l; poll`
	for _, args := range [][]string{{"sh", "-c", program}, runInImage(t, "sh", "-c", program).Args} {
		script := []string{"-c", `got=$("$@"); read next; echo got $got, left $next.`, "sh"}
		s, _ := beginOnTerminal(t, exec.CommandContext(within(t, 1), "sh", append(script, args...)...))
		s.enter("one\ra\rb\r\x04c\r\x04mine\r")
		s.await("got one 2 1, left mine.")
		s.ends(0)
	}
}
