package test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"
)

// fails begins a script that has commands which must fail. The shell's -e takes no notice of its own "!".
const fails = `fails() { if "$@"; then exit 99; fi; }; `

func TestMounts(t *testing.T) {
	t.Parallel()
	chip, host := up(t, 4), t.TempDir()
	onHost(t, host, "mkdir -p job own/sub own/inner fixed/empty inner; echo own >own/a; echo fixed >fixed/a; echo old >inner/old")
	sh := func(script string, flags ...string) *session {
		cmd := on(t, chip, "exec", append(flags, "sh", "-ec", fails+script)...)
		cmd.Dir = host + "/own/sub"
		return begin(t, cmd)
	}
	all := []string{"--dir", host + "/job", "--mount", "../../inner:" + host + "/own/inner", "--mount", "..", "--mount", host + "/fixed:/lib/new/fixed:ro",
		"--mount", host + "/fixed:/job/data:ro"}
	s := sh(`cd /lib/new/fixed; taskset -c 1 pwd; cat a ../fixed/a /job/data/a; cd ../../../..; taskset -c 2 pwd
		fails touch /lib/new/fixed/b; fails touch /lib/new/b; fails rmdir /job/data; fails mv /job/data /job/moved; fails ln /job/data/a /job/link
		cd `+host+`/own; taskset -c 3 cp a inner/copy; taskset -c 2 mv inner/old sub; cd inner; exec 3<copy; readlink /proc/self/fd/3 /proc/self/root
		grep -c ' /lib/new/fixed .* ro' /proc/mounts; echo $$; read x`, all...)
	s.await("\n1\n")
	waitUntil(t, "the job has printed nine lines", func() bool { return strings.Count(s.stdout.String(), "\n") == 9 })
	lines := strings.Fields(s.stdout.String())
	expect(t, "the job", strings.Join(lines[:8], " "), "/usr/lib/new/fixed fixed fixed fixed / "+host+"/own/inner/copy / 1")
	sh("fails ls /lib/new; fails cat "+host+"/own/a; fails cat /proc/"+lines[8]+"/cwd/copy; fails cat /proc/"+lines[8]+"/fd/3").ends(0, "Permission denied")
	s.enter("\n")
	s.ends(0, "Read-only file system", "resource busy", "cross-device")
	expect(t, "the host's folders", onHost(t, host, "grep -r . | sort"), "fixed/a:fixed\ninner/copy:own\nown/a:own\nown/sub/old:old\n")

	expect(t, "where a job with no --dir starts", sh("pwd; cat ../a", "--mount", "..:/src:ro").ends(0), "/src/sub\nown\n")
	sh("echo user >b; test -O a; fails touch /etc/x", "--user", "nobody", "--writable-root", "--mount", "..:/src", "--cwd", "/src").ends(0, "Permission denied")
	sh(":", "--mount", "../a").ends(125, "not a folder")
	sh(":", "--mount", ".:/etc/passwd/x").ends(125, "/etc/passwd/x", "not a directory")
	sh(":", "--mount", ".:/a:ro", "--mount", ".:/a/b").ends(125, "/a/b", "read-only")
	sh(":", "--mount", ".:/a", "--mount", "..:/a").ends(125, "both")
	sh("echo >a.out").ends(0, `"a.out"`, "--dir")
}

// Reading the image must cost a job with a mount no more messages than any other.
func TestAMountLeavesTheImageLocal(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	messages := func(script string) float64 {
		before := status(t, chip).Counters["messages"]
		run(t, on(t, chip, "exec", "--via", "0", "--mount", dir, "taskset", "-c", "2", "sh", "-c", script))
		return status(t, chip).Counters["messages"] - before
	}
	const slack = 100 // there are over 3,000 files
	if few, many := messages("find /usr/games -size 0"), messages("find /usr/include /usr/share -size 0 -name none"); many > few+slack {
		t.Errorf("a few lookups took %v messages, and many %v", few, many)
	}
}

// packageSource is a package with a program that needs shared libraries, and a script that runs when it is installed.
const packageSource = `mkdir -p hello/debian; cd hello
printf '#include <math.h>\n#include <stdio.h>\nint main(int n, char **v) { printf("%%.3f\\n", cbrt(n + 1)); }\n' >hello.c
printf 'hello (1) unstable; urgency=low\n\n  * First.\n\n -- A <a@example.org>  Mon, 01 Jan 2024 00:00:00 +0000\n' >debian/changelog
printf 'Source: hello\nMaintainer: A <a@example.org>\nBuild-Depends: libc6-dev, make (>= 4)\nRules-Requires-Root: binary-targets\n\n' >debian/control
printf 'Package: hello\nArchitecture: any\nDepends: ${shlibs:Depends}\nDescription: a test\n' >>debian/control
printf '#!/bin/sh -e\nhello >/etc/greeted\nchown daemon:mail /usr/bin/hello\nchmod 6755 /usr/bin/hello\nupdate-alternatives --install /usr/bin/hi hi /usr/bin/hello 1\n' >debian/postinst
cat >debian/rules <<'END'
#!/usr/bin/make -f
clean build build-arch:
binary binary-arch:
	install -D debian/postinst debian/tmp/DEBIAN/postinst
	mkdir -p debian/tmp/usr/bin
	cc -o debian/tmp/usr/bin/hello hello.c -lm
	dpkg-shlibdeps debian/tmp/usr/bin/hello
	dpkg-gencontrol
	dpkg-deb --build debian/tmp ..
END
chmod +x debian/rules`

