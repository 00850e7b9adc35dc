package test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/kernel/job/message"
)

// inVolume runs a script in the volume v, with more flags if they are given.
func inVolume(t *testing.T, chip *rig.Chip, script string, flags ...string) string {
	t.Helper()
	return run(t, on(t, chip, "exec", append(flags, "--volume", "v:/v", "--cwd", "/v", "sh", "-ec", script)...))
}

func volumeCommand(t *testing.T, chip *rig.Chip, verb string, args ...string) *session {
	return begin(t, chip.Binary.Command(within(t, 1), append([]string{"volume", verb, "--state", chip.State}, args...)...))
}

func expectVolumes(t *testing.T, chip *rig.Chip, want ...message.Volume) {
	t.Helper()
	var got []message.Volume
	must(0, json.Unmarshal([]byte(volumeCommand(t, chip, "list", "--json").ends(0)), &got))(t)
	if !slices.Equal(got, want) {
		t.Errorf("the volumes are %+v, and should be %+v", got, want)
	}
}

func TestAVolumeOutlivesItsJobs(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	inVolume(t, chip, "mkdir -p a/b c; echo one >a/b/f; taskset -c 3 ln a/b/f g; mv a c; ln -s g h", "--via", "0")
	expect(t, "the files", inVolume(t, chip, "cat h c/a/b/f; cd c/a; pwd -P; cd ../../..; pwd -P", "--via", "1"), "one\none\n/v/c/a\n/\n")
	expectVolumes(t, chip, message.Volume{Name: "v", Used: 6 * 4096})
	begin(t, on(t, chip, "exec", "ls", "/v")).ends(2, "No such file")
	begin(t, on(t, chip, "exec", "--volume", "v:/v", "ln", "/v/g", "/tmp/g")).ends(1, "cross-device")
	for _, change := range []string{"echo >g", "echo >new", "rm g", "mkdir d", "chmod 0 g", "mv g i"} {
		begin(t, on(t, chip, "exec", "--volume", "v:/tmp/r:ro", "--cwd", "/tmp/r", "bash", "-c", "cat g && "+change)).ends(1, "Read-only")
	}
	for flag, complaint := range map[string]string{"v": "NAME:PATH", "./v:/v": "--mount", "v:/": "--image", "v:/v:z": "no option", "a b:/v": "cannot name"} {
		begin(t, on(t, chip, "exec", "--volume", flag, "true")).ends(125, complaint)
	}
	for _, flags := range [][]string{{"v:/etc/passwd/v"}, {"v:/v", "--volume", "w:/v"}, {"v:/v:ro", "--volume", "w:/v/new"}} {
		begin(t, on(t, chip, "exec", slices.Concat([]string{"--volume"}, flags, []string{"true"})...)).ends(125, "--volume: ")
	}

	holder := begin(t, on(t, chip, "exec", "--volume", "v:/v:ro", "flock", "/v/g", "sh", "-c", "echo ready; read x"))
	holder.await("ready")
	begin(t, on(t, chip, "exec", "--volume", "v:/v", "flock", "-n", "/v/g", "true")).ends(1)
	volumeCommand(t, chip, "remove", "v").ends(125, "a job is using")
	holder.enter("\n")
	holder.ends(0)
	volumeCommand(t, chip, "remove", "v").ends(0)
	volumeCommand(t, chip, "remove", "v").ends(125, "no volume")
	expect(t, "a new volume of that name", inVolume(t, chip, "ls -A; touch mine", "--user", "1000"), "")
}

