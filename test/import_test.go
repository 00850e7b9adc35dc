package test

import (
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
)

func xattrsOf(t *testing.T, path string) map[string]string {
	return must(hostfile.Xattrs(path, func(string) bool { return true }))(t)
}

// importing runs a script in a new folder that has a store of its own, with the command as $R.
func importing(t *testing.T, dir, script string) *exec.Cmd {
	cmd := exec.CommandContext(within(t, 4), "sh", "-ec", script)
	cmd.Dir, cmd.Env = dir, append(cmd.Environ(), "R="+rookery(t).Path, store.HomeVariable+"="+dir+"/store")
	return cmd
}

func TestEveryImageHasTheNamesOfTheChip(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run(t, importing(t, dir, `mkdir -p root/etc bare/usr; echo 1.2.3.4 theirs >root/etc/hosts; ln root/etc/hosts root/kept; ln -s /run/resolv.conf root/etc/resolv.conf
		tar -cf root.tar -C root .; $R image import folder root; $R image import archive root.tar`))
	guest := compile(t, "riscv64-linux-gnu-gcc", "testdata/concatenate.c")
	for _, image := range []string{"folder", "archive", "./root", "./bare"} {
		got := run(t, importing(t, dir, "$R run --kernels 1 --image "+image+" "+guest+" /etc/hosts /etc/resolv.conf /etc/hostname"))
		if !strings.HasPrefix(got, "127.0.0.1\tlocalhost rookery\n") || !strings.HasSuffix(got, "ip6-loopback\nrookery\n") {
			t.Errorf("%s has %q", image, got)
		}
	}
	expect(t, "another name of the image's file", run(t, importing(t, dir, "$R run --kernels 1 --image folder "+guest+" /kept")), "1.2.3.4 theirs\n")
}

func TestAnImportThatCannotReadAttributesFails(t *testing.T) {
	t.Parallel()
	need.Programs(t, "strace")
	for call, name := range map[string]string{"flistxattr": "full", "fgetxattr": "full", "llistxattr": "empty", "lgetxattr": "dir"} {
		dir := t.TempDir()
		onHost(t, dir, "mkdir -p root/usr/dir; echo text >root/usr/full; : >root/usr/empty")
		if err := unix.Setxattr(dir+"/root/usr/"+name, "user.key", []byte("value"), 0); err != nil {
			t.Skipf("the temporary folder keeps no attributes: %v", err)
		}
		begin(t, importing(t, dir, "strace -fo /dev/null -e inject="+call+":error=EIO $R image import mine root")).ends(125, "attribute", "input/output error")
		expect(t, "the images", onHost(t, dir, "ls store/images"), "")
	}
}
