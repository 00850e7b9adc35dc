package test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
)

// heldBy is the MiB that a host's processes hold, and that Linux could not put on a disk without swap.
func heldBy(host *rig.Chip) (mib int) {
	kib := 0
	for _, pid := range processesNaming("\x00" + host.State + "\x00") {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
		for _, line := range regexp.MustCompile(`Pss_(?:Anon|Shmem): +(\d+)`).FindAllSubmatch(text, -1) {
			n, _ := strconv.Atoi(string(line[1]))
			kib += n
		}
	}
	return kib >> 10
}

func needDisk(t *testing.T) {
	var disk unix.Statfs_t
	if unix.Statfs(t.TempDir(), &disk) != nil || disk.Type == unix.TMPFS_MAGIC {
		t.Skip("the state folders would be in memory")
	}
}

// Each guest holds most of what a host offers. Then a host has two of them, and neither may be killed or stopped.
func TestAHostWithTooManyGuestsKeepsToItsMemory(t *testing.T) {
	needDisk(t)
	const limit, each = 512, 270
	program := compile(t, crossCompiler, "testdata/heap.c")
	for _, name := range []string{"an heir", "a stand-in that grows"} {
		t.Run(name, func(t *testing.T) {
			hosts, _, _ := startMembersOf(t, rookery(t), 4, "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 8\n", "--host-memory", fmt.Sprint(limit, "m"))
			var guests []*session
			for core := range 4 {
				if core == 3 && name != "an heir" {
					run(t, on(t, hosts[0], "fault", "kill", "3"))
				}
				guests = append(guests, begin(t, on(t, hosts[0], "exec", program, fmt.Sprint(core), fmt.Sprint(each))))
				guests[core].await("round 1\n")
			}
			if name == "an heir" {
				for _, pid := range processesNaming("\x00host\x00--state\x00" + hosts[3].State + "\x00") {
					must(0, syscall.Kill(pid, syscall.SIGKILL))(t)
				}
			}
			for _, guest := range guests {
				guest.enter("\n")
				guest.await("round 2\n")
			}
			for i, host := range hosts {
				if held := heldBy(host); held > limit {
					t.Errorf("host %d holds %d MiB", i, held)
				}
			}
			for _, guest := range guests {
				guest.stdin.Close()
				guest.ends(0)
			}
		})
	}
}

// Each instance that has led a large kernel has a heap of its own, beside the guests' pages.
func TestAHostKeepsToItsMemoryThroughManyTakeOvers(t *testing.T) {
	t.Parallel()
	needDisk(t)
	const limit = 1024
	program := compile(t, crossCompiler, "testdata/heap.c")
	for _, cores := range [][]int{{0, 7}, {0, 2, 5, 7}} {
		t.Run(fmt.Sprint(len(cores), " guests"), func(t *testing.T) {
			t.Parallel()
			chip := upWith(t, rookery(t), "--kernels", "8", "--host-memory", fmt.Sprint(limit, "m"))
			var guests []*session
			for i, core := range cores {
				guests = append(guests, begin(t, on(t, chip, "exec", "--via", "1", program, fmt.Sprint(core), fmt.Sprint(504/len(cores)))))
				guests[i].await("round 1\n")
			}
			for turn := range 12 {
				core := fmt.Sprint(cores[turn%len(cores)])
				run(t, on(t, chip, "fault", "pause", core))
				for _, guest := range guests {
					guest.enter("\n")
					guest.await(fmt.Sprintf("round %d\n", turn+2))
				}
				if held := heldBy(chip); held > limit {
					t.Errorf("after take-over %d the host holds %d MiB", turn+1, held)
				}
				run(t, on(t, chip, "fault", "resume", core))
				awaitWhole(t, chip)
			}
			for _, guest := range guests {
				guest.stdin.Close()
				guest.ends(0)
			}
		})
	}
}