func TestADaemonKeepsItsVolume(t *testing.T) {
	t.Parallel()
	const daemon = `echo kept >/v/f; rm -f /tmp/out; mkfifo /tmp/out
		taskset -c 3 setsid sh -c 'cat /v/f >/tmp/out; exec sleep infinity' </dev/null >/dev/null 2>&1 & echo $!`
	chip := up(t, 4)
	expectKept := func(pid string) {
		t.Helper()
		pid = strings.TrimSpace(pid)
		volumeCommand(t, chip, "remove", "v").ends(125, "process "+pid+", which job ")
		expect(t, "what the daemon reads", run(t, on(t, chip, "exec", "cat", "/tmp/out")), "kept\n")
		run(t, on(t, chip, "exec", "sh", "-c", "while kill "+pid+"; do :; done 2>/dev/null"))
		volumeCommand(t, chip, "remove", "v").ends(0)
	}
	expectKept(inVolume(t, chip, daemon, "--via", "0"))
	expectKept(inVolume(t, chip, daemon, "--via", "2")) // the registrar

	outer := begin(t, on(t, chip, "exec", "--name", "outer", "--volume", "v:/v", "sh", "-c", "echo ready; read x"))
	outer.await("ready")
	pid := run(t, on(t, chip, "exec", "--in", "outer", "sh", "-c", daemon))
	outer.enter("\n")
	outer.ends(0)
	expectKept(pid)
}

func TestAQuotaBoundsAllKernelsTogether(t *testing.T) {
	t.Parallel()
	const quota = 4 << 20
	chip := up(t, 4)
	volumeCommand(t, chip, "create", "v", "--quota", "4MiB").ends(0)
	inVolume(t, chip, "touch 0 1 2 3; for k in *; do taskset -c $k sh -c \"dd if=/dev/zero of=$k.data bs=4k\" 2>/dev/null & done; wait")
	expectVolumes(t, chip, message.Volume{Name: "v", Used: quota, Quota: quota})
	for _, change := range []string{"touch new", "mkdir new", "truncate -s 8k 0", "fallocate -l 8k 1", "seq 9000 >>2"} {
		begin(t, on(t, chip, "exec", "--volume", "v:/v", "--cwd", "/v", "sh", "-c", change)).ends(1, "No space left")
	}
	expect(t, "what is free", inVolume(t, chip, "seq 900000 >/tmp/other; stat -f -c '%b %a' ."), "1024 0\n")
	inVolume(t, chip, "rm *; taskset -c 2 dd if=/dev/zero of=all bs=1M count=3 2>/dev/null")
	volumeCommand(t, chip, "create", "v").ends(0)
	expectVolumes(t, chip, message.Volume{Name: "v", Used: 3 << 20, Quota: quota})
	volumeCommand(t, chip, "create", "v", "--quota", "none").ends(0)
	inVolume(t, chip, "cp all more")
}

func TestVolumesGoThroughAnArchive(t *testing.T) {
	t.Parallel()
	const list = "find . -printf '%p %M %n %u %T@\n' | sort; cksum d/f"
	chip, archive := up(t, 3), filepath.Join(t.TempDir(), "archive")
	inVolume(t, chip, "mkdir d; seq 100000 >d/f; ln d/f g; chmod 710 .", "--user", "1000")
	volumeCommand(t, chip, "create", "v", "--quota", "64KiB").ends(0)
	volumeCommand(t, chip, "create", "empty").ends(0)
	run(t, on(t, chip, "export", archive))
	copied := upWith(t, rookery(t), "--from", archive, "--kernels", "4")
	expect(t, "the files", inVolume(t, copied, list), inVolume(t, chip, list))
	expectVolumes(t, copied, message.Volume{Name: "empty"}, message.Volume{Name: "v", Used: 146 * 4096, Quota: 64 << 10})
}

func TestAVolumeIsLargerThanMemory(t *testing.T) {
	t.Parallel()
	debian(t)
	chip := upWith(t, rookery(t), "--image", imageName, "--kernels", "3", "--host-memory", "180MiB")
	sum := inVolume(t, chip, "head -c 1M /dev/urandom >seed; cat $(yes seed | head -n 200) | tee large | cksum", "--via", "0")
	run(t, on(t, chip, "fault", "wipe", "0"))
	run(t, on(t, chip, "fault", "restart", "0"))
	expect(t, "the file's sum", inVolume(t, chip, "cksum <large", "--via", "1"), sum)
	if usage := run(t, on(t, chip, "df")); !strings.Contains(usage, chip.State) || !strings.Contains(usage, "201.0 MiB") {
		t.Errorf("df says:\n%s", usage)
	}
}
