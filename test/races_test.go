package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const seededSource = "../internal/kernel/testdata/seeded.c"

// A turn's length is drawn from the log's randomness. Each of these has some hundreds of turns, of which one in ten or more ends
// within its race, so the chance that a run passes is far below one in a billion.
func TestRacesShowUnderTheEmulator(t *testing.T) {
	t.Parallel()
	script := `for mode in increment yield lock processes sound; do $Q ` + compile(t, crossCompiler, seededSource) + ` $mode 200000; echo $mode $?; done`
	if got, want := emulate(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64", script), "increment 3\nyield 3\nlock 3\nprocesses 3\nsound 0\n"; got != want {
		t.Errorf("it printed %q, and not %q", got, want)
	}
}

func TestThreadsOfOneCPUNeedNoFence(t *testing.T) {
	t.Parallel()
	script := `export GLIBC_TUNABLES=glibc.pthread.rseq=0
		for seed in 1 2 3; do for how in "" pinned; do $Q -chaos $seed -memory-model rvwmo ` + compile(t, crossCompiler, "testdata/percpu.c") + ` $how; done; done`
	if got := emulate(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64", script); got != strings.Repeat("8000 of 8000\n", 6) {
		t.Errorf("it printed %q", got)
	}
}

func TestASeededJobGoesOnWhileAnInitWaitsForIt(t *testing.T) {
	t.Parallel()
	s := begin(t, rookery(t).Command(within(t, 1), "run", "--chaos", "1", compile(t, crossCompiler, "testdata/lastreaping.c")))
	expect(t, "the output", s.ends(0), "reaped 2\n")
	expect(t, "the notes", s.stderr.String(), "")
}

func TestATracerWaitsByIDForATraceeThatHasEnded(t *testing.T) {
	t.Parallel()
	program, chip := compile(t, crossCompiler, "testdata/latetracer.c"), upWith(t, rookery(t), "--kernels", "3")
	for _, how := range [][]string{{program}, {program, "unshared"}, {"--chaos", "1", program}} {
		expect(t, strings.Join(how, " "), run(t, on(t, chip, "exec", how...)), "told\n")
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	t.Parallel()
	program, chip := compile(t, crossCompiler, seededSource), upWith(t, rookery(t), "--kernels", "3")
	medley := func(flags ...string) *exec.Cmd {
		return on(t, chip, "exec", append(flags, program, "medley", "300")...)
	}
	want := run(t, medley("--chaos", "7"))
	same := func(t *testing.T, got string) {
		if t.Helper(); got != want {
			t.Errorf("the seed gave\n%s\nand before that\n%s", got, want)
		}
	}
	t.Run("and another seed another", func(t *testing.T) {
		if run(t, medley("--chaos", "8")) == want {
			t.Error("seeds 7 and 8 gave the same")
		}
	})
	t.Run("by the variable, on each kernel", func(t *testing.T) {
		for _, via := range []string{"0", "1", "2"} {
			cmd := medley("--via", via)
			cmd.Env = append(cmd.Environ(), "ROOKERY_CHAOS=0x7")
			same(t, run(t, cmd))
		}
	})
	t.Run("with more variables", func(t *testing.T) {
		same(t, run(t, medley("--chaos", "7", "--env", "MORE="+strings.Repeat("x", 500), "--env", "AND=more")))
	})
	t.Run("on another chip, with its calls shown", func(t *testing.T) {
		same(t, run(t, rookery(t).Command(within(t, 1), "run", "--kernels", "5", "--chaos", "7", "--strace-file", os.DevNull, program, "medley", "300")))
	})
	t.Run("under gdb", func(t *testing.T) {
		cmd, output := medley("--chaos", "7", "--gdb", "0"), new(strings.Builder)
		cmd.Stdout = output
		debugCommand(t, cmd, 0, `(?s)Breakpoint 1.*Old value.*exited normally`,
			"break mark", "ignore 1 300", "continue", "stepi 40", "info threads", "thread apply all backtrace 1", "delete",
			"watch *(long *)&trail", "continue", "continue", "delete", "tbreak getrandom", "continue", "stepi 100", "continue")
		same(t, output.String())
	})
	t.Run("through a kill", func(t *testing.T) {
		long := func() *exec.Cmd { return on(t, chip, "exec", "--chaos", "7", program, "medley", "3000") }
		undisturbed, job := run(t, long()), begin(t, long())
		job.await("\n")
		run(t, on(t, chip, "fault", "kill", "0")) // which runs the one big core
		if job.ends(0); job.stdout.String() != undisturbed || strings.Contains(job.stderr.String(), "may not repeat") {
			t.Errorf("the seed gave another run, and said %q", job.stderr.String())
		}
	})
}

func TestAFailedRunSaysHowToRepeatIt(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, seededSource)
	script := `$Q -memory-model rvwmo ` + program + ` failing 30 >first 2>said; echo $?; cat said
		env $(grep -o 'ROOKERY_[A-Z_]*=[a-z0-9]*' said) $Q ` + program + ` failing 30 2>/dev/null | cmp - first
		$Q $(grep -o -- '--[a-z-]* [a-z0-9]*' said) ` + program + ` failing 30 2>/dev/null | cmp - first
		ROOKERY_CHAOS= ROOKERY_MEMORY_MODEL= $Q $P/static exit 4; echo $?
		echo typed | $Q -chaos 1 $P/static read 0 >/dev/null`
	want := regexp.MustCompile(`^1\nrookery: to repeat this run, give the same command with --chaos \d+ --memory-model rvwmo, or with ROOKERY_CHAOS=\d+ ROOKERY_MEMORY_MODEL=rvwmo\n` +
		`4\nrookery: the seed may not repeat this run, since it has read a pipe.*\n$`)
	if got := emulate(t, chip, "rookery-riscv64", script); !want.MatchString(got) {
		t.Errorf("it printed %q", got)
	}
}