// saved names an image that a test is going to save.
func saved(t *testing.T) string {
	name := "rookery-test-" + rand.Text()
	t.Cleanup(func() { _ = exec.Command(rookery(t).Path, "image", "remove", name).Run() })
	return name
}

// The package is installed while one instance after another is killed, first that of the kernel which is home to the root.
func TestAPackageIsBuiltAndInstalled(t *testing.T) {
	t.Parallel()
	chip, dir, name := up(t, 4), t.TempDir(), saved(t)
	onHost(t, dir, packageSource)
	run(t, on(t, chip, "exec", "--dir", dir, "--cwd", "hello", "dpkg-buildpackage", "-b", "-us", "-uc"))
	if depends := onHost(t, dir, "dpkg-deb -f hello_1_riscv64.deb Depends"); !strings.HasPrefix(depends, "libc6 (>= ") {
		t.Errorf("the package depends on %q", depends)
	}
	id := detach(t, chip, "--via", "1", "--mount", dir+":/debs:ro", "--cwd", "/debs", "--save-image", name, "sh", "-ec",
		`apt-get install -y ./hello_1_riscv64.deb; echo kept >/root/file; echo lost >/tmp/file; mv /usr/games /usr/toys; rm -r /usr/share/doc/make
		until test -e /tmp/go; do sleep 0.05; done`)
	for _, instance := range []int{1, 0, 2, 3} {
		run(t, on(t, chip, "fault", "kill", strconv.Itoa(instance)))
		run(t, on(t, chip, "fault", "restart", strconv.Itoa(instance)))
		awaitWhole(t, chip)
	}
	run(t, on(t, chip, "exec", "sh", "-ec", "test ! -e /usr/bin/hello; test ! -e /root/file; touch /tmp/go"))
	if out := begin(t, on(t, chip, "attach", id)).ends(0); !strings.Contains(out, "Setting up hello") {
		t.Errorf("apt-get said:\n%s", out)
	}
	const look = `hi; cat /etc/greeted /root/file; stat -c '%a %U:%G' /usr/bin/hello; dpkg-query -W -f '${Status}\n' hello; dpkg --audit
		ls -d /usr/toys; fails ls /usr/games; fails ls /usr/share/doc/make; fails ls /debs; fails ls /tmp/file; readlink -f /usr/bin/fakeroot`
	expect(t, "the saved image", run(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--image", name, "sh", "-ec", fails+look)),
		"1.260\n1.260\nkept\n6755 daemon:mail\ninstall ok installed\n/usr/toys\n/usr/bin/fakeroot-sysv\n")
}

// The job is begun from one machine outside the chip, and collected from another, after the loss of a host.
func TestMountsAndImagesCrossHosts(t *testing.T) {
	t.Parallel()
	_, running, addresses, key := startHosts(t)
	laptop := rookery(t).With("ROOKERY_HOME", t.TempDir())
	outside := func(command string, args ...string) *exec.Cmd {
		return laptop.Command(within(t, 1), append([]string{command, "--connect", addresses[0], "--key", key}, args...)...)
	}
	dir := t.TempDir()
	onHost(t, dir, "mkdir in out; echo given >in/a")
	run(t, outside("exec", compile(t, crossCompiler, "../guest/tests/mounts.c"), "job_mounts_in_its_first_namespace"))
	begin(t, outside("exec", "--save-image", "failed", "sh", "-c", "echo >/a; exit 3")).ends(3, "failed was not saved")
	id := strings.TrimSpace(run(t, outside("exec", "--detach", "--via", "8", "--mount", dir+"/in:/in:ro", "--mount", dir+"/out:/out", "--save-image", "new",
		"sh", "-ec", "read x; taskset -c 4 cat /in/a >/made; taskset -c 1 cat /made >/out/b")))
	_ = running[2].cmd.Process.Kill()
	laptop = laptop.With("ROOKERY_HOME", t.TempDir())
	must(0, os.Rename(dir+"/out", dir+"/moved"))(t)
	begin(t, outside("attach", id)).ends(125, "--mount HOST:/out")
	s := begin(t, outside("attach", "--mount", dir+"/moved:/out", id))
	s.enter("\n")
	s.ends(0)
	run(t, outside("down"))
	expect(t, "the mounted folder", onHost(t, dir, "cat moved/b"), "given\n")
	expect(t, "the saved image", run(t, laptop.Command(within(t, 1), "run", "--kernels", "3", "--image", "new", "sh", "-c", "cat /made")), "given\n")
	if list := run(t, laptop.Command(within(t, 1), "image", "list")); strings.Contains(list, "failed") {
		t.Errorf("the images are:\n%s", list)
	}
}

func TestAChipWithNoImageHasTheLeastThatTestsNeed(t *testing.T) {
	t.Parallel()
	chip, dir := upWith(t, rookery(t), "--kernels", "3"), t.TempDir()
	onHost(t, dir, "seq 30000 >a; echo b >b")
	in := func(args ...string) *session {
		return begin(t, on(t, chip, "exec", append([]string{"--dir", dir}, args...)...))
	}
	in("true").ends(0)
	in("false").ends(1)
	began := time.Now()
	if in("sleep", "1.25").ends(0); time.Since(began) < 1250*time.Millisecond {
		t.Errorf("sleep 1.25 took %v", time.Since(began))
	}
	in("sleep", "1m").ends(1, "sleep failed")
	in("--timeout", "300ms", "sleep", "infinity").ends(124)
	expect(t, "echo", in("echo").ends(0)+in("echo", "a", "", "b c").ends(0), "\na  b c\n")
	expect(t, "uname", in("uname").ends(0)+in("uname", "-m").ends(0)+in("uname", "-sm").ends(1), "Linux\nriscv64\n")
	expect(t, "hostname", in("hostname").ends(0)+in("hostname", "other").ends(1), "rookery\n")
	expect(t, "id", in("id").ends(0)+in("--user", "nobody", "id").ends(0)+in("--user", "1000:100", "id").ends(0),
		"uid=0(root) gid=0(root)\nuid=65534(nobody) gid=65534(nogroup)\nuid=1000 gid=100(users)\n")
	expect(t, "id's options", in("id", "-u").ends(0)+in("--user", "9:10", "id", "-g").ends(0)+in("id", "-un").ends(1), "0\n10\n")
	if services := in("cat", "/etc/services").ends(0); !strings.Contains(services, "https 443/tcp") {
		t.Errorf("the services are %q", services)
	}
	expect(t, "pwd", in("--cwd", "/usr/bin", "pwd").ends(0), "/usr/bin\n")
	expect(t, "cat", in("cat", "a", "b", "missing").ends(1, "cat failed"), counted(30000)+"b\n")
	s := in("cat")
	s.enter("typed")
	s.stdin.Close()
	expect(t, "cat of stdin", s.ends(0), "typed")
	if hosts := in("cat", "/etc/hosts").ends(0); !strings.Contains(hosts, "127.0.0.1\tlocalhost") {
		t.Errorf("the hosts are %q", hosts)
	}
}

func TestAnotherJobCannotUnhookAMount(t *testing.T) {
	t.Parallel()
	chip, out := up(t, 3), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--mount", out+":/tmp/ci/out", "sh", "-c", "echo ready; read go; mkdir -p /tmp/ci/out; echo result >/tmp/ci/out/file"))
	s.await("ready")
	for _, tidy := range []string{"rm -r /tmp/ci", "mv /tmp/ci /tmp/old", "mv /tmp/ci/out /tmp/old", "mkdir /tmp/new; mv -T /tmp/new /tmp/ci/out"} {
		begin(t, on(t, chip, "exec", "sh", "-c", tidy)).ends(1, "busy")
	}
	s.enter("go\n")
	s.ends(0)
	expect(t, "the file", onHost(t, out, "cat file"), "result\n")
	if !eventually(func() bool { return on(t, chip, "exec", "rm", "-r", "/tmp/ci").Run() == nil }) {
		t.Error("the mount point cannot be removed after its job")
	}
}

func TestAnotherJobCannotUnhookAMountBehindALink(t *testing.T) {
	t.Parallel()
	chip, out := up(t, 3), t.TempDir()
	run(t, on(t, chip, "exec", "sh", "-ec", "cd /tmp; mkdir -p real/ci other; ln -s ../real/ci other/hop; ln -s /tmp/other/hop link"))
	s := begin(t, on(t, chip, "exec", "--mount", out+":/tmp/link/out", "sh", "-c", "echo ready; read go; echo result >/tmp/link/out/file"))
	s.await("ready")
	for _, tidy := range []string{"rm /tmp/link", "rm /tmp/other/hop", "mv /tmp/other /tmp/old", "mv /tmp/real /tmp/old", "mv /tmp/real/ci /tmp/old"} {
		begin(t, on(t, chip, "exec", "sh", "-c", tidy)).ends(1, "busy")
	}
	s.enter("go\n")
	s.ends(0)
	expect(t, "the file", onHost(t, out, "cat file"), "result\n")
}
