package test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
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
			eachBinding(t, func(t *testing.T, dir string, bind func(*exec.Cmd) *exec.Cmd) {
				onHost(t, dir, `umask 22; mkdir -p out m/a/b; echo 1 >m/a/f; echo 2 >m/a/b/g; ln m/a/f m/h; ln -s a/f m/l
					find m -exec touch -hd @5 {} +; chmod -R a-w m; tar cf m.tar m`)
				const refused = "fails mkdir m/new; fails rm -f m/l; mkdir -m 555 own; fails mv m/l own; "
				run(t, bind(temporaryMachine(t).command(t, refused+job, "--dir", dir)))
				const tree = `find . -printf '%p %M %Ts %l\n' | sort; cat h a/b/g`
				expect(t, "the tree", onHost(t, dir+"/out/m", tree), onHost(t, dir+"/m", tree))
			})
		})
	}
}

// eachBinding runs a test with a folder, and a way to have a command bound by modes: where a deputy passes those, and where none can.
func eachBinding(t *testing.T, test func(t *testing.T, dir string, bind func(*exec.Cmd) *exec.Cmd)) {
	t.Parallel()
	for name, c := range map[string]struct{ setUp, option string }{
		"a namespace":   {},
		"no namespace":  {":", "--bounding-set=-setfcap"}, // without which root may not map its own id
		"another group": {"chgrp 1 .; chmod g+s .", "--groups=1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.option == "" {
				needUserNamespaces(t)
			} else {
				need.Root(t, "to take away its own rights")
			}
			dir := folderWith(t, c.setUp)
			t.Cleanup(func() { onHost(t, dir, "chmod -R u+w .") })
			test(t, dir, func(cmd *exec.Cmd) *exec.Cmd {
				if cmd = boundByModes(t, cmd); c.option != "" {
					cmd.Args = append([]string{"setpriv", c.option}, cmd.Args...)
				}
				return cmd
			})
		})
	}
}

// Each write waits for the host. The file is read-only from the start, by the job's chmod, or only by the host's.
func TestAJobThatWritesAReadOnlyFileLeavesItsModeToTheHost(t *testing.T) {
	for name, open := range map[string]string{
		"made so":  `sysopen F, "f", O_WRONLY | O_CREAT | O_SYNC, 0444`,
		"shut":     `sysopen F, "f", O_WRONLY | O_CREAT | O_SYNC | O_APPEND; chmod 0444, "f"`,
		"the host": `rename "old", "f"; sysopen F, "f", O_RDWR | O_SYNC`,
	} {
		t.Run(name, func(t *testing.T) {
			eachBinding(t, func(t *testing.T, dir string, bind func(*exec.Cmd) *exec.Cmd) {
				onHost(t, dir, ": >old")
				job := begin(t, bind(temporaryMachine(t).command(t, `perl -MFcntl -e '`+open+`; syswrite STDERR, "open"; <STDIN>;
					do { $n += syswrite(F, "x") || die $! } until -e "stop"; print $n'`, "--dir", dir)))
				job.awaitSaid("open")
				must(0, os.Chmod(dir+"/f", 0o444))(t)
				job.enter("go\n")
				waitUntil(t, "the job writes", func() bool { return must(os.Stat(dir+"/f"))(t).Size() > 0 })
				chmodAgainAndAgain(t, dir+"/f", 0o400, 0o440, 0o444)
				onHost(t, dir, ": >stop")
				expect(t, "the bytes", job.ends(0)+"\n", onHost(t, dir, "tr -cd x <f | wc -c"))
				expect(t, "what the command said", job.stderr.String(), "open")
			})
		})
	}
}

func chmodAgainAndAgain(t *testing.T, path string, modes ...os.FileMode) {
	for i := 0; i < 1500 && !t.Failed(); i++ {
		mode := modes[i%len(modes)]
		must(0, os.Chmod(path, mode))(t)
		time.Sleep(time.Millisecond) // in which a server could put an old one back
		expect(t, "the mode", must(os.Stat(path))(t).Mode().Perm().String(), mode.String())
	}
}

func TestAJobMovesOnlyItsOwnReadOnlyDirectoryToAnotherParent(t *testing.T) {
	eachBinding(t, func(t *testing.T, dir string, bind func(*exec.Cmd) *exec.Cmd) {
		onHost(t, dir, "mkdir to; mkdir -m 555 shut")
		const job = "mkdir -m 555 own filled; mv own to; fails mv shut to; fails mv shut filled; mv to/own filled; mv shut still"
		run(t, bind(temporaryMachine(t).command(t, job, "--dir", dir)))
		mode := "555"
		if must(os.Stat(dir))(t).Mode()&os.ModeSetgid != 0 { // which new directories inherit
			mode = "2555"
		}
		expect(t, "the read-only directories", onHost(t, dir, "find . -perm "+mode+" | sort | xargs"), "./filled ./filled/own ./still\n")
	})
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
	chmodAgainAndAgain(t, dir+"/d", 0o500, 0o550, 0o555)
	onHost(t, dir, ": >stop")
	job.ends(0)
}

func TestAServerThatIsBoundByModesHoldsAsManyFiles(t *testing.T) {
	eachBinding(t, func(t *testing.T, dir string, bind func(*exec.Cmd) *exec.Cmd) {
		cmd := bind(temporaryMachine(t).command(t, `perl -e 'open $f[$_], ">f$_" or die "$_: $!" for 1..800'`, "--dir", dir))
		cmd.Path, cmd.Args = must(exec.LookPath("prlimit"))(t), append([]string{"prlimit", "--nofile=2048"}, cmd.Args...)
		run(t, cmd)
	})
}
