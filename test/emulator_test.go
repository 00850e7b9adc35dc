package test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

const crossSysroot = "/usr/riscv64-linux-gnu"

// buildEmulated makes a folder with the links rookery and rookery-riscv64, and testdata/emulated.c as the programs static and dynamic.
var buildEmulated = sync.OnceValues(func() (string, error) {
	dir := filepath.Join(scratch, "emulated")
	_, err := rig.Output(exec.Command("sh", "-ec", `mkdir "$0"; ln -s ../rookery "$0"; ln -s rookery "$0/rookery-riscv64"
		 "$1" -O -c -o "$0/o" testdata/emulated.c
		"$1" -static -o "$0/static" "$0/o"; "$1" -o "$0/dynamic" "$0/o"`, dir, crossCompiler))
	return dir, err
})

// emulatorScript is a script that runs in a new folder. $Q is an emulator, and $P the folder of buildEmulated. chip may be nil.
func emulatorScript(t *testing.T, chip *rig.Chip, emulator, script string) *exec.Cmd {
	t.Helper()
	rookery(t)
	need.Programs(t, crossCompiler)
	programs := must(buildEmulated())(t)
	cmd := exec.CommandContext(within(t, 1), "bash", "-c", script)
	cmd.Dir = t.TempDir()
	cmd.Env = append(cmd.Environ(), "PATH="+programs+":"+os.Getenv("PATH"), "Q="+emulator, "P="+programs, "SYSROOT="+crossSysroot, "ROOKERY_STATE=")
	if chip != nil {
		cmd.Env = append(cmd.Env, "ROOKERY_STATE="+chip.State)
	}
	return cmd
}

// emulate returns all that such a script prints, with DIR for its folder.
func emulate(t *testing.T, chip *rig.Chip, emulator, script string) string {
	t.Helper()
	cmd := emulatorScript(t, chip, emulator, "exec 2>&1\n"+script)
	return strings.ReplaceAll(run(t, cmd), cmd.Dir, "DIR")
}

func asUnderQemu(t *testing.T, chip *rig.Chip, script string) {
	t.Helper()
	need.Programs(t, "qemu-riscv64")
	if got, want := emulate(t, chip, "rookery-riscv64", script), emulate(t, nil, "qemu-riscv64", script); got != want || want == "" {
		t.Errorf("%s\nprinted\n%s\nand under qemu-user\n%s", script, got, want)
	}
}

