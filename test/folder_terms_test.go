package test

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/need"
)

// withMounts has a command run in a mount namespace of its own, with the same rights, after a script has run in a folder.
func withMounts(t *testing.T, dir, script string, cmd *exec.Cmd) *exec.Cmd {
	return startedBy(t, in(dir, cmd), "unshare", "-m", "sh", "-ec", script+`; exec "$@"`, "sh")
}

func (m *machine) shellWithMounts(t *testing.T, dir, script string) *shell {
	return newShell(t, fails+"\n", func(args ...string) *exec.Cmd {
		return withMounts(t, dir, script, m.client(t, false, m.verb, append([]string{"--dir", dir}, args...)...))
	})
}

// inNamespace runs a script in a folder, with the mounts of the shell's client.
func (sh *shell) inNamespace(dir, script string) {
	need.Programs(sh.t, "nsenter")
	run(sh.t, exec.Command("nsenter", "-m", "-t", strconv.Itoa(sh.cmd.Process.Pid), "sh", "-ec", `cd "$0"; `+script, dir))
}

const (
	mountReadOnly = "mount --bind -o ro . ."
	mountPrivate  = "mount -t tmpfs none sub; : >sub/private"
	withSub       = "mkdir sub; : >sub/real"
)

func TestAJobHasItsOwnClientsMountsOrIsRefused(t *testing.T) {
	need.Root(t, "to mount with the chip's own rights")
	needMounts(t)
	const look = "echo sub/*; touch new 2>/dev/null || echo refused"
	onLastingMachines(t, subtests(map[string]func(*testing.T, *machine){
		"beside a plain job": func(t *testing.T, m *machine) {
			dir := folderWith(t, withSub)
			first := m.shell(t, "--dir", dir)
			first.do("ls sub")
			expect(t, "a read-only mount", run(t, withMounts(t, dir, mountReadOnly, m.command(t, look, "--dir", dir))), "sub/real\nrefused\n")
			begin(t, withMounts(t, dir, mountPrivate, m.command(t, look, "--dir", dir))).ends(125, dir, "other mounts")
			expect(t, "the folder", onHost(t, dir, "ls"), "sub\n")
			expect(t, "the same mounts", run(t, withMounts(t, dir, ":", m.command(t, look, "--dir", dir))), "sub/real\n")
			first.exits(0)
		},
		"beside a mount that came later": func(t *testing.T, m *machine) {
			dir := folderWith(t, withSub+"; mkfifo ../go")
			first := m.shellWithMounts(t, dir, "{ read x <../go; "+mountPrivate+"; echo >../done; } >/dev/null 2>&1 & :")
			first.do("ls sub")
			onHost(t, dir, "echo >../go")
			awaitFile(t, dir+"/../done", "\n")
			m.job(t, look, "--dir", dir).ends(125, dir, "other mounts")
			expect(t, "the first job's mount", first.do("echo sub/*"), "sub/private\n")
			first.exits(0)
		},
		"with a mount of its own that comes later": func(t *testing.T, m *machine) {
			dir := folderWith(t, withSub)
			first := m.shell(t, "--dir", dir)
			second, third := m.shellWithMounts(t, dir, ":"), m.shellWithMounts(t, dir, ":")
			second.inNamespace(dir, mountPrivate)
			third.inNamespace(folderWith(t, withSub), mountPrivate)
			second.do("ls sub")
			second.exits(125, dir, "other mounts")
			third.exits(0)
			first.exits(0)
		},
		"one after another": func(t *testing.T, m *machine) {
			dir := folderWith(t, withSub)
			for _, c := range [][2]string{{mountReadOnly, "sub/real\nrefused\n"}, {mountPrivate, "sub/private\n"}} {
				expect(t, "a plain job", machineOf(m.chip).job(t, look+"; : >sub/real", "--dir", dir).ends(0), "sub/real\n")
				expect(t, c[0], run(t, withMounts(t, dir, c[0], m.command(t, look, "--dir", dir))), c[1])
			}
		},
		"by two mounts at once": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir p v")
			job := m.command(t, "echo 1 >a; cat /v/a; touch /v/b 2>/dev/null || echo refused", "--dir", "p", "--mount", "v:/v")
			expect(t, "the output", run(t, withMounts(t, dir, "mount --bind -o ro p v", job)), "1\nrefused\n")
		},
	}))
}

func TestAJobKeepsItsMountsThroughALostServerOrIsTold(t *testing.T) {
	need.Root(t, "to mount with the chip's own rights")
	needMounts(t)
	onLastingMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, withSub)
		sh := m.shellWithMounts(t, dir, mountPrivate)
		if sh.do(":"); m.clientServes {
			sh.kill()
			m.job(t, ":", "--dir", dir).ends(125, dir, "other mounts")
			m.attach(sh)
			sh.exits(125, dir, "other mounts")
			return
		}
		m.killServer(sh)
		expect(t, "the job's mount", sh.do("echo sub/*"), "sub/private\n")
		sh.exits(0)
	})
}

