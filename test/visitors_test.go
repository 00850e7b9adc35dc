package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/kernel/job/message"
)

func TestWhatAVisitorHasLeftIsKilledWithItsJob(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, flag := range []string{"--rm", "--rm=false"} {
		outer := begin(t, on(t, chip, "exec", flag, "--name", "outer", "sh", "-c", "echo up; read x"))
		outer.await("up")
		pid := strings.TrimSpace(run(t, on(t, chip, "exec", "--in", "outer", "taskset", "-c", "2", "sh", "-c", "setsid sleep 1000 >/dev/null 2>&1 & echo $!")))
		state := func() string {
			return run(t, on(t, chip, "exec", "sh", "-c", "grep -qs ') [^Z]' /proc/"+pid+"/stat && echo alive || echo dead"))
		}
		expect(t, "what the visitor has left", state(), "alive\n")
		if flag == "--rm" {
			outer.enter("\n")
			outer.ends(0)
		} else {
			run(t, on(t, chip, "kill", "outer"))
			outer.ends(143)
		}
		waitUntil(t, "its end", func() bool { return state() == "dead\n" })
	}
}

func TestACopyOfATreeNeedsFewDescriptors(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	submit(t, chip, "--name", "j", "sh", "-c", "touch $(seq 200)")
	run(t, on(t, chip, "logs", "-f", "j"))
	expect(t, "the files", onHost(t, t.TempDir(), "ulimit -n 32; "+chip.Binary.Path+" cp --state "+chip.State+" j:/job out; ls out | wc -l"), "200\n")
}

func TestACopyNeedsNoRoomForResults(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	for i := range message.MostFinished {
		submit(t, chip, "--via", "0", "--name", fmt.Sprint("j", i), "mkdir", "made")
	}
	run(t, on(t, chip, "logs", "-f", "j0"))
	run(t, on(t, chip, "kill", "--all"))
	begin(t, on(t, chip, "exec", "--via", "0", "true")).ends(125, "finished jobs")
	expect(t, "a job that may start on any kernel", run(t, on(t, chip, "exec", "echo", "taken")), "taken\n")
	run(t, on(t, chip, "cp", "j0:made", dir))
	expect(t, "the copy", onHost(t, dir, "ls"), "made\n")
}

func TestACopyToAFifoCanBeInterrupted(t *testing.T) {
	t.Parallel()
	chip, fifo := up(t, 3), t.TempDir()+"/fifo"
	submit(t, chip, "--name", "j", "sh", "-c", "seq 500000 >f")
	run(t, on(t, chip, "logs", "-f", "j"))
	must(0, syscall.Mkfifo(fifo, 0o600))(t)
	s := begin(t, on(t, chip, "cp", "j:f", fifo))
	reader := must(os.Open(fifo))(t)
	defer reader.Close()
	expect(t, "its start", nextBytes(t, reader, 2), "1\n")
	must(0, s.cmd.Process.Signal(syscall.SIGTERM))(t)
	s.ends(125, "terminated")
}

func TestAFollowerKnowsWhetherTheChangesAreInTheFolder(t *testing.T) {
	t.Parallel()
	hosts, running, addresses, key := startHostsOf(t, equalCores(3))
	dir, job := t.TempDir(), []string{compile(t, crossCompiler, "testdata/late_store.c")}
	home := laptopStore(t)
	laptop := rookery(t).With("ROOKERY_HOME", home)
	run(t, on(t, hosts[0], "exec", append([]string{"--detach", "--name", "near", "--dir", dir}, job...)...))
	run(t, laptop.Command(within(t, 1), append([]string{"exec", "--connect", addresses[1], "--key", key, "--detach", "--name", "far", "--dir", t.TempDir()}, job...)...))
	run(t, on(t, hosts[0], "exec", "--detach", "--name", "waits", "--dir", dir, "sh", "-c", ": >/tmp/made-$$; until [ -e /tmp/go ]; do :; done; echo later >other"))
	waitUntil(t, "all have begun", func() bool {
		return strings.Count(run(t, on(t, hosts[1], "exec", "sh", "-c", "echo /tmp/*")), "made-") == 3
	})
	killBackgroundServers(t, home)
	running[0].kill()
	waitUntil(t, "no process of h0 can serve the folder", func() bool { return len(processesNaming(hosts[0].State)) == 0 })
	time.Sleep(trustSpan)
	run(t, on(t, hosts[1], "exec", "sh", "-c", ": >/tmp/go"))
	begin(t, on(t, hosts[1], "logs", "-f", "far")).ends(0, "not be in its folders")
	follower := begin(t, on(t, hosts[1], "logs", "-f", "near"))
	follower.awaitSaid("not be in its folders")
	other := begin(t, on(t, hosts[1], "logs", "-f", "waits"))
	other.awaitSaid("waits for a folder")
	client := begin(t, on(t, hosts[1], "attach", "waits"))
	follower.ends(0)
	other.ends(0)
	expect(t, "the folder", onHost(t, dir, "cat result other"), "made\nlater\n")
	client.ends(0)
}

func TestLogsDoNotRunAheadOfAKilledBackgroundServer(t *testing.T) {
	t.Parallel()
	hosts, _, addresses, key := startHostsOf(t, equalCores(3))
	dir, home := t.TempDir(), laptopStore(t)
	far := func(verb string, args ...string) *exec.Cmd {
		return rookery(t).With("ROOKERY_HOME", home).Command(within(t, 1), append([]string{verb, "--connect", addresses[0], "--key", key}, args...)...)
	}
	run(t, far("exec", "--detach", "--name", "j", "--dir", dir, compile(t, crossCompiler, "testdata/late_store.c"), "stored"))
	waitUntil(t, "the job has begun", func() bool {
		return strings.Contains(run(t, on(t, hosts[0], "exec", "sh", "-c", "echo /tmp/*")), "made-")
	})
	killBackgroundServers(t, home)
	follower := begin(t, far("logs", "-f", "j"))
	run(t, on(t, hosts[0], "exec", "sh", "-c", ": >/tmp/go"))
	follower.awaitSaid("out of reach")
	expect(t, "the output, with a word", begin(t, far("logs", "j")).ends(0, "out of reach"), "stored\n")
	client := begin(t, far("attach", "j"))
	follower.await("stored")
	expect(t, "the folder", onHost(t, dir, "cat result"), "made\n")
	run(t, on(t, hosts[0], "exec", "sh", "-c", ": >/tmp/end"))
	follower.ends(0)
	client.ends(0)
}
