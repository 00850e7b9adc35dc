package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	control "rookery/internal/control/chip"
)

func TestLogsLeaveAJobAndItsClientAlone(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, flags := range [][]string{{"--name", "build"}, {"--name", "build", "--rm"}} {
		owner := begin(t, on(t, chip, "exec", append(flags, "sh", "-c", "echo one; echo two >&2; read x; seq 300000; exit 3")...))
		owner.awaitSaid("two")
		expect(t, "the log so far", begin(t, on(t, chip, "logs", "build")).ends(0, "two"), "one\n")
		begin(t, on(t, chip, "exec", "--name", "build", "true")).ends(125, "is called build")
		readers := []*session{begin(t, on(t, chip, "logs", "-f", "build")), begin(t, on(t, chip, "logs", "-f", "build")), begin(t, on(t, chip, "logs", "-f", "build"))}
		for _, reader := range readers {
			reader.await("one")
		}
		readers[0].kill()
		run(t, on(t, chip, "fault", "kill", "0"))
		owner.enter("go\n")
		want := "one\n" + onHost(t, "/", "seq 300000")
		expect(t, "the client's output", owner.ends(3), want)
		for _, reader := range readers[1:] {
			expect(t, "a reader's output", reader.ends(0, "two"), want)
		}
		run(t, on(t, chip, "fault", "restart", "0"))
		awaitWhole(t, chip)
	}
	begin(t, on(t, chip, "logs", "nosuch")).ends(125, "not the id or the name")
	begin(t, on(t, chip, "exec", "--name", "12", "true")).ends(125, "looks like an id")
}

func TestEnteringAJob(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	outer := begin(t, on(t, chip, "exec", "--name", "outer", "--dir", dir, "--writable-root", "--volume", "v:/v", "-e", "A=1", "-e", "B=2",
		"sh", "-c", "echo root >/etc/mine; echo volume >/v/mine; echo up; read x; cat /etc/theirs"))
	outer.await("up")
	onHost(t, dir, "echo host >fresh")
	expect(t, "what a visitor sees", begin(t, on(t, chip, "exec", "--in", "outer", "-e", "B=3",
		"sh", "-c", "cat /etc/mine /v/mine fresh; echo $A$B; echo seen | tee made >/etc/theirs; exit 4")).ends(4), "root\nvolume\nhost\n13\n")
	expect(t, "what it has made", onHost(t, dir, "cat made"), "seen\n")
	visitor := begin(t, on(t, chip, "exec", "--in", "outer", "sh", "-c", "echo in; exec sleep 1000"))
	visitor.await("in")
	outer.enter("go\n")
	expect(t, "the outer job", outer.ends(0), "up\nseen\n")
	visitor.ends(143)

	submit(t, chip, "--name", "a", "--user", "nobody", "sleep", "1000")
	submit(t, chip, "--name", "b", "sleep", "1000")
	expect(t, "a visitor's user", run(t, on(t, chip, "exec", "--in", "a", "id", "-un")), "nobody\n")
	run(t, on(t, chip, "kill", "--all"))
	begin(t, on(t, chip, "exec", "--in", "a", "true")).ends(125, "has ended")
	begin(t, on(t, chip, "attach", "b")).ends(143)
	run(t, on(t, chip, "kill", "--all", "--discard"))
	awaitNoJobs(t, chip)
}

func TestCopyingIntoAndOutOfAJob(t *testing.T) {
	t.Parallel()
	chip, here := up(t, 3), t.TempDir()
	cp := func(from, to string) *exec.Cmd {
		cmd := on(t, chip, "cp", from, to)
		cmd.Dir = here
		return cmd
	}
	onHost(t, here, `mkdir -p live out tree/sub/empty; cd tree; head -c 3M /dev/urandom >sub/large; echo x >'a b'; chmod 751 'a b'; : >none
		ln -s /nowhere link; touch -d 2001-01-01 none sub/empty; chmod 555 sub/empty; echo kept >../live/own`)
	submit(t, chip, "--name", "j", "--dir", here+"/live", "sleep", "1000")
	const describe = `find . -printf '%p %y %m %l\n' | sort; stat -c %Y none sub/empty; cat 'a b' sub/large | sha256sum`
	for range 2 { // the second goes over the first
		run(t, cp("tree", "j:/tmp"))
		run(t, cp("j:/tmp/tree", "out"))
		expect(t, "the tree that came back", onHost(t, here+"/out/tree", describe), onHost(t, here+"/tree", describe))
	}
	run(t, cp("tree/sub/.", "j:"))
	run(t, cp("tree/a b", "j:renamed"))
	run(t, cp("j:own", "live/own"))
	run(t, cp("live/own", "j:own"))
	begin(t, cp("tree/none", "j:/etc/new")).ends(125, "/etc/new")
	begin(t, cp("tree", "j:own")).ends(125, "own")
	begin(t, cp("j:missing", "out")).ends(125, "missing")
	begin(t, cp("j:own", "absent/")).ends(125, "there is no folder")
	begin(t, cp("tree", "out")).ends(125, "JOB:PATH")
	expect(t, "the job's folder", onHost(t, here+"/live", "ls -A; cat own renamed"), "empty\nlarge\nown\nrenamed\nkept\nx\n")

	onHost(t, here, "echo old | tee target >live/target; ln -s target link; ln -s target live/link")
	run(t, cp("j:own", "link"))
	run(t, cp("tree/a b", "j:link"))
	expect(t, "what links lead to", onHost(t, here, "test -L link -a -L live/link; cat target live/target"), "kept\nx\n")
	onHost(t, here, "mkfifo fifo")
	piped := begin(t, cp("j:own", "fifo"))
	expect(t, "what a FIFO gets", onHost(t, here, "cat fifo")+piped.ends(0)+onHost(t, here, "test -p fifo"), "kept\n")
	run(t, on(t, chip, "exec", "mkfifo", "/tmp/fifo"))
	begin(t, cp("target", "j:/tmp/fifo")).ends(125, "not replaced")
	run(t, cp("j:/proc/version", "version"))
	expect(t, "a file of /proc", onHost(t, here, "cat version"), run(t, on(t, chip, "exec", "cat", "/proc/version")))

	submit(t, chip, "--name", "done", "sh", "-c", "echo result >r")
	run(t, on(t, chip, "logs", "-f", "done"))
	run(t, cp("done:/job", "results"))
	expect(t, "a finished job's file", onHost(t, here, "cat results/r"), "result\n")
}

