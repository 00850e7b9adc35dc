package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// An absence is a shell whose client and server have been killed while it waits to run a script.
type absence struct {
	*shell
	machine *machine
	pipe    string
}

// leave has a new shell run the first script with a client, and hold the second back.
func (m *machine) leave(t *testing.T, dir, first, second string) absence {
	t.Helper()
	a := absence{m.shell(t, "--dir", dir), m, "/tmp/" + rand.Text()}
	a.send("mkfifo " + a.pipe + "; " + first + "; echo ready; read x <" + a.pipe + "; " + second + "; : >" + a.pipe + ".done")
	a.await("ready")
	a.kill()
	eventually(func() bool { return !m.listing(a.shell).Attached })
	return a
}

// run lets the second script begin, and wants it to wait for its folder. The job that starts it has no folder.
func (a absence) run() {
	a.t.Helper()
	time.Sleep(trustSpan)
	a.machine.job(a.t, "echo >"+a.pipe).ends(0)
	a.machine.awaitBlocked(a.shell)
	a.machine.job(a.t, "test ! -e "+a.pipe+".done").ends(0)
}

// trustSpan is for how long the chip uses what it has of a folder whose server is silent.
const trustSpan = time.Second

func (m *machine) awaitBlocked(sh *shell) {
	sh.t.Helper()
	waitUntil(sh.t, "the job is blocked for its folder", func() bool {
		job := m.listing(sh)
		return job.State == "blocked" && job.WaitsFor == "folder"
	})
}

// resume attaches, and returns when the second script has succeeded.
func (a absence) resume() {
	a.t.Helper()
	a.machine.attach(a.shell)
	a.done()
}

// collect resumes, and checks the job's status and that stderr has each of some words.
func (a absence) collect(status int, words ...string) {
	a.t.Helper()
	a.resume()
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

// These test lines 6 and 7 of the contract in docs/folders.md. The host acts while the folder is out of reach, and the job
// after that. So the job must wait, and the outcome must be that of the same three scripts on Linux.
func TestAJobWaitsForItsFolder(t *testing.T) {
	t.Parallel()
	const (
		files    = "mkdir dir; echo olds >file; touch -d @1000 file"
		makefile = `printf 'product: source\n\tcp source product\n' >Makefile; echo old >source; touch -d @1000 source; cp -p source product`
		add      = `flock lock sh -c 'read n <count; echo $((n + 1)) >count'`
		cache    = "ls -lR >/dev/null; grep -rs . >/dev/null || :; "
		list     = `find . -printf '%p %M %n %l\n' | sort; find . -type f -exec cksum {} + | sort`
	)
	tests := map[string]func(*testing.T, *machine){
		"the host waits for a file that it has locked": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >table")
			job := m.leave(t, dir, "exec 4>>table; flock 4", "echo job >>table")
			host := begin(t, in(dir, exec.CommandContext(within(t, 1), "flock", "table", "sh", "-c", "echo host >>table")))
			job.run()
			job.collect(0)
			host.ends(0)
			expect(t, "the table", onHost(t, dir, "cat table"), "old\njob\nhost\n")
		},
	}
	for name, c := range map[string]struct{ before, host, job string }{
		"its changes are applied once": {
			"mkdir -p d/e gone; echo a >d/e/a; echo one >log; echo x >gone/x", ":",
			"cat d/e/a >>log; mv d moved; rm -r gone; mkdir new; seq 100000 >new/f; sync new/f; ln new/f g; ln -s g link; chmod 600 log; echo >tmp; rm tmp",
		},
		"it changes a file through two links": {"mkdir d; echo 1 >a; ln a d/b", ":", "rm a; echo 2 >>d/b; rm d/b"},
		"both append":                         {"echo old >log", "echo host >>log", "echo job >>log"},
		"the host edits what it does not use": {"echo old >a; echo old >notes", "echo new >notes", "cp a b"},
		"a source has changed":                {"echo old >source", "echo new >source", "cp source product"},
		"a source of make has changed":        {makefile, "echo new >source", "make -s"},
		"a name that it looks for has come":   {":", "echo >config", "test -e config || echo plain >product"},
		"both count under a lock":             {"echo 0 >count; : >lock", add, add},
		"both write a file":                   {files, "echo host >file", "cp file saw; echo job >file"},
		"the host keeps the size and time":    {files, "echo host >file; touch -d @1000 file", "cp file saw; echo job >file"},
		"both replace a file":                 {files, "echo host >new; mv new file", "cp file saw; echo job >tmp; mv tmp file"},
		"both make a file":                    {files, "echo host >fresh", "(set -C; echo job >fresh) || echo lost >said"},
		"both take a lock file":               {":", "echo host >>log; set -C; : >lock", "echo job >>log; (set -C; : >lock) || echo lost >said"},
		"the job removes an edited file":      {files, "echo host >file", "cp file saw; rm file"},
		"the job removes a filled directory":  {files, "echo host >dir/fresh", "rmdir dir || echo full >said"},
		"the host removes a directory":        {files, "rmdir dir; echo host >dir", "(echo job >dir/fresh) || echo gone >said"},
		"a file meets a directory":            {files, "mkdir fresh; echo host >fresh/file", "(echo job >fresh) || echo taken >said"},
		"both go for names": {
			"touch ticket a b", "mkdir lock; rm ticket; ln a linked; mv b moved",
			"for try in 'mkdir lock' 'rm ticket' 'ln a linked' 'mv b moved'; do $try || echo $try >>lost; done",
		},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			dir := folderWith(t, c.before)
			job := m.leave(t, dir, cache+"echo two >>log", c.job)
			onHost(t, dir, c.host)
			job.run()
			job.collect(0)
			expect(t, "the folder", onHost(t, dir, list), onHost(t, t.TempDir(), c.before+"; echo two >>log; ("+c.host+"); { "+c.job+"; } 2>/dev/null; "+list))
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

// Each server is killed in the midst of the job's changes.
func TestServersAreKilledWhileTheyApplyChanges(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, "for i in $(seq 1000 2999) big; do echo old >$i; done")
	job := m.leave(t, dir, ":", "for i in [12]*; do echo new >>$i; done; yes | head -c 60000000 >big")
	job.run()
	for _, name := range []string{"1000", "2000", "big"} {
		m.attach(job.shell)
		for wait := within(t, 1); wait.Err() == nil && must(os.Stat(dir+"/"+name))(t).Size() <= int64(len("old\n")); {
			time.Sleep(100 * time.Microsecond)
		}
		job.kill()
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
