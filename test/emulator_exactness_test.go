package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

// Each call is tried on a file that the host has, that the sysroot has, that both have, and that neither has.
func TestEachCallLooksInTheSysrootAsUnderQemu(t *testing.T) {
	t.Parallel()
	need.Programs(t, crossCompiler)
	program := t.TempDir() + "/pathcalls"
	onHost(t, ".", crossCompiler+" -O -static testdata/pathcalls.c -o "+program)
	asUnderQemu(t, upWith(t, rookery(t), "--kernels", "3"), `umask 022; names=$($Q `+program+`)
		top=$(mktemp -d /tmp/XXXXXX); trap 'rm -r $top' EXIT; cd $top # a socket's path is short
		fill() {
			for name in $names; do case $name in
				*/) mkdir $1/$name ;;
				dangling@) ln -s missing-$2 $1/dangling ;;
				*@) ln -s $2 $1/${name%@} ;;
				*) echo $2 >$1/$name ;;
			esac; done
			: >$1/$2
		}
		mkdir -p {.,root$top}/{host,sysroot,both,neither}
		for dir in host both; do fill $dir hosts; fill root$top/${dir/host/sysroot} the-sysroots; done
		for dir in host sysroot both neither; do echo "== $dir"; $Q -L root `+program+` $top/$dir; done
		for tree in . root$top; do
			(cd $tree; echo "== a tree"; find host sysroot both neither ! -type d -printf '%p %y %m %s %n\n' -o -print; find host sysroot both neither ! -newermt 1980-01-01) | sort
		done`)
}

func TestNoProgramOfTheHostsIsSwappedForTheImages(t *testing.T) {
	t.Parallel()
	need.Programs(t, crossCompiler, "/usr/bin/"+crossCompiler)
	image := t.TempDir()
	onHost(t, ".", "mkdir -p "+image+"/usr/bin; "+crossCompiler+" -O -static testdata/emulated.c -o "+image+"/usr/bin/only-in-the-image; cd "+image+"/usr/bin\n"+
		"for name in "+crossCompiler+" seq; do cp only-in-the-image $name; done")
	chip := upWith(t, rookery(t), "--kernels", "3", "--image", image)
	const starter = `echo 'int execv(); int main(int n, char **v) { execv(v[1], v + 1); return 9; }' | ` + crossCompiler + ` -w -static -x c - -o start; `
	for script, want := range map[string][]string{
		`$Q /usr/bin/` + crossCompiler + ` exit 0`:                                                   {"is the host's program", "\n126\n"},
		`$Q ` + crossCompiler + ` exit 0`:                                                            {"is the host's program", "\n126\n"},
		starter + `$Q start /usr/bin/` + crossCompiler + ` -dumpmachine`:                             {"riscv64-linux-gnu\n0\n"}, // the image's would end with 99
		starter + `ln -s /usr/bin/` + crossCompiler + ` cc; $Q start cc -dumpmachine`:                {"riscv64-linux-gnu\n0\n"},
		starter + `cp /usr/bin/` + crossCompiler + ` .; $Q start ` + crossCompiler + ` -dumpmachine`: {"riscv64-linux-gnu\n0\n"},
		`$Q /usr/bin/cat`: {"/usr/bin/cat is the host's program", "\n126\n"}, // which this image lacks
		starter + `$Q start /usr/bin/only-in-the-image exit 3`: {"3\n"},
		starter + `$Q start /usr/bin/seq exit 4`:               {"4\n"},
	} {
		got := emulate(t, chip, "rookery-riscv64", script+"; echo $?")
		if !strings.Contains(got, want[0]) || !strings.HasSuffix(got, want[len(want)-1]) {
			t.Errorf("%s\nprinted %q, and not %q", script, got, want)
		}
	}
}

func TestTheImagesArchiversAndSmallToolsStandIn(t *testing.T) {
	t.Parallel()
	need.Programs(t, "tar", "gzip", "getconf", "flock")
	const script = `echo whole >f; $Q $P/static system 'tar czf a f && gzip -dc <a | tar xO && flock f getconf PAGESIZE'`
	if got, want := emulate(t, up(t, 3), "rookery-riscv64", script), "whole\n4096\n0\n"; got != want {
		t.Errorf("%s\nprinted %q, and not %q", script, got, want)
	}
}

// The rules are registered in a user namespace of the test's own, so no other program sees them.
func needBinfmt(t *testing.T) {
	need.Programs(t, "unshare")
	if said, err := exec.Command("unshare", "-Urm", "mount", "-t", "binfmt_misc", "none", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("needs Linux 6.7, in which a user namespace has its own binfmt_misc: %s", said)
	}
}

