package test

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMovedDirectoryIsListedAgainBeforeItIsUsed(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, "mkdir -p util/deep lib; echo old >util/a; echo old >util/deep/b")
		sh := m.shell(t, "--dir", dir)
		sh.do("cat util/a util/deep/b")
		onHost(t, dir, "mv util lib")
		sh.do(":")
		onHost(t, dir, "echo new >lib/util/a; echo new >lib/util/deep/b; : >lib/util/added")
		expect(t, "the files", sh.do("read a <lib/util/a; read b <lib/util/deep/b; echo $a $b lib/util/ad*"), "new new lib/util/added\n")
		sh.exits(0)
	})
}

func TestAMountGoesWithTheDirectoryThatTheHostMoves(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		for _, to := range []string{"src.old", "far/src"} {
			dir := folderWith(t, "mkdir src far; echo precious >src/a")
			sh := m.shell(t, "--dir", dir, "--mount", dir+"/src:ro")
			sh.do("cat src/a")
			onHost(t, dir, "mv src "+to+"; mkdir src; echo new >src/a")
			expect(t, "the files", sh.do("fails tee "+to+"/a </dev/null 2>/dev/null; cat src/a "+to+"/a"), "new\nprecious\n")
			expect(t, "its names", sh.do("{ fails rmdir "+to+"; fails mv "+to+" x; } 2>&1 | sed 's/.*: //'"), "Device or resource busy\nDevice or resource busy\n")
			expect(t, "its path", sh.do("cd -P "+to+"; /bin/pwd -P; : >../beside"), dir+"/"+to+"\n")
			onHost(t, dir, "test -e "+to+"/../beside")
			sh.exits(0)
		}
	})
}

func TestAHostThatNeverRestsIsSeenInOrder(t *testing.T) {
	t.Parallel()
	const logs = 8
	dir, names := t.TempDir(), ""
	var files []*os.File
	for i := range logs {
		must(0, os.Mkdir(fmt.Sprint(dir, "/d", i), 0o755))(t)
		files, names = append(files, must(os.Create(fmt.Sprint(dir, "/d", i, "/log")))(t)), fmt.Sprint("d", i, "/log ", names)
		defer files[i].Close()
	}
	sh := temporaryMachine(t).shell(t, "--dir", dir)
	sh.do("stat " + names)
	var writer sync.WaitGroup
	var stop atomic.Bool
	defer writer.Wait()
	defer stop.Store(true)
	writer.Go(func() {
		for !stop.Load() {
			for _, f := range files {
				_, _ = f.WriteString("x") // a failure would only make the test easier
			}
		}
	})
	for range 40 { // the one that is appended to last is looked at first
		sh.do("stat -c %s " + names + " | sort -nc")
	}
	sh.do(`perl -e '@files = map { open my $f, "<", $_ or die; $f } @ARGV;
		while (keys %seen < 200) { @sizes = map { (stat)[7] } @files; "@sizes" eq join " ", sort { $a <=> $b } @sizes or die "@sizes"; $seen{$sizes[0]} = 1 }' ` + names)
	sh.exits(0)
}

func TestOneUnreadableFileDoesNotShutItsDirectory(t *testing.T) {
	t.Parallel()
	m, dir := temporaryMachine(t), folderWith(t, "echo 1 >a; echo 2 >b")
	defer must(os.OpenFile(dir+"/a", os.O_WRONLY, 0))(t).Close() // so its copy stays in doubt
	job := m.command(t, "cat a; chmod 200 a; flock b true; ls; cat b", "--dir", dir)
	expect(t, "the output", run(t, boundByModes(t, job)), "1\na\nb\n2\n")
}

func TestAFolderAndItsParentChangePlaces(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir -p above/between/folder")
	run(t, m.command(t, "echo >b", "--dir", dir+"/above/between/folder"))
	run(t, m.command(t, "echo >a; ls between/folder", "--dir", dir+"/above"))
	onHost(t, dir, "mv above/between/folder .; mv above folder")
	expect(t, "the tree", run(t, m.command(t, "find . | sort", "--dir", dir+"/folder")), ".\n./above\n./above/a\n./above/between\n./b\n")
}

func TestAnOpenFileIsNotReachedByItsNameInAnIdleFolder(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir a b; echo first >a/log")
	run(t, m.command(t, "ls", "--dir", dir+"/a"))
	sh := m.shell(t, "--dir", dir+"/b")
	sh.do(":")
	onHost(t, dir, "mv a/log b; echo precious >a/log")
	sh.enter("exec 5>>log 4<log\n")
	sh.do(":")
	onHost(t, dir, "mv b/log .")
	sh.do("echo job >&5")
	onHost(t, dir, "echo host >>log; test $(cat a/log) = precious")
	expect(t, "the file", sh.do("cat <&4"), "first\njob\nhost\n")
	sh.exits(0)
}

func TestADirectoryThatHasLeftDoesNotKeepItsOldParent(t *testing.T) {
	t.Parallel()
	for _, cwd := range []string{"d", "d/e"} {
		dir := folderWith(t, "mkdir -p p/d/e")
		sh := temporaryMachine(t).shell(t, "--dir", dir+"/p", "--cwd", cwd)
		sh.do("ls . ..")
		onHost(t, dir, "mv p/d .")
		sh.do("fails touch ../new; fails touch ../../new")
		expect(t, "the folder", onHost(t, dir, "ls p"), "")
	}
}

func TestAJobSetsOnlyItsOwnExtendedAttributes(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "echo 1 >f")
	if err := unix.Setxattr(dir+"/f", "user.old", []byte{1}, 0); err != nil {
		t.Skip(err)
	}
	onHost(t, dir, "chmod 200 f")
	job := newCaller(t, boundByModes(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", dir, compile(t, crossCompiler, "testdata/caller.c"))))
	job.ask("chmod f 0600;setxattr f user.a 1;setxattr f user.b 1;removexattr f user.a")
	expect(t, "the host's attribute", job.ask("getxattr f user.old"), "ok[1: 01*1 #8];")
	expect(t, "the job's end", job.end(), "")
	for name, want := range map[string]error{"user.old": nil, "user.a": unix.ENODATA, "user.b": nil} {
		_, err := unix.Getxattr(dir+"/f", name, nil)
		expect(t, name, fmt.Sprint(err), fmt.Sprint(want))
	}
}
