package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// An absence is a shell whose client has been killed while it waits to run a script.
type absence struct {
	*shell
	machine *machine
	pipe    string
}

// leave has a new shell run the first script with a client, and hold the second back.
func (m *machine) leave(t *testing.T, dir, first, second string) absence {
	t.Helper()
	a := absence{m.shell(t, "--dir", dir), m, "/tmp/" + rand.Text()}
	a.send("mkfifo " + a.pipe + " " + a.pipe + ".done; " + first + "; echo ready; read x <" + a.pipe + "; " + second + "; echo >" + a.pipe + ".done")
	a.await("ready")
	a.kill()
	eventually(func() bool { return !m.listing(a.shell).Attached })
	return a
}

// run returns when the second script has ended. The job that starts it has no folder.
func (a absence) run() {
	a.t.Helper()
	a.machine.job(a.t, "echo >"+a.pipe+"; read x <"+a.pipe+".done").ends(0)
}

// collect attaches, and checks the job's status and that stderr has each of some words.
func (a absence) collect(status int, words ...string) {
	a.t.Helper()
	a.machine.attach(a.shell)
	a.exits(status, words...)
}

// expectKept wants each text in a file of the folder that a command has named.
func expectKept(t *testing.T, dir string, said *transcript, texts ...string) {
	t.Helper()
	for _, text := range texts {
		name, _, _ := strings.Cut(onHost(t, dir, "grep -rlx '"+text+"' || true"), "\n")
		outermost, _, _ := strings.Cut(name, "/") // a directory is named for all that is in it
		if name == "" || !strings.Contains(said.String(), outermost) {
			t.Errorf("%q is in the file %q, and the command said: %s", text, name, said)
		}
	}
}

// These test lines 6 and 7 of the contract in docs/folders.md. With --connect, a folder is out of reach once its client has gone.
func TestAJobGoesOnWithoutItsFolder(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testing.T, *machine){
		"its changes are applied once": func(t *testing.T, m *machine) {
			const before = "mkdir -p d/e gone; echo a >d/e/a; echo one >log; echo x >gone/x"
			const script = "cat d/e/a >>log; mv d moved; rm -r gone; mkdir new; seq 100000 >new/f; sync new/f; ln new/f g; ln -s g link; chmod 600 log; echo >tmp; rm tmp"
			const list = `find . -printf '%p %M %n %l\n' | sort; find . -type f -exec cksum {} + | sort`
			dir := folderWith(t, before)
			job := m.leave(t, dir, "echo two >>log", script)
			job.run()
			job.collect(0)
			expect(t, "the folder", onHost(t, dir, list), onHost(t, t.TempDir(), before+"; echo two >>log; "+script+"; "+list))
		},
		"its own changes through two links do not conflict": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d; echo 1 >a; ln a d/b")
			job := m.leave(t, dir, ":", "rm a; echo 2 >>d/b; rm d/b")
			job.run()
			job.collect(0)
			expect(t, "the folder", onHost(t, dir, "find ."), ".\n./d\n")
		},
		"appends do not conflict": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >log")
			job := m.leave(t, dir, ":", "echo job >>log")
			onHost(t, dir, "echo host >>log")
			job.run()
			job.collect(0)
			expect(t, "the folder", onHost(t, dir, "grep -r ."), "log:old\nlog:host\nlog:job\n")
		},
		"nor do edits of what it has not used": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >a; echo old >notes")
			job := m.leave(t, dir, ":", "cp a b")
			onHost(t, dir, "echo new >notes")
			job.run()
			job.collect(0)
			expect(t, "the folder", onHost(t, dir, "grep -r . | sort"), "a:old\nb:old\nnotes:new\n")
		},
		"a source that it read had changed": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >source")
			job := m.leave(t, dir, ":", "cp source product")
			onHost(t, dir, "echo new >source")
			job.run()
			job.collect(125, "source")
		},
		"a source that make only looked at had changed": func(t *testing.T, m *machine) {
			dir := folderWith(t, `printf 'product: source\n\tcp source product\n' >Makefile; echo old >source; touch -d @1000 source; cp -p source product`)
			job := m.leave(t, dir, ":", "make")
			onHost(t, dir, "echo new >source")
			job.run()
			job.collect(125, "source")
		},
		"a name that it looked for had come": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			job := m.leave(t, dir, ":", "test -e config || echo plain >product")
			onHost(t, dir, "echo >config")
			job.run()
			job.collect(125, dir)
		},
		"a file that it had locked has changed": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >table")
			job := m.leave(t, dir, "exec 4>>table; flock 4", "echo job >>table")
			onHost(t, dir, "flock table sh -c 'echo host >>table'")
			job.run()
			job.collect(125, "table")
			expectKept(t, dir, &job.stderr, "host", "job")
		},
		"a new lock waits": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo 0 >count; : >lock")
			const add = `flock lock sh -c 'read n <count; echo $((n + 1)) >count'`
			job := m.leave(t, dir, ":", add)
			m.job(t, "echo >"+job.pipe).ends(0)
			onHost(t, dir, add)
			m.attach(job.shell)
			m.job(t, "read x <"+job.pipe+".done").ends(0)
			job.exits(0)
			expect(t, "the count", onHost(t, dir, "cat count"), "2\n")
		},
	}
	for name, c := range map[string]struct{ host, job string }{
		"both write a file":                  {"echo host >file", "echo job >file"},
		"the host keeps the size and time":   {"echo host >file; touch -d @1000 file", "echo job >file"},
		"both replace a file":                {"echo host >new; mv new file", "echo job >tmp; mv tmp file"},
		"both make a file":                   {"echo host >fresh", "echo job >fresh"},
		"the job removes an edited file":     {"echo host >file", "rm file"},
		"the job removes a filled directory": {"echo host >dir/fresh", "rmdir dir"},
		"the host removes a directory":       {"rmdir dir; echo host >dir", "echo job >dir/fresh"},
		"a file meets a directory":           {"mkdir fresh; echo host >fresh/file", "echo job >fresh"},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir dir; echo olds >file; touch -d @1000 file")
			job := m.leave(t, dir, ":", c.job)
			onHost(t, dir, c.host)
			job.run()
			job.collect(125)
			expectKept(t, dir, &job.stderr, "host")
			if strings.Contains(c.job, "echo job") {
				expectKept(t, dir, &job.stderr, "job")
			}
		}
	}
	subtests(tests)(t, remoteMachine(t))
}