func TestBadSeedsAndModelsAreRefused(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]string{
		"rookery run --chaos -1":                       `a seed is "random", or a whole number`,
		"rookery run --chaos ''":                       `a seed is "random", or a whole number`,
		"$Q -chaos 18446744073709551616":               `a seed is "random", or a whole number`,
		"ROOKERY_CHAOS=yes $Q":                         `ROOKERY_CHAOS=yes: a seed is`,
		"ROOKERY_CHAOS=1.5 rookery run":                `ROOKERY_CHAOS=1.5: a seed is`,
		"rookery run --memory-model tso":               `is "sc", for sequential consistency, or "rvwmo"`,
		"ROOKERY_MEMORY_MODEL=weak $Q":                 `ROOKERY_MEMORY_MODEL=weak: the memory model is`,
		"rookery run --kernels 3 --chaos 1 --report r": "has no report, trace or profile",
	} {
		if got := emulate(t, nil, "rookery-riscv64", command+" $P/static exit 0; echo $?"); !strings.Contains(got, want) || !strings.HasSuffix(got, "\n125\n") {
			t.Errorf("%s printed %q, and not %q", command, got, want)
		}
	}
}

func TestASeededJobDatesTheHostsFilesByTheHostsClock(t *testing.T) {
	t.Parallel()
	script := `$Q -chaos 1 $P/static system 'echo >a; cp -p a copy; now=$(date +%s.%N); touch -d @$now set; touch -d @${now%.*} whole
		[ $(stat -c %.9Y set) = $now ] && stat -c %Y copy whole | cut -c1-7'
		find . -type f -newermt '1 hour'`
	expect(t, "what it printed", emulate(t, up(t, 3), "rookery-riscv64", script), "2000000\n2000000\n0\n")
}

