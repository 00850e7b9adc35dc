package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/kernel/node"
)

func submit(t *testing.T, chip *rig.Chip, args ...string) (id string) {
	t.Helper()
	return strings.TrimSpace(run(t, on(t, chip, "exec", append([]string{"--detach"}, args...)...)))
}

func awaitQueued(t *testing.T, chip *rig.Chip, id, resource string) {
	t.Helper()
	waitUntil(t, "job "+id+" waits for "+resource, func() bool {
		return slices.ContainsFunc(jobsOf(t, chip), func(j listedJob) bool { return j.ID.String() == id && j.State == "queued" && j.WaitsFor == resource })
	})
}

// TestQueueForMemory keeps its order through `down` and `up`, and a job that is killed in it never runs.
func TestQueueForMemory(t *testing.T) {
	t.Parallel()
	debian(t)
	chip := upWith(t, rookery(t), "--kernels", "3", "--image", imageName, "--host-memory", "2GiB")
	holder := submit(t, chip, "--memory", "300m", "perl", "-e", `for (;;) { push @all, "x" x (2e6 + @all); sleep 1 }`)
	var ids []string
	for _, priority := range []string{"low", "normal", "99", "high", "0"} {
		ids = append(ids, submit(t, chip, "--memory", "1255m", "--priority", priority, "sh", "-c", "echo $0 >>/tmp/order", priority))
		awaitQueued(t, chip, ids[len(ids)-1], "memory")
	}
	waitUntil(t, "status shows the queue", func() bool { return strings.Contains(run(t, on(t, chip, "status")), "5 for memory") })
	run(t, on(t, chip, "kill", ids[2]))
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	run(t, on(t, chip, "kill", holder))
	for _, id := range slices.Delete(ids, 2, 3) {
		run(t, on(t, chip, "attach", id))
	}
	expect(t, "the order", run(t, on(t, chip, "exec", "cat", "/tmp/order")), "high\nnormal\n0\nlow\n")
}

// TestQueueForCores fills the cores with a job that spins until one behind it has run.
func TestQueueForCores(t *testing.T) {
	t.Parallel()
	debian(t)
	chip := upWith(t, rookery(t).With("GOMAXPROCS", "8"), "--kernels", "9", "--image", imageName)
	const compute = `i=0; while [ $((i += 1)) -lt 20000 ]; do :; done`
	first := submit(t, chip, "--priority", "high", "sh", "-c",
		`for k in 0 1 2 3 4 5 6 7; do taskset -c $k sh -c 'until [ -e /tmp/done ]; do `+compute+`; done' & done; wait`)
	second := submit(t, chip, "sh", "-c", `until [ -e /tmp/seen ]; do `+compute+`; done; `+compute+`; touch /tmp/done`)
	awaitQueued(t, chip, second, "cores")
	run(t, on(t, chip, "exec", "touch", "/tmp/seen"))
	run(t, on(t, chip, "attach", second))
	run(t, on(t, chip, "attach", first))
}

// TestBlockedKernelHoldsUpNoOthers blocks the home of /tmp, and then the dispatcher.
func TestBlockedKernelHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	for _, kernel := range []string{"1", "7"} {
		t.Run(kernel, func(t *testing.T) {
			t.Parallel()
			chip := up(t, 8)
			submit(t, chip, "--via", "0", "sleep", "1001")
			submit(t, chip, "--via", kernel, "sleep", "1002")
			run(t, on(t, chip, "exec", "sh", "-c", "cd /dev/shm; touch $(seq 100)")) // on every shard
			span := strings.Fields(run(t, on(t, chip, "exec", "sh", "-c", "cd /dev/shm; date +%s%N; mkdir $(seq 101 140); date +%s%N")))
			run(t, on(t, chip, "fault", "kill", kernel, "9"))
			waitUntil(t, "new jobs keep clear of it", func() bool { return run(t, on(t, chip, "exec", "sh", "-c", "echo $TMPDIR")) != "\n" })
			ps, jobs := begin(t, on(t, chip, "ps")), begin(t, on(t, chip, "jobs"))
			proc := begin(t, on(t, chip, "exec", "sh", "-ec", `cat /proc/[0-9]*/cmdline || true`))
			partial := begin(t, on(t, chip, "exec", "sh", "-ec", `cat /proc/locks & df /dev/shm; wait $!`))
			totals := begin(t, on(t, chip, "exec", "cat", "/proc/meminfo"))
			compile := begin(t, on(t, chip, "exec", "--memory", "300m", "sh", "-ec", `echo 'int main() { return 7; }' | cc -xc -; ./a.out`))
			for _, list := range []string{
				ps.ends(125, "processes of kernels ["+kernel+"] are missing"),
				jobs.ends(125, "jobs of kernels ["+kernel+"] are missing"),
				proc.ends(0, "kernels ["+kernel+"] did not answer, so /proc left out their processes"),
			} {
				if !strings.Contains(list, "1001") {
					t.Errorf("a job that can be reached is missing from: %s", list)
				}
			}
			compile.ends(7)
			partial.ends(0)
			changedAt := func() string { return run(t, on(t, chip, "exec", "date", "-r", "/dev/shm", "+%s%N")) }
			meanwhile := changedAt()
			if at := strings.TrimSpace(meanwhile); at < span[0] || at > span[1] {
				t.Errorf("/dev/shm was last changed within %s, and not at %s", span, at)
			}
			expect(t, "the links of /dev/shm", run(t, on(t, chip, "exec", "stat", "-c", "%h", "/dev/shm")), "42\n")
			run(t, on(t, chip, "fault", "restart", kernel, "9"))
			awaitWhole(t, chip)
			totals.ends(0)
			if later := changedAt(); later != meanwhile {
				t.Errorf("the time of /dev/shm went from %s to %s", meanwhile, later)
			}
			commands := func() string {
				return string(must(on(t, chip, "exec", "--via", "0", "sh", "-c", "cat /proc/[0-9]*/cmdline || true").CombinedOutput())(t))
			}
			var heard time.Time
			waitUntil(t, "the kernel is listed again", func() bool {
				heard = time.Now()
				return strings.Contains(commands(), "sleep\x001002")
			})
			run(t, on(t, chip, "fault", "pause", kernel))
			list := commands()
			starved := time.Since(heard) >= time.Duration(node.LongPatience) && strings.Contains(list, "/proc left out")
			if !strings.Contains(list, "sleep\x001002") && !starved {
				t.Errorf("a process whose kernel is only being taken over is missing, too soon or with no word, from: %q", list)
			}
		})
	}
}
