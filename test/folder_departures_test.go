package test

import (
	"os"
	"testing"
)

// Each story is played on the host alone too, and must give the same output and files.
func TestAJobGoesOnWithWhatTheHostMovesOrRemoves(t *testing.T) {
	tests := map[string]func(*testing.T, *machine){}
	for name, c := range map[string]struct{ setUp, before, host, after string }{
		"a log is rotated":          {"mkdir -p a/old; echo 1 >log", "exec 4>>log", "mv log a/old/log; : >log", "echo 2 >&4"},
		"into a new directory":      {"echo 1 >log", "exec 4>>log", "mkdir -p a/b; mv log a/b", "echo 2 >&4"},
		"after many other files":    {"mkdir old", "exec 4>log; echo 1 >&4; for i in $(seq 700); do echo >f$i; done", "mv log old", "echo 2 >&4"},
		"its directory is moved":    {"mkdir d old; echo 1 >d/a", "cd d", "mv d old", "cat a; echo 2 >b; ls"},
		"its directory is removed":  {"mkdir -p d/e; echo 1 >d/a", "cd d/e", "rmdir d/e", "/bin/pwd -P 2>/dev/null || echo gone; cat ../a"},
		"a file grows and is gone":  {"seq 50000 >a", "exec 4<a; read x <&4", "echo more >>a; rm a", "cksum <&4"},
		"it grows and is replaced":  {"seq 50000 >a", "exec 4<a; read x <&4", "echo more >>a; echo new >b; mv b a", "cksum <&4; cat a"},
		"a removed file is written": {"echo 1 >a", "exec 4<>a 5<a; read x <&4", "echo 2 >>a; rm a", "echo 3 >&4; cat <&5"},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			const files = "grep -r . | sort"
			dir, linux := folderWith(t, c.setUp), folderWith(t, c.setUp)
			sh := m.shell(t, "--dir", dir)
			sh.enter(c.before + "\n")
			sh.do(":")
			onHost(t, dir, c.host)
			expect(t, "the output", sh.do(c.after), onHost(t, linux, c.before+"; (cd "+linux+"; "+c.host+"); "+c.after))
			sh.exits(0)
			expect(t, "the files", onHost(t, dir, files), onHost(t, linux, files))
		}
	}
	onAllMachines(t, subtests(tests))
}

// No path leads the next server to a removed file. That matters only if the host has it open too.
func TestARemovedFileThatIsSharedDoesNotOutlastItsServerInSilence(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		const closed = -1
		for _, flags := range []int{os.O_RDONLY, os.O_WRONLY, closed} {
			dir := folderWith(t, "echo 1 >a")
			if flags != closed {
				defer must(os.OpenFile(dir+"/a", flags, 0))(t).Close()
			}
			sh := m.shell(t, "--dir", dir)
			sh.enter("exec 4>>a 5<a\n")
			sh.do(":")
			sh.do("rm a; sync .")
			sh.do(":")
			m.killServerAndKeeper(sh, dir)
			expect(t, "the file", sh.do("echo 2 >&4; cat <&5"), "1\n2\n")
			if flags == closed {
				sh.exits(0)
			} else {
				sh.exits(125, "both had a file open")
			}
		}
	})
}
