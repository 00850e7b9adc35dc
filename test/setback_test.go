package test

import (
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// eachClock runs a test on a chip's only host, and on the one of three whose clock the date does not follow.
func eachClock(t *testing.T, test func(t *testing.T, chip *rig.Chip, alone bool)) {
	t.Run("one host", func(t *testing.T) {
		t.Parallel()
		test(t, up(t, 3), true)
	})
	t.Run("one of three", func(t *testing.T) {
		t.Parallel()
		hosts, running := hostsInOneChip(t, 3)
		test(t, hosts[0], false)
		run(t, on(t, hosts[0], "down"))
		for _, host := range running {
			host.ends(0)
		}
	})
}

func TestARunningJobDatesItsOutputsByAClockThatWasSetBack(t *testing.T) {
	t.Parallel()
	eachClock(t, func(t *testing.T, chip *rig.Chip, alone bool) {
		dir := t.TempDir()
		skew(t, chip, time.Hour)
		job := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", ": >first; sync first; echo made; read go; : >target"))
		job.await("made")
		skew(t, chip, 0)
		onHost(t, dir, "touch -d '-1 second' before")
		if job.enter("go\n"); alone {
			job.ends(0)
		} else {
			job.ends(0, "a clock was set while the job ran")
		}
		expect(t, "the files, oldest first", onHost(t, dir, "touch edit; ls -tr | xargs"), "before target edit first\n")
	})
}

func TestASecondJobMovesNoTimesUnderTheFirst(t *testing.T) {
	t.Parallel()
	eachClock(t, func(t *testing.T, chip *rig.Chip, _ bool) {
		dir := t.TempDir()
		onHost(t, dir, "mkdir src; touch -d @1000 target; touch -d @1060 src/edit")
		skew(t, chip, -time.Hour)
		job := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", "old=$(stat -c %Y target); echo seen; read go; echo $(($(stat -c %Y src/edit) - old))"))
		job.await("seen")
		skew(t, chip, 0)
		run(t, on(t, chip, "exec", "--dir", dir, "true"))
		job.enter("go\n")
		expect(t, "the seconds from the target to the edit", strings.TrimPrefix(job.ends(0), "seen\n"), "60\n")
	})
}

func TestCachedFilesKeepTheirDistancesAfterTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	eachClock(t, func(t *testing.T, chip *rig.Chip, _ bool) {
		dir := t.TempDir()
		inside := func(script string) string { return run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", script)) }
		onHost(t, dir, "mkdir src out; touch -d @10000 out/target; touch -d @10060 src/edit")
		skew(t, chip, 10*time.Minute)
		inside("stat src/edit out/target")
		skew(t, chip, 0)
		inside("cp -p src/edit out/copy")
		onHost(t, dir, "chmod +x out/target")
		const times = "stat -c %.9Y out/target src/edit out/copy"
		const want = "10000.000000000\n10060.000000000\n10060.000000000\n"
		expect(t, "the times on the host", onHost(t, dir, times), want)
		expect(t, "the times in a job", inside(times), want)
	})
}

func TestTheNextJobIsToldThatItsFoldersTimesHaveMoved(t *testing.T) {
	t.Parallel()
	eachClock(t, func(t *testing.T, chip *rig.Chip, alone bool) {
		dir := t.TempDir()
		for _, step := range []struct {
			ahead time.Duration
			moved bool
		}{{0, false}, {time.Hour, true}, {time.Hour, false}, {-time.Hour, true}} {
			skew(t, chip, step.ahead)
			job := begin(t, on(t, chip, "exec", "--dir", dir, "true"))
			job.ends(0)
			said := job.stderr.String()
			if told := strings.Contains(said, "a clock has been set since this folder's last job"); told != (step.moved && !alone) {
				t.Errorf("with the clock %v ahead the command said %q", step.ahead, said)
			}
		}
	})
}

// The second folder has had no job before, and must still be in order with the first.
func TestAClockThatIsSetForwardHidesNoEarlierEdit(t *testing.T) {
	t.Parallel()
	eachClock(t, func(t *testing.T, chip *rig.Chip, _ bool) {
		dir, other := t.TempDir(), t.TempDir()
		run(t, on(t, chip, "exec", "--dir", dir, "touch", "/tmp/product"))
		time.Sleep(time.Second)
		onHost(t, dir, "touch edit "+other+"/edit")
		time.Sleep(time.Second)
		run(t, on(t, chip, "exec", "touch", "/tmp/later"))
		skew(t, chip, time.Hour)
		times := "stat -c %.9Y edit " + other + "/edit"
		got := run(t, on(t, chip, "exec", "--dir", dir, "--mount", other, "sh", "-ec", "cp -p edit copy; find edit -newer /tmp/product ! -newer /tmp/later; "+times))
		expect(t, "what the job finds", got, "edit\n"+onHost(t, dir, times))
		expect(t, "the time of the copy", onHost(t, dir, "stat -c %.9Y copy"), onHost(t, dir, "stat -c %.9Y edit"))
	})
}