// The chroot has a shell and a cat of its own for riscv64, in whose place a chip with no image must not run its own cat.
func TestTheEmulatorInAChroot(t *testing.T) {
	t.Parallel()
	needBinfmt(t)
	got := emulate(t, nil, "rookery-riscv64", `mkdir -p rules root/{bin,tmp,proc,dev}; for name in dash cat; do cp $P/static root/bin/$name; done; ln -s dash root/bin/sh
		echo 'int execv(); int main(int n, char **v) { return execv(v[1], v + 1); }' | `+crossCompiler+` -w -static -x c - -o root/start
		ldd $P/rookery 2>/dev/null | grep -o '/[^ ]*' | xargs -r cp --parents -t root
		unshare -Urm bash -c 'mount -t binfmt_misc none rules; rookery binfmt >rules/register
			try() { env -i $(PATH=$PATH:/usr/sbin type -P chroot) root /start /bin/cat argv0 write made x exit 7; echo $?; }
			try; mount --rbind /proc root/proc; mount --rbind /dev root/dev; try'; cat root/made`)
	expect(t, "what it printed", got, "rookery: there is no /proc/self/exe: mount /proc and /dev in the chroot\n125\n/bin/cat\n7\nx\n")
}

func TestTheEmulatorAsAnInterpreterOfBinfmt(t *testing.T) {
	t.Parallel()
	needBinfmt(t)
	for flags, argv0 := range map[string]string{"": "DIR/static", "OF": "DIR/static", "P": "other", "OPF": "other"} {
		got := emulate(t, nil, "rookery-riscv64", `export ROOKERY_HOME=$PWD/store; cp $P/static .; mkdir rules
			rule=$(rookery binfmt)
			unshare -Urm bash -ec 'mount -t binfmt_misc none rules; printf %s "$0" >rules/register; exec -a other ./static argv0 read 3 exit 7' \
				"${rule%:*:*}:$P/$Q:`+flags+`" 3<&-; echo $?`)
		expect(t, "with the flags "+flags+", what it printed", got, argv0+"\nEBADF\n7\n")
	}
}

func TestAStandInSeesTheHostsFiles(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for name, script := range map[string]string{
		"at the image's paths":       `sh 'cksum /bin/sh /usr/bin/ls /usr/lib/os-release; cksum </usr/bin/cat; stat -c %s /usr/bin/env'`,
		"that the host lacks":        `sh 'for f in /usr/lib/riscv64-linux-gnu/libc.so.6 /usr/lib/ld-linux-riscv64-lp64d.so.1; do test -e $f; echo $?; done'`,
		"and none of its libraries":  `mkdir lib; cp $SYSROOT/lib/libm.so.6 lib/libc.so.6; for dir in lib $PWD/lib; do LD_LIBRARY_PATH=$dir sh 'echo $LD_LIBRARY_PATH | cat'; done`,
		"and awk is the host's kind": `sh 'awk -W version 2>&1 | head -c 4'`,
	} {
		t.Run(name, func(t *testing.T) { asUnderQemu(t, chip, `sh() { $Q $P/static system "$1"; }; `+script) })
	}
	t.Run("with no image", func(t *testing.T) {
		asUnderQemu(t, nil, `export ROOKERY_HOME=$PWD/store; $Q $P/static exec echo -n abc; $Q $P/static exec id -un`)
	})
}

func TestEmulatedCommandsHavePIDsOfTheirOwn(t *testing.T) {
	t.Parallel()
	printed := emulate(t, nil, "rookery-riscv64", `export ROOKERY_HOME=$PWD/store; for i in 1 2 3; do $Q $P/static pid; done; cat /proc/sys/kernel/pid_max`)
	var a, b, c, hosts int
	if _, err := fmt.Sscan(printed, &a, &b, &c, &hosts); err != nil || a == b || b == c || a == c || min(a, b, c) < hosts {
		t.Errorf("three commands' pids, and the host's bound, are %q", printed)
	}
}

func TestAnEmulatedProgramHasTheHostsName(t *testing.T) {
	t.Parallel()
	asUnderQemu(t, upWith(t, rookery(t), "--kernels", "3"), `$Q $P/static system 'uname -n'`)
}

func TestTheEmulatorInAContainer(t *testing.T) {
	t.Parallel()
	asUnderQemu(t, upWith(t, rookery(t), "--kernels", "3"), `H=`+native(t)+`; echo abcdef >f
		$H contain exec $Q $P/static byte 3 byte 4 byte 5 byte 0 byte 3 <f 3<f 4<f 5<&3`)
}

func TestAnInheritedFileNeedsNoRightToOpenIt(t *testing.T) {
	t.Parallel()
	asUnderQemu(t, upWith(t, rookery(t), "--kernels", "3"), `f=$(mktemp -p /dev/shm); $Q $P/static print 3 word read 4 3>$f 4</proc/version; cat $f; rm $f`)
}
