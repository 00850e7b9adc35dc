package test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The job is root, so these tools do not keep what they make writable, as they would for the folder's user.
func TestAReadOnlyTreeIsUnpackedByAUserWhoIsNotRoot(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]string{
		"tar": "tar xf m.tar -C out",
		"cp":  "cp -a m out",
		// These are the calls of `rsync -a m/ out/m`.
		"a top that is shut before it is filled": "mkdir out/m; chmod 555 out/m; cp -a m/. out/m",
		"all changes of names": `umask 222; mkdir out/m out/m/a out/m/a/b out/m/gone; rmdir out/m/gone; cd out/m
			echo 1 >a/new; mv a/new a/f; echo 2 >g; mv g a/b; ln a/f h; ln -s a/f l; : >x; rm -f x; find . -exec touch -hd @5 {} +`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			needUserNamespaces(t)
			dir := folderWith(t, `umask 22; mkdir -p out m/a/b; echo 1 >m/a/f; echo 2 >m/a/b/g; ln m/a/f m/h; ln -s a/f m/l
				find m -exec touch -hd @5 {} +; chmod -R a-w m; tar cf m.tar m`)
			t.Cleanup(func() { onHost(t, dir, "chmod -R u+w .") })
			const refused = "fails mkdir m/new; fails rm -f m/l; mkdir -m 555 own; fails mv m/l own; "
			run(t, boundByModes(t, temporaryMachine(t).command(t, refused+job, "--dir", dir)))
			const tree = `find . -printf '%p %M %Ts %l\n' | sort; cat h a/b/g`
			expect(t, "the tree", onHost(t, dir+"/out/m", tree), onHost(t, dir+"/m", tree))
		})
	}
}

func TestAJobMovesOnlyItsOwnReadOnlyDirectoryToAnotherParent(t *testing.T) {
	t.Parallel()
	needUserNamespaces(t)
	dir := folderWith(t, "mkdir to; mkdir -m 555 shut")
	const job = "mkdir -m 555 own filled; mv own to; fails mv shut to; fails mv shut filled; mv to/own filled; mv shut still"
	t.Cleanup(func() { onHost(t, dir, "chmod -R u+w .") })
	run(t, boundByModes(t, temporaryMachine(t).command(t, job, "--dir", dir)))
	expect(t, "the read-only directories", onHost(t, dir, "find . -perm 555 | sort | xargs"), "./filled ./filled/own ./still\n")
}

func TestTheCopyOfAReadOnlyFileKeepsItsExtendedAttributes(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "echo 1 >a")
	if err := unix.Setxattr(dir+"/a", "user.k", []byte("v"), 0); err != nil {
		t.Skip("the disk takes no extended attributes: ", err)
	}
	onHost(t, dir, "chmod 444 a")
	run(t, boundByModes(t, temporaryMachine(t).command(t, "cp -a a b", "--dir", dir)))
	value := make([]byte, 1)
	must(unix.Getxattr(dir+"/b", "user.k", value))(t)
	expect(t, "the attribute", string(value), "v")
	expect(t, "the copy", onHost(t, dir, "stat -c %a b; cat b"), "444\n1\n")
}

func needUserNamespaces(t *testing.T) {
	if exec.Command("unshare", "--map-current-user", "true").Run() != nil {
		t.Skip("the host allows no user namespace")
	}
}

func TestAModeBindsAJobUnlessItIsRootAndHasSetIt(t *testing.T) {
	t.Parallel()
	m, dir := temporaryMachine(t), folderWith(t, "chmod 777 .")
	t.Cleanup(func() { onHost(t, dir, "chmod -R u+w .") })
	run(t, boundByModes(t, m.command(t, "mkdir shut; chmod 555 shut; fails mkdir shut/new", "--user", "1000:1000", "--dir", dir)))
	job := begin(t, boundByModes(t, m.command(t, "fails mkdir shut/new; mkdir d; echo made; read x; fails mkdir d/new", "--dir", dir)))
	job.await("made")
	onHost(t, dir, "chmod 555 d")
	job.enter("\n")
	job.ends(0)
	expect(t, "the names", onHost(t, dir, "find . | sort | xargs"), ". ./d ./shut\n")
}

func TestAJobThatFillsADirectoryLeavesItsModeToTheHost(t *testing.T) {
	t.Parallel()
	needUserNamespaces(t)
	dir := t.TempDir()
	t.Cleanup(func() { onHost(t, dir, "chmod -R u+w .") })
	job := begin(t, boundByModes(t, temporaryMachine(t).command(t,
		`perl -e '$| = 1; mkdir "d", 0555; until (-e "stop") { symlink "x", "d/l" and unlink "d/l" or die $!; print "filling" unless $n++ }'`, "--dir", dir)))
	job.await("filling")
	for i := 0; i < 1500 && !t.Failed(); i++ {
		mode := []os.FileMode{0o500, 0o550, 0o555}[i%3]
		must(0, os.Chmod(dir+"/d", mode))(t)
		time.Sleep(time.Millisecond) // in which a server could put an old one back
		expect(t, "the mode", must(os.Stat(dir+"/d"))(t).Mode().Perm().String(), mode.String())
	}
	onHost(t, dir, ": >stop")
	job.ends(0)
}