func TestAJobsLimitsHoldThoughAnotherClientServesItsFolder(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), t.TempDir()
	onHost(t, dir, "umask 77; head -c 32 /dev/zero >key")
	first := m.shell(t, "--dir", dir)
	first.do("cat key >/dev/null")
	second := m.job(t, "ls; cat key || echo hidden; rm report || echo fixed", "--key", dir+"/key", "--dir", dir, "--report", dir+"/report")
	expect(t, "the second job's folder", second.ends(0, "may not change"), "report\nhidden\nfixed\n")
	waitUntil(t, "the limits have gone with their job", func() bool { return first.do("rm report 2>/dev/null && echo gone || :") != "" })
}

func TestANewDirectoryGetsNoChangesOfARemovedOneWithItsNumber(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount")
	needMounts(t)
	const mount = `truncate -s 32M image; mkfs.ext4 -q image; mount -o loop image disk; cd disk
		mkdir -p lower/low upper work; mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay ../all`
	m, root := remoteMachine(t), folderWith(t, "mkdir disk all")
	t.Cleanup(func() { _ = in(root, exec.Command("umount", "-l", "all", "disk")).Run() })
	if err := in(root, exec.Command("sh", "-ec", mount)).Run(); err != nil {
		t.Skip("no overlay can be made here: ", err)
	}
	dir := root + "/all"
	onHost(t, dir, "mkdir old")
	for _, name := range []string{"old", "low"} {
		m.detach(t, "until [ -e /tmp/go ]; do sleep 0.1; done; : >product; : >/tmp/"+name, dir+"/"+name)
	}
	time.Sleep(trustSpan)
	m.job(t, ": >/tmp/go").ends(0)
	waitUntil(t, "both wait", func() bool {
		return !slices.ContainsFunc(jobsOf(t, m.chip), func(job listedJob) bool { return job.State != "blocked" })
	})
	onHost(t, dir, "touch low")
	expect(t, "a folder that has only been copied up", m.job(t, "until [ -e /tmp/low ]; do sleep 0.1; done; ls", "--dir", dir+"/low").ends(0), "product\n")
	reused := strings.TrimSpace(onHost(t, dir, "n=$(stat -c %i old); rmdir old; mkdir $(seq 100); find . -inum $n"))
	if reused == "" {
		t.Skip("the number has not been used again")
	}
	expect(t, "the new directory", m.job(t, "sleep 1; ls; test ! -e /tmp/old", "--dir", dir+"/"+reused).ends(0)+onHost(t, dir, "ls "+reused), "")
}

// There a directory's handle has no generation. A client with other ids than the chip's starts its own server, which ends with its files.
func TestDirectoriesAreToldApartOnTheOverlayOfAUserNamespace(t *testing.T) {
	t.Parallel()
	needMounts(t)
	const mount = "mount -t overlay -o userxattr,lowerdir=lower,upperdir=upper,workdir=work overlay all"
	root := folderWith(t, "mkdir -p lower/low upper work all")
	t.Cleanup(func() { _ = os.Chmod(root+"/work/work", 0o700) })
	if err := in(root, exec.Command("unshare", "-Urm", "sh", "-ec", mount)).Run(); err != nil {
		t.Skip("no overlay can be made here: ", err)
	}
	debian(t)
	const script = mount + `; export ROOKERY_STATE=$PWD/chip
		job() { unshare -U "$0" exec "$@" </dev/null; }
		"$0" up --kernels 3 --durability crash --image ` + imageName + ` >&2
		trap '"$0" down' EXIT
		mkdir all/old; number=$(stat -c %i all/old)
		job mkfifo /tmp/old /tmp/low /tmp/old.begun /tmp/low.begun /tmp/low.done
		for name in old low; do
			job --detach --name $name --dir all/$name sh -c "echo >/tmp/$name.begun; read x </tmp/$name; : >product; echo >/tmp/$name.done" >&2
			job cat /tmp/$name.begun >&2
			rm -r chip/servers; while grep -qsaP "$PWD/chip\0--background" /proc/[0-9]*/cmdline; do sleep 0.1; done
			job sh -c "sleep 1; echo >/tmp/$name"
		done
		touch all/low
		echo copied up: $(job --dir all/low sh -c 'read x </tmp/low.done; ls')
		rmdir all/old; mkdir $(seq -f all/%g 1000); reused=$(find all -inum $number)
		echo from above: $(job --dir all ls -A $(basename ${reused:-1}))
		echo new: $(job --dir ${reused:-all/1} sh -c ': >own; sleep 1; ls'; ls ${reused:-all/1})
		mkdir copy; "$0" attach --dir copy old </dev/null
		echo collected: $(ls copy)`
	cmd := exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path)
	expect(t, "the folders", run(t, in(root, cmd)), "copied up: product\nfrom above:\nnew: own own\ncollected: product\n")
}
