package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

// slurmConf is a cluster of three nodes on this machine.
const slurmConf = `ClusterName=test
SlurmctldHost=%[2]s(127.0.0.1)
SlurmctldPort=%[3]s
SlurmUser=root
AuthInfo=socket=%[1]s/munge.socket
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
StateSaveLocation=%[1]s
SlurmctldPidFile=%[1]s/ctld.pid
SlurmdSpoolDir=%[1]s/spool.%%n
SlurmdPidFile=%[1]s/%%n.pid
NodeName=n1 NodeHostname=%[2]s NodeAddr=127.0.0.1 Port=%[4]s
NodeName=n2 NodeHostname=%[2]s NodeAddr=127.0.0.1 Port=%[5]s
NodeName=n3 NodeHostname=%[2]s NodeAddr=127.0.0.1 Port=%[6]s
PartitionName=all Nodes=ALL Default=YES State=UP
`

func startSlurm(t *testing.T) (env string) {
	need.Root(t, "to run Slurm")
	need.Programs(t, "slurmctld", "slurmd", "srun", "munged")
	dir := must(os.MkdirTemp(scratch, "slurm"))(t)
	machine, _, _ := strings.Cut(must(os.Hostname())(t), ".")
	values := []any{dir, machine}
	for range 4 {
		values = append(values, strings.TrimPrefix(freeAddress(t), "127.0.0.1:"))
	}
	must(0, os.WriteFile(dir+"/slurm.conf", fmt.Appendf(nil, slurmConf, values...), 0o644))(t)
	onHost(t, dir, "umask 077; head -c 128 /dev/urandom >munge.key")
	env = "SLURM_CONF=" + dir + "/slurm.conf"
	daemon := func(line string) {
		cmd := exec.Command("sh", "-c", "exec "+line)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), env)
		s := begin(t, cmd)
		t.Cleanup(func() {
			_ = cmd.Process.Signal(syscall.SIGTERM)
			if _ = cmd.Wait(); t.Failed() {
				t.Log(line, ": ", &s.stderr)
			}
		})
	}
	daemon("munged -Ff --key-file $PWD/munge.key --socket $PWD/munge.socket --pid-file $PWD/munge.pid --seed-file $PWD/munge.seed")
	waitUntil(t, "munged listens", func() bool { _, err := os.Stat(dir + "/munge.socket"); return err == nil })
	for _, line := range []string{"slurmctld -D", "slurmd -D -N n1", "slurmd -D -N n2", "slurmd -D -N n3"} {
		daemon(line)
	}
	return env
}

func TestSlurm(t *testing.T) {
	t.Parallel()
	debian(t)
	env, shared := startSlurm(t), t.TempDir()
	chip := &rig.Chip{Binary: rookery(t), State: shared + "/n2"}
	for round := range 2 { // the second resumes the chip, on other ports
		cmd := exec.CommandContext(within(t, 1), "srun", "-N3", chip.Binary.Path, "host", "--state", shared, "--kernels", "9", "--image", imageName)
		cmd.Env = append(os.Environ(), env)
		srun := begin(t, cmd)
		srun.awaitSaid("use it with --state " + chip.State)
		script := fmt.Sprintf("echo %d >>/tmp/log; taskset -c 8 cat /tmp/log", round+1)
		expect(t, "the log", run(t, on(t, chip, "exec", "sh", "-c", script)), counted(round+1))
		run(t, on(t, chip, "down"))
		srun.ends(0)
	}

	job := t.TempDir()
	cmd := exec.CommandContext(within(t, 1), "sbatch", "--wait", "-N3", "--output", shared+"/output", "../deploy/rookery.sbatch",
		shared, "9", imageName, "--dir", job, "--", "sh", "-c", "cat /tmp/log >log; exit 3")
	cmd.Env = append(os.Environ(), env, "PATH="+filepath.Dir(chip.Binary.Path)+":"+os.Getenv("PATH"))
	begin(t, cmd).ends(3)
	expect(t, "the log, in a batch job", onHost(t, job, "cat log"), counted(2))
}

