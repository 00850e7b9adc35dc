package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	control "rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

func TestUsersOwnTheirJobs(t *testing.T) {
	t.Parallel()
	hosts, running, addresses, key := startHostsOf(t, equalCores(3))
	admin, keys, dir := hosts[1], t.TempDir(), t.TempDir()
	add := func(name, file string) func(command string, args ...string) *exec.Cmd {
		run(t, admin.Binary.Command(within(t, 1), "user", "add", "--state", admin.State, name, keys+"/"+file))
		laptop := rookery(t).With("ROOKERY_HOME", t.TempDir())
		return func(command string, args ...string) *exec.Cmd {
			return laptop.Command(within(t, 1), slices.Concat(strings.Fields(command), []string{"--connect", addresses[2], "--key", keys + "/" + file}, args)...)
		}
	}
	ann, bob := add("ann", "ann"), add("bob", "bob")

	job := begin(t, ann("exec", "--name", "hers", "--dir", dir, "sh", "-c", "echo $$ >pid; echo up; read x; echo $x >late"))
	job.await("up")
	pid := strings.TrimSpace(onHost(t, dir, "cat pid"))
	var jobs []message.Job
	must(0, json.Unmarshal([]byte(run(t, bob("jobs", "--json"))), &jobs))(t)
	expect(t, "the owner", jobs[0].Owner, "ann")
	for _, cmd := range []*exec.Cmd{
		bob("kill", "hers"), bob("attach", "hers"), bob("logs", "hers"), bob("exec", "--in", "hers", "cat", "pid"), bob("cp", "hers:pid", keys),
		bob("user revoke", "ann"), bob("user add", "eve", keys+"/eve"), bob("volume remove", "v"),
		bob("down"), bob("fault", "kill", "0"), bob("hosts remove", "h0"), bob("export", keys+"/all"),
	} {
		begin(t, cmd).ends(125, "only the chip's administrator")
	}
	begin(t, bob("gdb", pid)).ends(125, "another user's")
	begin(t, bob("exec", "sh", "-c", "kill -9 -1; kill -9 "+pid)).ends(1, "not permitted")
	tuner := compile(t, crossCompiler, "testdata/tuner.c")
	expect(t, "what another user may change", run(t, bob("exec", tuner, pid)), "")
	expect(t, "what the owner may", run(t, ann("exec", tuner, pid)), "nice group policy io affinity limit oom ")
	run(t, bob("kill", "--all"))
	waitUntil(t, "every host gives a user its status", func() bool { return !strings.Contains(run(t, bob("status")), "unreachable") })

	// The hosts refuse too, where the command line does not ask them.
	c := must(control.Connect(within(t, 1), addresses[2], keys+"/bob"))(t)
	_, asked := instance.Query(within(t, 1), c.Instances(), 0)
	for what, err := range map[string]error{"kill": c.Kill(0), "cut": c.Cut(0), "down": c.Down(within(t, 1)), "a tunnel": asked} {
		if !strings.Contains(fmt.Sprint(err), "administrator") && !errors.Is(err, hostnet.ErrRefused) {
			t.Errorf("%s with a user's key gave %v", what, err)
		}
	}

	reader := begin(t, ann("logs", "-f", "hers"))
	reader.await("up")
	expect(t, "the owner's visit", run(t, ann("exec", "--in", "hers", "sh", "-c", "kill -0 "+pid+" && cat pid")), pid+"\n")
	expect(t, "the administrator's", run(t, on(t, admin, "exec", "--in", "hers", "sh", "-c", "kill -0 "+pid+" && cat pid")), pid+"\n")
	running[0].kill()
	run(t, admin.Binary.Command(within(t, 1), "user", "revoke", "--state", admin.State, "ann"))
	begin(t, ann("exec", "sh", "-c", ":")).ends(125, "revoked")
	job.ends(125, "revoked")
	reader.ends(125, "revoked")

	begin(t, rookery(t).Command(within(t, 1), "host", "--state", keys+"/state", "--chip", strings.TrimSuffix(key, ".key"), "--name", "h0", "--key", keys+"/bob")).ends(125, "a host needs")
	renewed := add("ann", "renewed")
	begin(t, ann("jobs")).ends(125, "revoked")
	job = begin(t, renewed("attach", "hers"))
	job.enter("again\n")
	expect(t, "the job with a new key", job.ends(0)+onHost(t, dir, "cat late"), "up\nagain\n")

	run(t, bob("exec", "--detach", "--name", "his", "sh", "-c", "echo kept"))
	run(t, on(t, admin, "export", keys+"/archive"))
	second := upWith(t, admin.Binary, "--from", keys+"/archive")
	must(0, json.Unmarshal([]byte(run(t, on(t, second, "jobs", "--json"))), &jobs))(t)
	expect(t, "the exported job", jobs[0].Name+" "+jobs[0].Owner+" "+run(t, on(t, second, "logs", "his")), "his bob kept\n")
	expect(t, "the exported users", run(t, second.Binary.Command(within(t, 1), "user", "list", "--state", second.State)), run(t, bob("user list")))
	begin(t, on(t, second, "exec", "--name", "his", "cat")).ends(125, "is called his")
}
