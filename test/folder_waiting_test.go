package test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// The job gets no input, so only the heartbeat keeps it from what the chip has.
func TestNothingCachedOutlastsAPausedServer(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, "echo old >a")
		sh := m.shell(t, "--dir", dir)
		pipe := "/tmp/" + sh.tag
		sh.send(fmt.Sprintf("mkfifo %s; exec 4<a; ls -l; cat a; echo ready; read x <%[1]s; read text <&4; echo $text $(stat -c %%s a) *", pipe))
		sh.await("ready")
		resume := m.pauseServer(sh)
		onHost(t, dir, "echo newer >a; : >b")
		time.Sleep(trustSpan)
		m.job(t, "echo >"+pipe).ends(0)
		m.awaitBlocked(sh)
		resume()
		if got := sh.done(); !strings.HasSuffix(got, "ready\nnewer 6 a b\n") {
			t.Errorf("the job has said %q", got)
		}
		expect(t, "its state", m.listing(sh).State, "running")
		sh.exits(0)
	})
}

func TestWhatWaitsForAFolderCanBeKilled(t *testing.T) {
	t.Parallel()
	subtests(map[string]func(*testing.T, *machine){
		"a process": func(t *testing.T, m *machine) {
			dir := folderWith(t, "echo old >a")
			job := m.leave(t, dir, "cat a; exec 4<>a", `for call in 'cat a' 'mkdir d' 'ls' 'sync a' 'echo new >&4'; do
				timeout 3 sh -c "$call" || echo $? >>/tmp/statuses$$; done; mv /tmp/statuses$$ /tmp/statuses; ls`)
			job.run()
			expect(t, "the statuses", m.job(t, "until [ -e /tmp/statuses ]; do sleep 0.1; done; xargs </tmp/statuses").ends(0), "124 124 124 124 124\n")
			job.collect(0)
			expect(t, "the folder", onHost(t, dir, "ls; cat a"), "a\nold\n")
		},
		"a job": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			job := m.leave(t, dir, ":", "mkdir d")
			job.run()
			id := m.listing(job.shell).ID.String()
			run(t, m.client(t, false, "kill", id))
			begin(t, m.client(t, false, "attach", id)).ends(143)
			expect(t, "the folder", onHost(t, dir, "ls"), "")
		},
		"a process whose change the lost server was sent": func(t *testing.T, m *machine) {
			sh := m.shell(t, "--dir", t.TempDir())
			sh.send(`taskset -c 2 perl -e '$| = 1; print "pid $$;\n"; mkdir "d" and rmdir "d" or die while 1' 2>/dev/null || echo ended`)
			sh.await(";\n")
			pid := regexp.MustCompile(`pid (\d+);`).FindStringSubmatch(sh.stdout.String())[1]
			m.pauseServer(sh)
			sh.kill()
			m.awaitBlocked(sh)
			m.job(t, "kill "+pid+"; while grep -qs ') [^Z]' /proc/"+pid+"/stat; do sleep 0.1; done").ends(0)
			m.attach(sh)
			sh.done()
			sh.exits(0)
		},
		"a visitor": func(t *testing.T, m *machine) {
			job := m.leave(t, t.TempDir(), ":", "ls")
			job.run()
			begin(t, m.client(t, false, "exec", "--in", m.listing(job.shell).ID.String(), "--timeout", "1s", "ls")).ends(124, "folder")
			job.collect(0)
		},
	})(t, remoteMachine(t))
}

// The job numbers its lines, and notes in /tmp how many writes have returned. It goes on for a moment after its server has stopped.
func TestConfirmedChangesCanBeCopiedOutOfAFolderThatIsAway(t *testing.T) {
	t.Parallel()
	m, dir, saved := remoteMachine(t), folderWith(t, "mkdir unused; echo host >unused/a; echo host >log"), t.TempDir()
	sh := m.shell(t, "--dir", dir)
	sh.send(`mkdir out; exec 4>out/made 5>>log; echo ready
		i=0; until [ -e /tmp/stop ]; do i=$((i + 1)); echo $i >&4; echo $i >&5; echo $i >/tmp/confirmed; sleep 0.01; done`)
	sh.await("ready")
	waitUntil(t, "the host has some lines", func() bool { return onHost(t, dir, "sed -n 3p log") != "" })
	m.pauseServer(sh)
	m.awaitBlocked(sh)
	sh.kill()
	confirmed := must(strconv.Atoi(strings.TrimSpace(m.job(t, "cat /tmp/confirmed").ends(0))))(t)
	id := m.listing(sh).ID.String()

	run(t, m.client(t, false, "cp", id+":out", saved))
	begin(t, m.client(t, false, "cp", id+":.", saved+"/all")).ends(125, "out of reach", "/unused", "/log")
	for _, name := range []string{"out/made", "all/out/made"} {
		if got := onHost(t, saved, "cat "+name); got != counted(confirmed) && got != counted(confirmed+1) {
			t.Errorf("%d lines were confirmed, and %s has %q", confirmed, name, got)
		}
	}
	// The host may have made some appends that it had no time to confirm.
	both := onHost(t, saved, "cat "+dir+"/log all/log.rookery-appended 2>/dev/null | grep -vx host | sort -nu")
	if !strings.HasPrefix(both, counted(confirmed)) {
		t.Errorf("%d lines were confirmed, and the host's log and the copy have %q", confirmed, both)
	}
	begin(t, m.client(t, false, "cp", saved+"/out/made", id+":back")).ends(125, "read-only")

	m.job(t, ": >/tmp/stop").ends(0)
	m.attach(sh)
	sh.done()
	last := must(strconv.Atoi(strings.TrimSpace(sh.do("cat /tmp/confirmed"))))(t)
	sh.exits(0)
	expect(t, "the files", onHost(t, dir, "cat out/made log"), counted(last)+"host\n"+counted(last))
}