// Each waits for the other, so they do run side by side.
func TestLikeCommandsWithOneSeedHaveNamesOfTheirOwn(t *testing.T) {
	t.Parallel()
	script := `mkdir met; meet='echo $$ $(mktemp -u); : >met/$$; until [ $(ls met | wc -l) -ge 2 ]; do sleep 0.1; done'
		for i in 1 2; do $Q -chaos $$ $P/static system "$meet" >out$i 2>said$i & done; wait
		grep -h / out1 out2 | tr ' ' '\n' | sort -u | wc -l; cat said1 said2 | grep -c 'a like command with that seed was running'
		$Q -chaos $$ $P/static system "$meet" 2>&1 >again | grep -c 'a like command'; grep -h / out1 out2 | grep -cxf again
		for i in 1 2; do $Q -chaos $$ $P/static system "mktemp -u; : $i"; done | sort -u | grep -c /`
	expect(t, "what it printed", emulate(t, up(t, 3), "rookery-riscv64", script), "4\n1\n0\n1\n2\n")
}

func TestDetachedJobsWithOneSeedShareNoPID(t *testing.T) {
	t.Parallel()
	chip, pids := up(t, 3), map[string]bool{}
	names := []string{"first", "second", "third"}
	for _, name := range names {
		run(t, on(t, chip, "exec", "--detach", "--name", name, "--chaos", "5", "sh", "-c", "echo $$; until [ -e /tmp/go ]; do sleep 0.1; done"))
	}
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	for _, name := range names {
		pids[begin(t, on(t, chip, "attach", name)).ends(0)] = true
	}
	if len(pids) != len(names) {
		t.Errorf("their pids are %v", pids)
	}
}

func TestASeedFixesTheTimesOfTheHostsDirectoriesAndItsRoom(t *testing.T) {
	t.Parallel()
	script := `for i in 1 2 3 4; do
			head -c $((i << 20)) /dev/urandom >ballast; mkdir in$i; (cd in$i; $Q -chaos $$ $P/static system 'mkdir d; show() { stat -c "%n %i %.9X %.9Y %.9Z" $*; }
				for n in 1 2 3 4 5 6; do echo >d/f; show d d/f; mv d/f d/g; chmod 600 d/g; ln -s g d/l; show d d/g d/l; ls d; cat d/g; rm d/g d/l; show d; done
				stat -f -c "%b %f %a %d" . /tmp' >../out$i 2>&1); cmp out1 out$i
		done; grep -c rookery: out1; wc -l <out1`
	expect(t, "what it printed", emulate(t, up(t, 3), "rookery-riscv64", script), "0\n57\n")
}

func TestASeededJobSaysThatOthersHaveChangedItsFiles(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for use, want := range map[string]string{
		"cat d/old":               "",
		"test -d d":               "",
		"test -d d' exit '1":      "looked at a directory that another program changed",
		"ls d":                    "listed a directory that another program changed",
		"cat d/new":               "used a file that another program changed",
		"test -r d/new":           "used a file that another program changed",
		"mkdir d/new 2>/dev/null": "used a file that another program changed",
		"cat own":                 "used a file that another program changed",
	} {
		// The job learns of the changes by a file that it only removes.
		script := `mkdir d; : >d/old; (until [ -s own ]; do sleep 0.05; done; sleep 0.1; echo >>own; : >d/new; : >done) &
			$Q -chaos $$ $P/static system 'echo >own; until unlink done 2>/dev/null; do sleep 0.05; done; ` + use + `' 2>&1 >/dev/null | sed -n 's/.*since it has //p'; wait`
		if want != "" {
			want += " while it ran\n"
		}
		expect(t, use, emulate(t, chip, "rookery-riscv64", script), want)
	}
}

func TestASeedHidesThePaceOfTheStreams(t *testing.T) {
	t.Parallel()
	script := `P=` + compile(t, crossCompiler, "testdata/polling.c") + `
		$Q -chaos 5 $P </dev/null | { sleep 1; wc -c; }
		: | $Q -chaos 5 $P 2>&1 >/dev/null | grep -c 'may not repeat'`
	expect(t, "the runs", emulate(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64", script), "0 unready, 0 short, dated 0\n33554432\n1\n")
}
