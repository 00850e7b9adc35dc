package kernel_test

import (
	"flag"
	"regexp"
	"strings"
	"testing"
	"time"

	"rookery/internal/replication/sim"
)

var subjects = flag.String("subjects", "pipe,socket,turns,roaming,flow,terminal,sysv,poll,owners,kinds", "the files of guest/tests to simulate")

var caseName = regexp.MustCompile(`(?m)^(?:CHIP_|ROOT_|MOUNT_)?CASE\((\w+)\)`)

// TestCommunication runs the guest tests of pipes, sockets, terminals, System V IPC, polling and owners with messages delayed
// at random, threads on the move, and in every third run instances failing. So each kind of blocked call is saved,
// loaded and replayed, and nothing may be left when its files are closed.
func TestCommunication(t *testing.T) {
	t.Parallel()
	for subject := range strings.SplitSeq(*subjects, ",") {
		eachCase(t, subject, 8, communicate)
	}
}

func communicate(guest *program, name string, seed uint64, round int) error {
	kernels := 3 + round%4
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, round%2*2000)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if round%3 == 1 {
		chip.Chaos(time.Second)
	}
	return finishCleanly(chip, kernels, finish, channelsLeft)
}