// This is the recipe of docs/volumes.md. The client's machine has a host of the chip too, and is lost in the midst of the build.
func TestABuildInAVolumeGoesOnWithoutItsClientsHost(t *testing.T) {
	t.Parallel()
	debian(t)
	c := (&cluster{t: t, home: rookery(t), flags: []string{"--image", imageName, "--durability", "crash"}}).found(3, threeKernels)
	lost, other, back := machineOf(c.hosts[0]), machineOf(c.hosts[1]), t.TempDir()
	dir := folderWith(t, `printf 'all: a.out b.out\n%%.out: %%.in\n\t@: >/tmp/begun; until [ -e /tmp/go ]; do sleep 0.1; done; cp $< $@; echo $@\n' >Makefile
		echo a >a.in; echo b >b.in; touch -d @1000 *`)
	copyIn := copyOfTheRecipe(t)
	build := func(m *machine) {
		run(t, m.client(t, false, "exec", "--volume", "ws:/work", "--mount", dir+":/src:ro", "--cwd", "/src", "--", "bash", "-o", "pipefail", "-c", copyIn))
		run(t, m.client(t, false, "exec", "--volume", "ws:/work", "--cwd", "/work", "--detach", "--name", "build", "--", "make"))
	}
	collect := func(m *machine) string {
		run(t, m.client(t, false, "logs", "-f", "build"))
		run(t, m.client(t, false, "cp", "build:/work/.", back))
		return run(t, m.client(t, false, "attach", "build"))
	}
	build(lost)
	other.job(t, "until [ -e /tmp/begun ]; do sleep 0.1; done").ends(0)
	c.kill(0)
	onHost(t, dir, "echo new >b.in") // which is older than the first run's product
	other.job(t, ": >/tmp/go").ends(0)
	expect(t, "what the first run has made", collect(other), "a.out\nb.out\n")
	build(other)
	expect(t, "what the second run has made", collect(other), "b.out\n")
	expect(t, "the products", onHost(t, back, "cat a.out b.out"), "a\nnew\n")
}

// copyOfTheRecipe is the script with which docs/volumes.md fills a volume.
func copyOfTheRecipe(t *testing.T) string {
	found := regexp.MustCompile(`pipefail -c '([^']+)'`).FindSubmatch(must(os.ReadFile("../docs/volumes.md"))(t))
	if found == nil {
		t.Fatal("docs/volumes.md has no such script")
	}
	return string(found[1])
}

func TestABuildInAVolumeTakesNoStaleProductOfTheFolder(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	dir := folderWith(t, `printf 'all: $(addsuffix .o,1 2 3 4 5 6 7 8 9)\n\t@cat $^ "a b/link"; ls -d empty\n%%.o: %%.c\n\t@cp $< $@\n' >Makefile
		mkdir empty "a b"; echo kept >"a b/-f"; ln -s ./-f "a b/link"
		for i in $(seq 9); do echo old >$i.o; echo $i >$i.c; done; touch -d @1000 *.o; touch -d @1000.5 *.c`)
	run(t, on(t, chip, "exec", "--volume", "ws:/work", "--mount", dir+":/src:ro", "--cwd", "/src", "--", "bash", "-o", "pipefail", "-c", copyOfTheRecipe(t)))
	expect(t, "the build", run(t, on(t, chip, "exec", "--volume", "ws:/work", "--cwd", "/work", "make")), counted(9)+"kept\nempty\n")
}

// It has no timer and does not run, as an idle server does not. But it waits for the chip, and so the job waits for it.
func TestAJobWaitsForAProcessThatWaitsForItsFolder(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		dir := t.TempDir()
		sh := m.shell(t, "--dir", dir)
		gate := "/tmp/" + sh.tag
		sh.do(fmt.Sprintf("(cd /; until [ -e %s ]; do sleep 0.1; done; mkdir /job/late; echo last) &", gate))
		sh.enter("exit 9\n")
		resume := m.pauseServer(sh)
		m.job(t, ": >"+gate).ends(0)
		m.awaitBlocked(sh)
		time.Sleep(2 * time.Second) // which is longer than the patience with an idle process
		resume()
		if got := sh.ends(9); !strings.HasSuffix(got, "\nlast\n") {
			t.Errorf("the job has said %q", got)
		}
		expect(t, "the folder", onHost(t, dir, "ls"), "late\n")
	})
}