func TestAnotherImageOnManyHosts(t *testing.T) {
	t.Parallel()
	hosts, running, addresses, key := startHostsOf(t, equalCores(3))
	laptop, other := rookery(t).With("ROOKERY_HOME", t.TempDir()), smallImage(t)
	outside := func(command string, args ...string) *exec.Cmd {
		return laptop.Command(within(t, 1), append([]string{command, "--connect", addresses[1], "--key", key}, args...)...)
	}
	onHost(t, other, "mkdir -p etc; echo other >etc/which; echo ann:x:7:7::/home/ann:/bin/sh >etc/passwd; chmod -R a+rX .")
	run(t, outside("exec", "--image", other, "--save-image", "third", "sh", "-c", "echo third >>/etc/which"))
	job := begin(t, outside("exec", "--image", "third", "--name", "j", "--user", "ann", "sh", "-c", "echo $HOME; read x; for k in 0 1 2; do taskset -c $k cat /etc/which; done"))
	job.await("/home/ann")
	running[0].kill()
	expect(t, "a visitor's image", run(t, on(t, hosts[2], "exec", "--in", "j", "cat", "/etc/which")), "other\nthird\n")
	expect(t, "the log", run(t, on(t, hosts[2], "logs", "j")), "/home/ann\n")
	run(t, outside("cp", "j:/etc/which", other+"/copy"))
	expect(t, "the copy", string(must(os.ReadFile(other+"/copy"))(t)), "other\nthird\n")
	job.enter("go\n")
	expect(t, "the job", job.ends(0), "/home/ann\n"+strings.Repeat("other\nthird\n", 3))
	begin(t, on(t, hosts[2], "exec", "cat", "/etc/which")).ends(1)
}

func TestVisitingADetachedJobOfAClientThatConnects(t *testing.T) {
	t.Parallel()
	_, _, addresses, key := startHostsOf(t, equalCores(3))
	laptop, dir, copies := rookery(t).With("ROOKERY_HOME", laptopStore(t)), t.TempDir(), t.TempDir()
	outside := func(command string, args ...string) *exec.Cmd {
		return laptop.Command(within(t, 1), append([]string{command, "--connect", addresses[1], "--key", key}, args...)...)
	}
	onHost(t, dir, "echo host >first")
	run(t, outside("exec", "--detach", "--name", "j", "--dir", dir, "sh", "-c", "read x </dev/ptmx"))
	expect(t, "what a visitor sees", run(t, outside("exec", "--in", "j", "sh", "-c", "echo visitor >made; cat first")), "host\n")
	run(t, outside("cp", "j:made", copies))
	run(t, outside("cp", copies+"/made", "j:copied"))
	run(t, outside("kill", "j"))
	begin(t, outside("attach", "j")).ends(143)
	expect(t, "the folder", onHost(t, dir, "cat first made copied"), "host\nvisitor\nvisitor\n")
}

func TestStatusSaysThatAChipIsFull(t *testing.T) {
	t.Parallel()
	debian(t)
	chip := upWith(t, rookery(t), "--kernels", "3", "--image", imageName, "--host-memory", "256MiB", "--durability", "crash")
	look := func() (s control.Status) {
		must(0, json.Unmarshal([]byte(run(t, on(t, chip, "status", "--json"))), &s))(t)
		return s
	}
	submit(t, chip, "true")
	submit(t, chip, "sleep", "1000")
	waitUntil(t, "status counts the jobs", func() bool {
		jobs := look().Jobs
		return jobs != nil && *jobs == control.JobCounts{Unfinished: 1, Finished: 1}
	})
	if u := look().Usage[0]; u.MemoryFull || u.Memory < 128<<20 || u.Memory > 160<<20 || u.DiskFree == 0 {
		t.Errorf("an empty chip has %+v", u)
	}
	begin(t, on(t, chip, "exec", "sh", "-c", "yes | head -c 200M >/dev/shm/fill")).ends(1, "No space")
	waitUntil(t, "status warns", func() bool { return strings.Contains(run(t, on(t, chip, "status")), "% full") })
	if u := look().Usage[0]; !u.MemoryFull || u.MemoryFiles < u.Memory/2 {
		t.Errorf("a full chip has %+v", u)
	}
	run(t, on(t, chip, "exec", "rm", "/dev/shm/fill"))
	begin(t, on(t, chip, "logs", "-f", submit(t, chip, "yes"))).awaitSaid("waits for `rookery attach`")
	run(t, on(t, chip, "kill", "--all", "--discard"))
	waitUntil(t, "it has room again", func() bool {
		s := look()
		return !s.Usage[0].MemoryFull && s.Jobs != nil && *s.Jobs == control.JobCounts{}
	})
}
