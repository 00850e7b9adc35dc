package test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// lateBytes ends a command whose job appends a byte every 20 ms, and counts those that come after its end.
func lateBytes(t *testing.T, chip *rig.Chip, command string, end func(*session)) int64 {
	cmd := emulatorScript(t, chip, "", "exec "+command+" beats")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	size := func() int64 { return must(os.Stat(cmd.Dir + "/beats"))(t).Size() }
	s := begin(t, cmd)
	s.await("begun")
	waitUntil(t, "the first beat", func() bool { return size() > 0 })
	end(s)
	_ = cmd.Wait() // it was killed
	before := size()
	if chip != nil {
		awaitNoJobs(t, chip)
	}
	time.Sleep(time.Second) // in which an open file's changes arrive
	return size() - before
}

// A client that may only have lost its line gets two seconds, which are 100 beats. A busy host can hold up any one try for as long.
func TestAKilledCommandsJobStopsWithIt(t *testing.T) {
	t.Parallel()
	const tries, most = 8, 50
	kill := func(s *session) { must(0, s.cmd.Process.Kill())(s.t) }
	check := func(t *testing.T, chip *rig.Chip, command string, end func(*session)) {
		var late []int64
		command += " " + compile(t, crossCompiler, "testdata/beat.c")
		for range tries {
			if late = append(late, lateBytes(t, chip, command, end)); late[len(late)-1] <= most {
				return
			}
		}
		t.Errorf("%s: so many bytes came after its end: %v", command, late)
	}
	for name, chip := range map[string]func(*testing.T) *rig.Chip{
		"alone":     func(*testing.T) *rig.Chip { return nil },
		"on a chip": func(t *testing.T) *rig.Chip { return up(t, 3) },
		"on hosts":  func(t *testing.T) *rig.Chip { first, _ := threeHostsWithTheImage(t); return first },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chip := chip(t)
			check(t, chip, "rookery riscv64", kill)
			check(t, chip, "rookery riscv64", func(s *session) { must(0, rig.SignalGroup(s.cmd.Process, syscall.SIGKILL))(t) })
			check(t, chip, "rookery riscv64", func(s *session) { s.stop(); kill(s) })
			if chip != nil {
				check(t, chip, "rookery exec --rm --dir .", kill)
			}
		})
	}
}