var emulatorScripts = map[string]string{
	"paths": `mkdir a; cp $P/static .; echo one >a/f; ln -s $PWD/a link; umask 027
		$Q static argv0 ids cwd cat link/f real /proc/self/exe write new two mode new mkdir $PWD/d rename new d/moved list d cd ../../../../.. cwd
		cat d/moved; cd link; $Q ../static cwd cat f cat nothing exit 3; echo $?`,
	"environment": `A=1 B=2 QEMU_SET_ENV=C=3,D=4 QEMU_UNSET_ENV=B $Q -E D=5=6 -U C -0 other $P/static argv0 env A env B env C env D
		env -u HOME $Q -r 5.99 -- $P/static env HOME release`,
	"sysroot": `mkdir -p root/$PWD; ln -s $SYSROOT/lib root; echo root >root/$PWD/both; echo host | tee both >only
		$Q -L root $P/dynamic cat $PWD/both cat both cat $PWD/only; QEMU_LD_PREFIX=$SYSROOT/ $Q $P/dynamic cwd
		$Q $SYSROOT/lib/ld-linux-riscv64-lp64d.so.1 --library-path $SYSROOT/lib $P/dynamic cwd`,
	"coverage": `echo 'int main() { return 0; }' >c.c; riscv64-linux-gnu-gcc --coverage -frandom-seed=1 c.c -o c
		for i in 1 2 3 4; do (cd /; $Q -L $SYSROOT $OLDPWD/c) & done; wait; riscv64-linux-gnu-gcov -t c.c | grep main`,
	"changes between tests": `mkdir a b; echo one >a/f; t() { $Q $P/static cat a/f cat a/g; }
		t; t; t; ln a/f b/f; echo two >b/f; t; echo three >a/g; t; mv a c; t; mv b a; t; rm -r a; echo four >c/g; ln -s c a; t; rm c/f; t`,
	"descriptors": `printf 'a\nb\n' >in; exec 3<in 4>out 5>&4 6>&1 7>/dev/null; read -u 3
		for i in 1 2; do $Q $P/static read 3 print 4 four print 5 five print 6 six print 7 seven print 3 no; echo $i >&4; done; cat out`,
	"signals": `exec 2>/dev/null; mkfifo up; $Q $P/static spin >up & read <up; kill -WINCH $!; kill -ALRM $!; wait $!; echo $?`,
	"inherited signals": `env --block-signal=USR1,PIPE,ALRM --ignore-signal=HUP,TSTP,TTOU \
		$Q $P/static $(printf 'signal %d ' 1 10 12 13 14 20 21 22) raise 10 exit 3; echo $?`,
	"all signals inherited": `for how in block ignore; do env --$how-signal $Q $P/static $(printf 'signal %d ' {1..31}); done`,
	"an ignored SIGPIPE":    `mkfifo p; exec 3<>p 4>p 3<&-; env --ignore-signal=PIPE $Q $P/static print 4 lost raise 13 exit 3; echo $?`,
	"signals that the command raises too": `mkfifo up
		for sig in PIPE XFSZ IO CHLD URG PROF TERM; do env --block-signal=$sig $Q $P/static sigwait >up & { read; kill -$sig $!; cat; } <up; wait; done`,
	"a signal before the program begins": `for sig in USR1 PIPE WINCH; do env --block-signal=$sig perl -e 'system "kill -s " . shift . " $$;"; exec @ARGV' $sig $Q $P/static sigwait; done`,
	"a caught signal that was ignored": `mkfifo up in; for sig in 1 2 3 15 20 21 22; do
		env --ignore-signal=$sig $Q $P/static catch $sig wait exit 3 <in >up & { read; kill -$sig $!; head -n 1; echo >&3; } 3>in <up; wait $!; echo $?; done`,
	"nohup":             `mkfifo up in; nohup $Q $P/static wait system 'sleep 0.3; echo late' print 1 done <in >up & { read; kill -HUP $!; sleep 0.2; echo >&3; cat; } 3>in <up; wait $!; echo $?`,
	"a blocked SIGTSTP": `mkfifo up; env --block-signal=TSTP $Q $P/static sigwait >up & { read; kill -TSTP $!; cat; } <up`,
	"signals of faults": `exec 2>/dev/null; ulimit -c 0; mkfifo up
		for sig in SEGV BUS TRAP FPE ILL SYS; do $Q $P/static wait <>up >said & until [ -s said ]; do sleep 0.01; done; kill -$sig $!; wait $!; echo $?; rm said; done`,
	"a limit on CPU time": `exec 2>/dev/null; ulimit -c 0; (ulimit -St 1; $Q $P/static spin); echo $?`,
	"a sysroot above a link": `mkdir -p disk/build {disk/,}root/etc; ln -s disk/build .; echo right >disk/root/etc/which; echo wrong >root/etc/which
		cd build; $Q -L ../root $P/static cat /etc/which`,
	"process groups and sessions": `all() { for calls in setpgid setsid excursion 'setpgid setsid'; do "$@" $Q $P/static leads $calls leads; done; }
		follow() { setsid -w sh -c '"$@"; :' sh "$@"; }
		all follow; all follow perl -e 'setpgrp; exec @ARGV'; all setsid -w; ROOKERY_CHAOS=1 all follow`,
	"signals after a change of group": `exec 2>/dev/null; mkfifo up
		for call in cwd setpgid setsid; do env --block-signal=HUP $Q $P/static $call sigwait >up & { grep -qm1 wait; kill -HUP $!; cat; } <up; wait; done`,
	"groups":  `[ $UID != 0 ] || as='setpriv --groups 77,78'; $as $Q $P/static ids groups`,
	"streams": `echo in | $Q $P/static read 0 print 2 error 2>err; $Q $P/static read 0 <err`,
}

func TestTheEmulatorDoesAsQemu(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	for name, script := range emulatorScripts {
		t.Run(name, func(t *testing.T) { asUnderQemu(t, chip, script) })
	}
	t.Run("with no chip", func(t *testing.T) { asUnderQemu(t, nil, "export ROOKERY_HOME=$PWD/store\n"+emulatorScripts["sysroot"]) })
	t.Run("with no chip, and a limit on files", func(t *testing.T) {
		asUnderQemu(t, nil, `export ROOKERY_HOME=$PWD/store; ulimit -Sf 64; head -c 4M /dev/urandom | $Q $P/static read 0 | wc -c`)
	})
	t.Run("with no chip, and one log", func(t *testing.T) { // the host's opens break the command's leases
		asUnderQemu(t, nil, `export ROOKERY_HOME=$PWD/store; echo >log; until [ -e done ]; do echo >>log; sleep 0.002; done &
			for i in 1 2 3; do $Q $P/static $(printf 'cat log %.0s' {1..200}) >/dev/null; echo $?; done; : >done; wait`)
	})
	t.Run("with no chip, and a test's own folders", func(t *testing.T) {
		asUnderQemu(t, nil, `unset ROOKERY_HOME XDG_CACHE_HOME; mkdir home; mkdir -m 700 own; mkdir -m 777 open; export HOME=$PWD/home
			for dir in own open missing; do TMPDIR=$PWD/$dir $Q $P/static env TMPDIR remove $dir; echo $?; done; find`)
	})
	t.Run("random changes", func(t *testing.T) { asUnderQemu(t, chip, randomChanges(1, 150)) })
	t.Run("32 at once", func(t *testing.T) {
		asUnderQemu(t, chip, `for i in {1..32}; do (echo $i >in$i; $Q $P/static cat in$i write out$i $i >log$i) & done; wait; cat log* out*`)
	})
}

