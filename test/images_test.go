package test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"rookery/internal/harness/rig"
)

func TestLinksAtVarAndRootAreFollowed(t *testing.T) {
	t.Parallel()
	own, dir := rookery(t).With("ROOKERY_HOME", t.TempDir()), smallImage(t)
	job := func(image string, args ...string) string {
		return run(t, own.Command(within(t, 1), append([]string{"run", "--kernels", "3", "--image", image}, args...)...))
	}
	onHost(t, dir, "mkdir -p data/var data/home; echo db >data/var/db; echo key >data/home/key; ln -s data/var var; ln -s /data/home root")
	expect(t, "a plain job", job(dir, "sh", "-ec", "echo t >/var/tmp/t; echo h >/root/h; cat /var/db /root/key /var/tmp/t /root/h"), "db\nkey\nt\nh\n")
	job(dir, "--save-image", "saved", "sh", "-ec", "echo more >>/var/db; echo more >>/root/key")
	expect(t, "the saved image", job("saved", "sh", "-ec", "test -L /var -a -L /root; cat /data/var/db /data/home/key"), "db\nmore\nkey\nmore\n")
	onHost(t, dir, "rm var; ln -s tmp var")
	expect(t, "a link into a mount", job(dir, "sh", "-ec", "echo t >/var/t; cat /tmp/t"), "t\n")
}

func TestAnImagesNameIsTheUsers(t *testing.T) {
	t.Parallel()
	first, dir := rookery(t).With("ROOKERY_HOME", t.TempDir()), smallImage(t)
	second := first.With("ROOKERY_HOME", t.TempDir())
	by := func(b rig.Binary, args ...string) *session { return begin(t, b.Command(within(t, 1), args...)) }
	by(first, "image", "import", "mine", dir).ends(0)
	chip := upWith(t, first, "--image", "mine", "--kernels", "3")
	by(second, "exec", "--state", chip.State, "--save-image", "mine", "sh", "-c", "echo one >/saved").ends(0)
	expect(t, "the client's image", by(second, "run", "--kernels", "3", "--image", "mine", "cat", "/saved").ends(0), "one\n")
	by(first, "up", "--state", chip.State, "--image", "mine").ends(0)
	by(second, "up", "--state", chip.State, "--image", "mine").ends(125, "another now")

	root := t.TempDir()
	must(0, os.WriteFile(root+"/chip.toml", fmt.Append(nil, "[[cores]]\ntype = 'a'\ncount = 3\n", hostEntry(0, freeAddress(t))), 0o600))(t)
	for _, words := range []string{"ready", "--image mine is passed over"} {
		host := by(first, "host", "--state", root+"/state", "--chip", root+"/chip.toml", "--name", "h0", "--image", "mine", "--durability", "crash")
		host.awaitSaid("ready")
		by(first, "exec", "--state", root+"/state", "--save-image", "mine", "sh", "-c", "echo two >/saved").ends(0)
		by(first, "down", "--state", root+"/state").ends(0)
		host.ends(0, words)
	}
}

func TestAJobWhoseInputWasCutSavesNoImage(t *testing.T) {
	t.Parallel()
	own := rookery(t).With("ROOKERY_HOME", t.TempDir())
	job := func(args ...string) *exec.Cmd {
		return own.Command(within(t, 1), append([]string{"run", "--kernels", "3", "--image"}, args...)...)
	}
	run(t, job(smallImage(t), "--save-image", "mine", "sh", "-c", "echo good >/conf"))
	cut, unreadable := job("mine", "--save-image", "mine", "sh", "-c", "cat >/conf"), must(os.Open(t.TempDir()))(t)
	defer unreadable.Close()
	cut.Stdin = unreadable
	begin(t, cut).ends(125, "do not trust", "mine was not saved")
	expect(t, "the image", run(t, job("mine", "cat", "/conf")), "good\n")
}

func TestAccountsAreFoundThroughLinks(t *testing.T) {
	t.Parallel()
	dir := smallImage(t)
	onHost(t, dir, `chmod 755 .; mkdir -p usr/etc; echo b:x:1000:50::/home/b:/bin/sh >usr/users; echo staff:x:60: >usr/groups
		ln -s usr/etc etc; ln -s /usr/users etc/passwd; ln -s ../../../usr/groups etc/group`)
	job := rookery(t).With("ROOKERY_HOME", t.TempDir()).Command(within(t, 1), "run", "--kernels", "3", "--image", dir, "--user", "b:staff", "sh", "-c", "echo $HOME")
	expect(t, "the home", run(t, job), "/home/b\n")
}

func TestASavedImageHasTheWayToAMount(t *testing.T) {
	t.Parallel()
	own := rookery(t).With("ROOKERY_HOME", t.TempDir())
	job := func(args ...string) string {
		return run(t, own.Command(within(t, 1), append([]string{"run", "--kernels", "3", "--image"}, args...)...))
	}
	outer := t.TempDir()
	onHost(t, outer, "mkdir -p a/b")
	job(smallImage(t), "--mount", outer+":/opt/app/src", "--mount", t.TempDir()+":/opt/app/src/a/b", "--save-image", "mine", "sh", "-c", "test -d /opt/app")
	expect(t, "the saved image", job("mine", "sh", "-c", "echo /opt/* /opt/*/*"), "/opt/app /opt/*/*\n")
}

func TestAJobSeesAllThatItsImageHasInRoot(t *testing.T) {
	t.Parallel()
	own := rookery(t).With("ROOKERY_HOME", t.TempDir())
	const look = `cd /root; for name in mark .bashrc .profile build; do ! test -e $name || echo $name; done`
	chip := upWith(t, own, "--kernels", "3", "--image", smallImage(t))
	run(t, on(t, chip, "exec", "sh", "-c", ": >/root/mark"))
	for made, want := range map[string]string{
		"echo a | tee etc/skel/.bashrc >root/.bashrc":    "mark\n",
		"echo a >etc/skel/.bashrc; echo b >root/.bashrc": ".bashrc\n",
		"echo a >root/.profile":                          ".profile\n",
		"mkdir root/build":                               "build\n",
	} {
		dir := smallImage(t)
		onHost(t, dir, "mkdir -p root etc/skel; "+made)
		expect(t, made, run(t, on(t, chip, "exec", "--image", dir, "sh", "-c", look)), want)
	}
}

func TestAnArchivesFilesInRootAreNotHiddenByAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	own, plain, dir, archive := rookery(t).With("ROOKERY_HOME", t.TempDir()), smallImage(t), smallImage(t), t.TempDir()+"/archive"
	onHost(t, dir, "mkdir -p root/.ssh")
	old := upWith(t, own, "--kernels", "3", "--image", dir)
	run(t, on(t, old, "exec", "--image", plain, "sh", "-c", "echo mine >/root/file")) // as each job did up to 0.4.0
	run(t, on(t, old, "export", archive))
	expect(t, "the new chip's /root", run(t, on(t, upWith(t, own, "--from", archive), "exec", "cat", "/root/file")), "mine\n")
	c := (&cluster{t: t, home: own, flags: []string{"--from", archive}}).found(3, equalCores(3))
	expect(t, "that of a chip of hosts", run(t, on(t, c.hosts[1], "exec", "cat", "/root/file")), "mine\n")
}
