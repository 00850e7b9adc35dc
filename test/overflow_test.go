package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
)

// heldBy is the MiB that a host's processes hold, and that Linux could not put on a disk without swap.
func heldBy(host *rig.Chip) (mib int) { return heldByAll(processesOfHost(host)) }

// processesOfHost includes the clients that are running.
func processesOfHost(host *rig.Chip) []int { return processesNaming("\x00" + host.State + "\x00") }

func heldByAll(pids []int) (mib int) {
	kib := 0
	for _, pid := range pids {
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
					must(0, rig.Signal(pid, syscall.SIGKILL))(t)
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

// The guest's pages are all in memory, and it is at rest, when the heaps of other instances grow.
func TestPagesMakeWayForHeapsThatGrowLater(t *testing.T) {
	t.Parallel()
	needDisk(t)
	const limit = 320
	chip := upWith(t, rookery(t), "--kernels", "3", "--host-memory", fmt.Sprint(limit, "m"), "--durability", "crash")
	guest := begin(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/heap.c"), "0", "160"))
	guest.await("round 1\n")
	for _, via := range []string{"1", "2"} {
		cmd := on(t, chip, "exec", "--via", via, "cat")
		cmd.Stdin, cmd.Stdout = io.LimitReader(rand.Reader, 40<<20), io.Discard
		must(0, cmd.Run())(t)
	}
	if !eventually(func() bool { return heldBy(chip) <= limit/8*7 }) {
		t.Errorf("the host holds %d MiB", heldBy(chip))
	}
	guest.enter("\n")
	guest.await("round 2\n")
	guest.stdin.Close()
	guest.ends(0)
}

func TestAStandInWithNoDiskKeepsToItsMemory(t *testing.T) {
	t.Parallel()
	waitsWithNoDisk(t, within(t, 3), "LATE=", freeAddress(t), freeAddress(t), freeAddress(t))
}

// A stand-in has come first, and then the host's own guest grows within its own pool.
func TestAHostThatStandsInWithNoDiskKeepsToItsMemory(t *testing.T) {
	t.Parallel()
	waitsWithNoDisk(t, within(t, 3), "LATE=1", freeAddress(t), freeAddress(t), freeAddress(t))
}

func TestAnHeirWithNoDiskKeepsToItsMemory(t *testing.T) {
	t.Parallel()
	waitsWithNoDisk(t, within(t, 3*3), "LATE=", freeAddress(t), freeAddress(t), freeAddress(t), freeAddress(t))
}

func waitsWithNoDisk(t *testing.T, ctx context.Context, setting string, addresses ...string) {
	needMounts(t)
	cmd := exec.CommandContext(ctx, "unshare", "-Urm", "bash", must(filepath.Abs("testdata/diskless.sh"))(t), rookery(t).Path, compile(t, crossCompiler, "testdata/heap.c"))
	cmd.Args = append(cmd.Args, addresses...)
	cmd.Dir, cmd.Env = t.TempDir(), append(cmd.Environ(), setting)
	expect(t, "the output", run(t, cmd), "it waits\nit goes on\n")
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

// Every kernel may keep as much as this one.
func TestKeptOutputFitsInAKernelsShare(t *testing.T) {
	t.Parallel()
	const kernels, hostMemory = 32, 1 << 30
	chip := upWith(t, rookery(t), "--kernels", fmt.Sprint(kernels), "--host-memory", fmt.Sprint(hostMemory), "--durability", "crash")
	id := detach(t, chip, compile(t, crossCompiler, "testdata/loud.c"))
	awaitJob(t, chip, "blocked")
	if kept := len(run(t, on(t, chip, "logs", id))); kept < 1<<20 || kept*kernels > hostMemory/4 {
		t.Errorf("it keeps %d KiB", kept>>10)
	}
}

// A compiler's translation would be in memory twice: as it is made, and in the store. All translations count against the host's
// memory, mapped or not. The image's files do not: they take the same whether or not a chip runs.
func TestAStoreOnTmpfsTakesFewTranslations(t *testing.T) {
	t.Parallel()
	needMounts(t)
	const script = `mkdir memory; mount -t tmpfs -o size=2g,mode=700 none memory; export ROOKERY_HOME=$PWD/memory/store
		trap '"$0" down --state chip' EXIT
		"$0" up --state chip --kernels 3 --host-memory 256m --image "$1"
		maps=$(grep -lzxF "$PWD/chip" /proc/[0-9]*/cmdline 2>/dev/null | sed s/cmdline/smaps/); [ "$maps" ]
		while [ ! -e ended ]; do
			{ du -sk memory/store/translations | sed 's/^/Pss: /'; cat $maps; } 2>/dev/null |
				awk '/^[0-9a-f]+-/ { other = $6 ~ "^/" && $6 !~ "^/memfd:" } /^Pss:/ && !other { kib += $2 } END { if (kib > 256 * 1024) print "the host holds", kib, "KiB" }'
			sleep 0.1
		done &
		trap 'touch ended; wait; "$0" down --state chip' EXIT
		"$0" exec --state chip sh -ec 'for x in c c++ c c++; do echo "int main() {}" | gcc -O2 -x $x -; done'
		du -sm memory/store/translations | awk '$1 > 64 { print "translations take", $1, "MiB" }'`
	cmd := exec.CommandContext(within(t, 3), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path, must(rig.Unpacked(debian(t)))(t))
	cmd.Dir = t.TempDir()
	expect(t, "the output", run(t, cmd), "")
}