func TestTheEmulatorOnSeveralHosts(t *testing.T) {
	t.Parallel()
	first, _ := threeHostsWithTheImage(t)
	asUnderQemu(t, first, emulatorScripts["sysroot"]+"\n"+emulatorScripts["changes between tests"])
}

// randomChanges is a script in which the host and the emulator take turns with a few names.
func randomChanges(seed uint64, steps int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	var script strings.Builder
	for i := range steps {
		step := pick("$Q $P/static cat X mode Y "+pick("write X N", "mkdir X", "rename X Y", "remove X", "list X", "list .")+" cat Y mode X",
			"{ "+pick("echo N >X", "mkdir -p X", "mv -T X Y", "rm -r X", "chmod go-r X")+"; } 2>/dev/null")
		path := func() string { return pick("a", "b", "a/a", "a/b", "b/a", "a/a/a") }
		fmt.Fprintln(&script, strings.NewReplacer("X", path(), "Y", path(), "N", fmt.Sprint(i)).Replace(step))
	}
	return script.String() + "grep -r . | sort"
}

func TestTheEmulatorsToolsAndEnds(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for script, want := range map[string]string{
		`$Q -L $SYSROOT $P/dynamic system 'uname -m >f; ls; $P/dynamic cat f'`:                                              "f\nriscv64\n0\n",
		`cp /bin/sh a; $Q $P/static system './a -c "uname -m"'`:                                                             "riscv64\n0\n",
		`cp /bin/uname .; $Q $P/static system 'mkdir d; cp uname d; d/uname -m'`:                                            "riscv64\n0\n",
		`sed s/PS1/PSX/ /bin/sh >sh; chmod +x sh; $Q $P/static system './sh -c "uname -m"' | sed "s/$(uname -m)/the host/"`: "the host\n0\n", // it is the host's, and runs there
		`$Q -s 32M $P/static stack; ulimit -s 4096; $Q $P/static stack`:                                                     "33554432\n4194304\n",
		`mkfifo up; env --block-signal=34 $Q $P/static sigwait >up & { read; kill -34 $!; cat; } <up`:                       "34\n",
		`cp /bin/true .; $Q ./true; echo $?`:                                                                                "build it for riscv64\n126\n",
		`$Q $P/dynamic; echo $?`:                                                                                            "with -L or QEMU_LD_PREFIX, or link it with -static\n127\n",
		`$Q -plugin x.so $P/static; echo $?`:                                                                                "see `rookery riscv64 -h`\n125\n",
		`$Q $P/static cat $ROOKERY_STATE/chip.json`:                                                                         "ENOENT\n",
		`$Q -strace -D log $P/static exit 7; grep -o 'exit_group(7)' log`:                                                   "exit_group(7)\n",
		`echo secret >f; $Q $P/static cat f; rookery exec cat $PWD/f; :`:                                                    "No such file or directory\n",
	} {
		if got := emulate(t, chip, "rookery-riscv64", script); !strings.HasSuffix(got, want) {
			t.Errorf("%s\nprinted %q, and not %q", script, got, want)
		}
	}
	for _, sig := range []syscall.Signal{syscall.SIGABRT, syscall.SIGSEGV, syscall.SIGKILL, syscall.SIGPIPE, syscall.SIGPROF, 40} {
		cmd := emulatorScript(t, chip, "rookery-riscv64", fmt.Sprintf("exec $Q $P/static raise %d", sig))
		if err := cmd.Run(); cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != sig {
			t.Errorf("its program raised %v, and the emulator ended with %v", sig, err)
		}
	}
	killOnceItPrints(t, emulatorScript(t, chip, "rookery-riscv64", "exec $Q $P/static spin"))
	awaitNoJobs(t, chip)
}

