package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/storage/hostfile"
)

// The first host founds the chip. The others end before they have heard of that, or just after they have written it down.
func TestFoundersThatAreCutShortStillMakeAChip(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the record", "after the record"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			hosts, addresses := threeHosts(t, root, 3)
			right, image := root+"/chip.toml", smallImage(t)
			start := func(i int, file string) *session {
				return begin(t, on(t, hosts[i], "host", "--chip", file, "--key", right+".key", "--name", fmt.Sprint("h", i), "--image", image))
			}
			running, theirs := []*session{start(0, right)}, right
			running[0].awaitSaid("waiting")
			if when == "before the record" {
				theirs = root + "/wrong.toml"
				wrong := strings.Replace(string(must(os.ReadFile(right))(t)), addresses[0], freeAddress(t), 1)
				must(0, os.WriteFile(theirs, []byte(wrong), 0o600))(t)
			}
			obstacle := func(i int) string { return filepath.Join(hosts[i].State, "faults.json") } // which a host removes as it joins
			for i := 1; i < len(hosts); i++ {
				must(0, os.MkdirAll(obstacle(i)+"/inside", 0o700))(t)
				running = append(running, start(i, theirs))
			}
			running[0].awaitSaid("host h0 runs")
			for i := len(hosts) - 1; i >= 0; i-- {
				if i > 0 && theirs == right {
					running[i].ends(125, "faults.json")
				} else {
					must(0, running[i].cmd.Process.Signal(syscall.SIGTERM))(t)
					running[i].ends(0)
				}
				if joined := hostfile.Exists(hosts[i].State + "/chip.json"); joined != (i == 0 || theirs == right) {
					t.Fatalf("host %d has joined: %v", i, joined)
				}
				must(0, os.RemoveAll(obstacle(i)))(t)
			}
			for i := range hosts {
				running[i] = start(i, right)
			}
			for i := range hosts {
				running[i].awaitSaid("ready")
			}
			run(t, on(t, hosts[0], "down"))
		})
	}
}
