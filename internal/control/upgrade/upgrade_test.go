package upgrade_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// eachOldVersion runs a test for a chip of the first release, whose binary must be named, and for those of later releases.
func eachOldVersion(t *testing.T, test func(t *testing.T, old string, flags ...string)) {
	t.Parallel()
	t.Run("first release", func(t *testing.T) {
		t.Parallel()
		test(t, firstVersion(t), "--old", firstVersion(t))
	})
	t.Run("second release", func(t *testing.T) {
		t.Parallel()
		test(t, secondVersion(t))
	})
	t.Run("third release", func(t *testing.T) {
		t.Parallel()
		test(t, thirdVersion(t))
	})
	t.Run("later release", func(t *testing.T) {
		t.Parallel()
		test(t, otherVersion(t))
	})
}

func TestAStrictUmaskBarsNoUpgrade(t *testing.T) {
	t.Parallel()
	old := newChip(t, secondVersion(t))
	check(t, shell(`umask 077; ROOKERY_HOME="$1" "$0" upgrade --state "$2"`, thisVersion(t), old.home, old.state))
}

func TestAnUpgradedChipKnowsItsImageAgain(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, secondVersion(t)), t.TempDir()
	check(t, shell(`cd "$0"; mkdir -p root/etc; echo own >root/etc/hosts; tar -cf root.tar -C root .`, dir))
	start(t, old.bare("image", "import", "mine", dir+"/root.tar")).ends(0)
	old.start("up", "--kernels", "3", "--host-memory", "1GiB", "--image", "mine").ends(0)
	now := old.with(thisVersion(t))
	now.start("upgrade").ends(0)
	now.do("down")
	check(t, shell(`rm -rf "$0"/objects/*`, now.home))
	start(t, now.bare("image", "import", "mine", dir+"/root.tar")).ends(0)
	now.start("up", "--image", "mine").ends(0)
}

func TestAChipOpensWhole(t *testing.T) {
	eachOldVersion(t, func(t *testing.T, binary string, flags ...string) {
		old := newChip(t, binary, "--kernels", "8")
		old.guest("populate")
		old.guest("leave-server")
		flood := old.guest("flood")
		talker, flooder := old.detach(guest(t), "talk"), old.detach(guest(t), "flood")
		late := old.detach("--timeout", "2s", guest(t), "sleep")
		saver := old.detach("--save-image", "saved", guest(t), "write", "/etc/added", "in the image")
		want := old.contents()

		now := old.with(thisVersion(t))
		now.start("up").ends(125, "rookery upgrade --state "+now.state)
		now.start("upgrade", flags...).ends(0, "it is up", "outlived their jobs")
		got := now.contents()
		same(t, "what the server wrote as it was ended", now.do("exec", "cat", "/root/farewell"), "saved")
		same(t, "the chip", without(got, `"/root"`, "farewell"), without(want, `"/root"`))
		same(t, "the holes", now.guest("extents", "/root/sparse"), "[[0 4096] [12288 16384] [1048576 1052672] [1099511627776 1099511631872]]")

		same(t, "the output", now.start("attach", talker).ends(7), talk)
		now.start("attach", talker).ends(125, "there is no job "+talker)
		same(t, "the long output", now.do("attach", flooder), flood)
		now.start("attach", late).ends(124, "timed out after")
		now.do("attach", saver)
		same(t, "the saved image", start(t, now.bare("run", "--kernels", "3", "--image", "saved", "cat", "/etc/added")).ends(0), "in the image")
		same(t, "the jobs that are left", now.do("jobs", "--json"), "[]\n")
		for _, earlier := range []string{talker, flooder, late, saver} {
			if id := now.detach("true"); number(t, id) <= number(t, earlier) {
				t.Errorf("a new job has the id %s, and an old one had %s", id, earlier)
			}
		}
		now.start("upgrade").ends(0, "has this version already")

		previous := old
		previous.state = filepath.Join(old.state, "previous")
		previous.do("up")
		defer previous.do("down")
		same(t, "the old chip, which is kept", previous.contents(), want)
	})
}

// without drops the lines that have any of some words.
func without(text string, words ...string) string {
	var kept strings.Builder
lines:
	for line := range strings.Lines(text) {
		for _, word := range words {
			if strings.Contains(line, word) {
				continue lines
			}
		}
		kept.WriteString(line)
	}
	return kept.String()
}

func number(t *testing.T, text string) int {
	t.Helper()
	n, err := strconv.Atoi(text)
	check(t, err)
	return n
}

func TestTheFirstReleasesImagesAndSettingsAreKept(t *testing.T) {
	t.Parallel()
	old, root := newSite(t, firstVersion(t)), t.TempDir()
	check(t, os.WriteFile(root+"/motd", []byte("of the image"), 0o644))
	start(t, old.bare("image", "import", "small", root)).ends(0)
	old.do("up", "--kernels", "5", "--image", "small", "--durability", "instance", "--host-memory", "1GiB", "--least-moves", "2")
	want := old.guest("describe", "/root")
	old.do("down")

	now := old.with(thisVersion(t))
	now.start("upgrade").ends(125, "--old BINARY")
	now.start("upgrade", "--old", thisVersion(t)).ends(125, "is not the binary that made")
	now.start("upgrade", "--old", "/bin/true").ends(125, "it is not rookery")
	now.start("upgrade", "--old", old.binary).ends(0, "start it with `rookery up`")
	now.do("up", "--kernels", "5", "--image", "small", "--durability", "crash", "--host-memory", "1GiB", "--least-moves", "2")
	same(t, "/root", now.guest("describe", "/root"), want)
	now.guest("await", "/motd")
}

