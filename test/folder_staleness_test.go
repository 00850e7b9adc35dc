package test

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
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
	sh.exits(0)
}

func TestOneUnreadableFileDoesNotShutItsDirectory(t *testing.T) {
	t.Parallel()
	m, dir := temporaryMachine(t), folderWith(t, "echo 1 >a; echo 2 >b")
	defer must(os.OpenFile(dir+"/a", os.O_WRONLY, 0))(t).Close() // so its copy stays in doubt
	job := m.command(t, "cat a; chmod 200 a; flock b true; ls; cat b", "--dir", dir)
	expect(t, "the output", run(t, boundByModes(t, job)), "1\na\nb\n2\n")
}