func TestAJobsCPUAndAChipsQuirks(t *testing.T) {
	t.Parallel()
	need.Programs(t, crossCompiler)
	dir := t.TempDir()
	program, file := dir+"/quirks", dir+"/chip.toml"
	must(0, os.WriteFile(file, []byte(`cores = [{type = "a", count = 3, isa = "rv64gcv", vlen = 512, agnostic = "ones", vl = "half"}]`), 0o644))(t)
	run(t, exec.Command(crossCompiler, "-O2", "-Wall", "-Werror", "-march=rv64gcv_zbb", "-static", "-o", program, "testdata/quirks.c"))
	usual, quirky := upWith(t, rookery(t), "--kernels", "3"), upWith(t, rookery(t), "--chip", file)
	var all sync.WaitGroup // so that jobs with different CPUs take turns on each core
	for _, c := range []struct {
		chip      *rig.Chip
		cpu, want string
	}{
		{usual, "", "v 1 1, vlen 128, vl 4, tail 7, masked 7, zbb 0"},
		{usual, "rv64", "v 0 0, zbb 0"},
		{usual, "rv64,v=true,vlen=256,elen=64,vext_spec=v1.0,rvv_ta_all_1s=true", "v 1 1, vlen 256, vl 8, tail -1, masked 7, zbb 0"},
		{usual, "max,vlen=1024,rvv_ma_all_1s=on,rvv_vl_half_avl=on,zbb=off", "v 1 1, vlen 1024, vl 17, tail 7, masked -1, 132"},
		{quirky, "", "v 1 1, vlen 512, vl 9, tail -1, masked -1, 132"},
		{quirky, "rva23u64", "v 1 1, vlen 128, vl 4, tail 7, masked 7, zbb 0"},
	} {
		cmd := emulatorScript(t, c.chip, "rookery-riscv64", fmt.Sprintf("ulimit -c 0; QEMU_CPU=%s $Q %s; echo $?", c.cpu, program))
		all.Go(func() {
			if got, err := cmd.Output(); err != nil || string(got) != c.want+"\n" {
				t.Errorf("with -cpu %q it printed %q, and not %q: %v", c.cpu, got, c.want, err)
			}
		})
	}
	all.Wait()
}

func TestTheEmulatorThroughFaults(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	for name, fault := range map[string]func(){
		"a killed server": func() { must(0, rig.Signal(status(t, chip).FolderServer, syscall.SIGKILL))(t) },
		"a killed kernel": func() { run(t, on(t, chip, "fault", "kill", "0")) },
	} {
		cmd := emulatorScript(t, chip, "rookery-riscv64", "echo old >f; $Q $P/static cat f cat g write h one wait write i two wait cat f cat g; cat h i")
		in, out := must(cmd.StdinPipe())(t), bufio.NewReader(must(cmd.StdoutPipe())(t))
		must(0, cmd.Start())(t)
		var got string
		for _, act := range []func(){fault, func() {
			for _, file := range []string{"f", "g"} {
				must(0, os.WriteFile(filepath.Join(cmd.Dir, file), []byte("new\n"), 0o666))(t)
			}
		}} {
			for line := ""; line != "waiting\n"; got += line {
				line = must(out.ReadString('\n'))(t)
			}
			act()
			must(io.WriteString(in, "\n"))(t)
		}
		got += string(must(io.ReadAll(out))(t))
		if err, want := cmd.Wait(), "old\nENOENT\nwaiting\nwaiting\nnew\nnew\none\ntwo\n"; err != nil || got != want {
			t.Errorf("after %s it printed %q, and not %q: %v", name, got, want, err)
		}
	}
}

func TestAKillDoesNotWaitForAStoppedEmulator(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	// Each program is stopped with its command before it is let go on to a call that only the command can make.
	got := emulate(t, chip, "rookery-riscv64", `echo text >in; mkfifo pipe; exec 4<>pipe 2>/dev/null
		for call in 'print 3 line' 'read 0' 'read 4' 'system /usr/bin/perl'; do
			$Q $P/static print 1 ready await go $call <in 3>out >>said & commands+=" $!"
		done
		until [ "$(grep -sc ready said)" = 4 ]; do sleep 0.05; done
		kill -STOP $commands; : >go; sleep 1
		timeout 40 rookery kill --all >/dev/null; echo $?; rookery ps | grep -c static
		kill -CONT $commands; wait`)
	expect(t, "the status of the kill, and the processes that are left", got, "0\n0\n")
}

func TestCtrlCEndsAnEmulatedProgramThatHasLeftItsGroup(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	for _, call := range []string{"setpgid", "setsid"} {
		s, _ := beginOnTerminal(t, emulatorScript(t, chip, "rookery-riscv64", "$Q $P/static "+call+" spin; echo status $?."))
		s.await("spinning")
		s.enter("\x03")
		s.await("status 130.")
		s.ends(0)
	}
}