func TestRunningJobs(t *testing.T) {
	eachOldVersion(t, func(t *testing.T, binary string, flags ...string) {
		t.Run("are waited for", func(t *testing.T) {
			t.Parallel()
			old := newChip(t, binary)
			now, waiter := old.with(thisVersion(t)), old.detach(guest(t), "await", "/tmp/go")
			impatient := now.start("upgrade", flags...).says("waiting for jobs to finish: " + waiter)
			now.start("upgrade", flags...).ends(125, "another command is upgrading")
			check(t, impatient.cmd.Process.Signal(syscall.SIGINT))
			impatient.ends(125, "the old chip stands: it is up")

			patient := now.start("upgrade", flags...).says("waiting for jobs")
			if binary == otherVersion(t) { // whose new jobs wait
				old.do("exec", "--in", waiter, guest(t), "write", "/tmp/go", "")
			} else {
				old.guest("write", "/tmp/go", "")
			}
			patient.ends(0)
			now.do("attach", waiter)
			same(t, "its file", now.do("exec", "cat", "/root/awaited"), "done")
		})
		t.Run("are ended on request", func(t *testing.T) {
			t.Parallel()
			old := newChip(t, binary)
			now, sleeper := old.with(thisVersion(t)), old.detach(guest(t), "sleep")
			await(t, "its output", func() bool { return strings.Contains(old.do("jobs", "--json"), `"output_bytes": 7`) })
			now.start("upgrade", append(flags, "--end-jobs")...).ends(0, "job "+sleeper+" was ended, with status 143")
			now.start("attach", sleeper).ends(143, "asleep\n", "--end-jobs")
		})
	})
}

func TestAFailedUpgradeLeavesTheOldChipUp(t *testing.T) {
	t.Parallel()
	fail := func(t *testing.T, binary string) (old site, sleeper, said string) {
		t.Parallel()
		old, failing := newChip(t, binary), filepath.Join(t.TempDir(), "failing")
		sleeper = old.detach(guest(t), "sleep")
		await(t, "its output", func() bool { return strings.Contains(old.do("jobs", "--json"), `"output_bytes": 7`) })
		check(t, shell(`printf '#!/bin/sh\n"%s" "$@" && [ "$1" != export ]' "$1" >"$0"; chmod +x "$0"`, failing, old.binary))
		said = old.with(thisVersion(t)).start("upgrade", "--end-jobs", "--old", failing).ends(125, "the old chip stands: it is up")
		if _, err := os.Stat(filepath.Join(old.state, "upgrade")); err == nil {
			t.Error("the work folder is left")
		}
		return old, sleeper, said
	}
	t.Run("with the jobs that only its copy ends", func(t *testing.T) {
		old, sleeper, _ := fail(t, thirdVersion(t))
		if jobs := old.do("jobs"); !strings.Contains(jobs, "running") {
			t.Errorf("job %s was ended on the old chip too:\n%s", sleeper, jobs)
		}
	})
	t.Run("with the results of those that it has ended", func(t *testing.T) {
		old, sleeper, said := fail(t, otherVersion(t))
		if !strings.Contains(said, "has ended jobs: "+sleeper) {
			t.Errorf("job %s is not named", sleeper)
		}
		old.start("attach", sleeper).ends(143, "asleep\n")
	})
}

func TestAKillAtEveryStepLosesNothing(t *testing.T) {
	t.Parallel()
	prepare := func(t *testing.T) (site, string) {
		old := newChip(t, otherVersion(t))
		old.guest("write", "/root/kept", "before")
		return old, old.detach("echo", "uncollected")
	}
	whole, _ := prepare(t)
	lines := strings.Fields(start(t, whole.doomed("never")).ends(0))
	for step := range number(t, lines[len(lines)-1]) {
		t.Run(strconv.Itoa(step+1), func(t *testing.T) {
			t.Parallel()
			old, job := prepare(t)
			now, want := old.with(thisVersion(t)), "before"
			// Each name in the folder is a step, and one comes only when a chip has been up for a while. So this upgrade may have fewer.
			t.Log("killed before:", start(t, old.doomed(strconv.Itoa(step+1)+",starting the new chip#1")).ends(killed))
			await(t, "the end of the copy and of the staged chip", func() bool { return !anyProcessNames(filepath.Join(old.state, "upgrade")) })
			resumed := old.start("up")
			if resumed.wait() == nil { // and what it does from now on counts
				same(t, "the old chip's file", old.do("exec", "cat", "/root/kept"), want)
				want = "after"
				old.guest("write", "/root/kept", want)
			} else {
				resumed.ends(125, "upgrade")
				now.do("up")
			}
			now.do("upgrade")
			same(t, "the file", now.do("exec", "cat", "/root/kept"), want)
			same(t, "the job", now.do("attach", job), "uncollected\n")
		})
	}
}

func anyProcessNames(path string) bool {
	names, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, name := range names {
		if args, _ := os.ReadFile(name); strings.Contains(string(args), path) {
			return true
		}
	}
	return false
}