// Nothing tells the chip of this edit: inotify misses it, and the job gets no input.
func TestAnUnseenEditIsNotOverwritten(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		root := folderWith(t, "mkdir p; echo old >p/file; ln p/file link")
		sh := m.shell(t, "--dir", root+"/p")
		sh.send(`cat file; until [ -e go ]; do sleep 0.01; done; text=$(cat file); printf '%s\njob\n' "$text" >file`)
		sh.await("old")
		onHost(t, root, "echo host >link; : >p/go")
		sh.done()
		if onHost(t, root, "cat p/file") == "host\njob\n" {
			sh.exits(0)
			return
		}
		sh.exits(125)
		expectKept(t, root+"/p", &sh.stderr, "host", "job")
	})
}

func TestADetachedJobStaysLiveOnItsFoldersHost(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	id := detach(t, chip, "--dir", dir, "sh", "-c", "exec >log; echo begun; until [ -s d/word ]; do sleep 0.02; done; cat d/word")
	awaitFile(t, dir+"/log", "begun\n")
	onHost(t, dir, "mkdir d; echo heard >d/word")
	awaitFile(t, dir+"/log", "begun\nheard\n")
	begin(t, on(t, chip, "attach", id)).ends(0)
}

func TestAJobKeepsItsFolderThroughDownAndUp(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir unused; echo old >a")
	sh := m.shell(t, "--dir", dir)
	sh.enter("exec 4>>log\n")
	for _, withClient := range []bool{true, false} {
		sh.do("cat a >&4")
		sh.send("for i in $(seq 50); do mkdir d; echo $i >>count; rmdir d; done")
		if !withClient {
			sh.kill()
		}
		run(t, on(t, m.chip, "down"))
		onHost(t, dir, "echo new >a; echo late >>unused/b")
		run(t, on(t, m.chip, "up"))
		if !withClient {
			m.attach(sh)
		}
		sh.done()
	}
	sh.do("cat unused/b >&4")
	sh.exits(0)
	expect(t, "the files", onHost(t, dir, "cat log count"), "old\nnew\nlate\nlate\n"+counted(50)+counted(50))
}

// Each fault falls into a job's writing, and each of its changes would show if it were made twice or not at all.
func TestEachChangeReachesTheHostOnce(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		s := story{"start A"}
		for _, fault := range []string{
			"kill-client A", "kill-server A", "pause-server A", "kill 0", "kill 1", "kill 2", "pause 0", "pause 1", "pause 2", "cut 0", "cut 1", "cut 2", "wipe 1",
		} {
			s = append(s, "during "+fault, "in A: "+strings.ReplaceAll(busy, "{n}", fault), "host: echo host >>p/work/log", "look A")
		}
		append(s, "end A").compare(t, m)
	})
}

// The job has made all its changes while it had no client, so the next is killed in the midst of applying them.
func TestAClientIsKilledWhileItAppliesChanges(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, "for i in $(seq 1000 2999) big; do echo old >$i; done")
	job := m.leave(t, dir, ":", "for i in [12]*; do echo new >>$i; done; yes | head -c 60000000 >big")
	job.run()
	for _, name := range []string{"1000", "2000", "big"} {
		client := begin(t, m.client(t, false, "attach", m.listing(job.shell).ID.String()))
		for wait := within(t, 1); wait.Err() == nil && must(os.Stat(dir+"/"+name))(t).Size() <= int64(len("old\n")); {
			time.Sleep(100 * time.Microsecond)
		}
		client.kill()
	}
	job.collect(0)
	expect(t, "the folder", onHost(t, dir, "ls -A | wc -l; cat [12]* | paste - - | uniq -c | xargs; yes | head -c 60000000 | cmp - big"), "2001\n2000 old new\n")
}

// The job's folders are mounted one after another, and slowly. Meanwhile its client, which serves them, is lost.
func TestAJobThatHasNotStartedGetsItsFoldersFromAttach(t *testing.T) {
	t.Parallel()
	m, root := remoteMachine(t), folderWith(t, "mkdir $(seq 0 11); echo last >11/a")
	var flags []string
	for i := range 12 {
		flags = append(flags, "--mount", fmt.Sprintf("%s/%d:/m%[2]d", root, i))
	}
	run(t, on(t, m.chip, "fault", "delay", "100ms"))
	job := m.job(t, "cat /m11/a", flags...)
	var jobs []listedJob
	if !eventually(func() bool { jobs = jobsOf(t, m.chip); return len(jobs) > 0 }) {
		t.Fatal("the job is never listed")
	}
	job.kill()
	run(t, on(t, m.chip, "fault", "heal"))
	expect(t, "its output", begin(t, m.client(t, false, "attach", jobs[0].ID.String())).ends(0), "last\n")
}
