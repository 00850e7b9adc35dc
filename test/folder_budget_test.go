package test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// chipWithFewFiles is one whose processes may each have so many open files.
func chipWithFewFiles(t *testing.T, limit int) *machine {
	m := localMachine(t)
	run(t, on(t, m.chip, "down"))
	run(t, startedBy(t, on(t, m.chip, "up"), "sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, limit), "sh"))
	return m
}

func TestAServerWithNoRoomRefusesAFolderAndServesTheOthers(t *testing.T) {
	t.Parallel()
	const limit = 256
	m, root := chipWithFewFiles(t, limit), folderWith(t, "for n in $(seq 0 49); do mkdir $n; for f in $(seq 20); do echo $n >$n/$f.c; done; done")
	const build = "read x </tmp/go.${PWD##*/}; for f in *.c; do flock $f cp $f $f.o; done"
	m.job(t, "mkfifo $(seq -f /tmp/go.%g 0 49)").ends(0)
	var ids []string
	for n := range 50 {
		job := m.job(t, "cd -P .; "+build, "--detach", "--dir", fmt.Sprint(root, "/", n))
		if _ = job.cmd.Wait(); job.cmd.ProcessState.Success() {
			ids = append(ids, strings.TrimSpace(job.stdout.String()))
			continue
		}
		if said := job.stderr.String(); job.cmd.ProcessState.ExitCode() != 125 || !strings.Contains(said, "no room for another folder") || n < 4 {
			t.Fatalf("job %d ended with %v: %s", n, job.cmd.ProcessState, said)
		}
		break
	}
	if len(ids) == 50 {
		t.Fatal("no folder was refused")
	}
	m.job(t, "for n in $(seq 0 "+strconv.Itoa(len(ids)-1)+"); do echo >/tmp/go.$n; done").ends(0)
	for n, id := range ids {
		begin(t, m.client(t, false, "attach", id)).ends(0)
		expect(t, "its products", onHost(t, root, fmt.Sprintf("cat %d/*.o", n)), strings.Repeat(fmt.Sprintln(n), 20))
	}
	expect(t, "a later job", m.job(t, "cat 1.c", "--dir", root+"/49").ends(0), "49\n")
}

func TestAJobThatUsesUpItsServersFilesIsToldSoAndHarmsNoOther(t *testing.T) {
	t.Parallel()
	m, root := chipWithFewFiles(t, 256), folderWith(t, "mkdir greedy other; seq -f greedy/%g 300 | xargs touch; echo text >other/a")
	greedy := m.job(t, `perl -e '$| = 1; for (1..300) { open $f[$_], "<", $_ or $open = $!, last }
		for (grep { defined fileno $_ } @f[1..$#f]) { flock $_, 2 or $lock = $!, last } print "$open; $lock\n"; <STDIN>'`, "--dir", root+"/greedy")
	greedy.await("\n")
	expect(t, "its errors", greedy.stdout.String(), "Too many open files in system; No locks available\n")
	expect(t, "another job's work", m.job(t, "cp a b; cat b", "--dir", root+"/other").ends(0), "text\n")
	greedy.enter("\n")
	greedy.ends(0)
}