func TestABatchJobOutlivesAHost(t *testing.T)         { signalAHostOfABatchJob(t, 2, syscall.SIGKILL) }
func TestABatchJobEndsBesideAFrozenHost(t *testing.T) { signalAHostOfABatchJob(t, 2, syscall.SIGSTOP) }

// `down` does not fail for that one.
func TestABatchJobEndsThoughItsFirstHostIsFrozen(t *testing.T) {
	signalAHostOfABatchJob(t, 0, syscall.SIGSTOP)
}

func signalAHostOfABatchJob(t *testing.T, host int, sig syscall.Signal) {
	t.Parallel()
	debian(t)
	env, shared := startSlurm(t), t.TempDir()
	chip := &rig.Chip{Binary: rookery(t), State: shared + "/n1"}
	cmd := exec.CommandContext(within(t, 1), "sbatch", "--wait", "-N3", "--output", shared+"/output", "../deploy/rookery.sbatch",
		shared, "3", imageName, "--", "sh", "-c", "echo started; until [ -e /tmp/go ]; do sleep 0.1; done; exit 3")
	cmd.Env = append(os.Environ(), env, "PATH="+filepath.Dir(chip.Binary.Path)+":"+os.Getenv("PATH"))
	batch := begin(t, cmd)
	if !eventually(func() bool {
		text, _ := os.ReadFile(shared + "/output")
		return bytes.Contains(text, []byte("started"))
	}) {
		t.Fatal("the job does not start")
	}
	pid := status(t, chip).Instances[host].PID
	for range 2 { // its supervisor, and that one's `rookery host`
		stat := must(os.ReadFile(fmt.Sprint("/proc/", pid, "/stat")))(t)
		pid = must(strconv.Atoi(strings.Fields(string(stat[bytes.LastIndexByte(stat, ')'):]))[2]))(t)
	}
	must(0, rig.Signal(pid, sig))(t)
	run(t, on(t, chip, "exec", "sh", "-c", "taskset -c 2 sleep 2; touch /tmp/go"))
	batch.ends(3)
}

// Here Slurm is only its variables and a script for scontrol, so no task is ended for another's failure.
func TestAStepThatCannotResumeTheChipFailsOnEveryNode(t *testing.T) {
	t.Parallel()
	shared, tools := t.TempDir(), t.TempDir()
	const scontrol = "#!/bin/sh\nif [ $2 = hostnames ]; then echo $3; else echo NodeAddr=127.0.0.1; fi\n"
	must(0, os.WriteFile(tools+"/script", []byte(scontrol), 0o644))(t)
	onHost(t, tools, "install script scontrol; mkdir old new; echo 1 >old/version; echo 2 >new/version")
	steps := 0
	step := func(nodes, image string) (tasks []*session) {
		steps++
		for node := range strings.FieldsSeq(nodes) {
			cmd := rookery(t).Command(within(t, 1), "host", "--state", shared, "--kernels", "3", "--host-memory", "500m", "--image", tools+"/"+image)
			cmd.Env = append(cmd.Environ(), "PATH="+tools+":"+os.Getenv("PATH"), "SLURMD_NODENAME="+node, "SLURM_STEP_NODELIST="+nodes,
				fmt.Sprint("SLURM_STEP_NUM_TASKS=", len(strings.Fields(nodes))), fmt.Sprint("SLURM_STEP_ID=", steps))
			tasks = append(tasks, begin(t, cmd))
		}
		return tasks
	}
	runs := func() {
		tasks := step("a b c", "old")
		for _, task := range tasks {
			task.awaitSaid("the chip is ready")
		}
		run(t, on(t, &rig.Chip{Binary: rookery(t), State: shared + "/a"}, "down"))
		for _, task := range tasks {
			task.ends(0)
		}
	}
	runs()
	for _, c := range []struct{ nodes, image, words string }{
		{"b c d", "old", "--nodelist=a,b,c"}, {"a b c d", "old", "--nodelist=a,b,c"}, {"c", "old", "--nodelist=a,b,c"}, {"a b c", "new", "has the image"},
	} {
		for _, task := range step(c.nodes, c.image) {
			task.ends(125, c.words)
		}
	}
	runs()
}
