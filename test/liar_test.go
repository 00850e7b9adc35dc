package test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"rookery/internal/replication/wire/wiretest"
)

// TestLiar sends instances overheard frames with one number changed. Some of those are lies, which are believed: a kernel
// may halt, or Raft give up. But a number that names nothing must not be used, so no instance may index past a table.
func TestLiar(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip, in := up(t, kernels), &intruder{Rand: rand.New(rand.NewPCG(*intruderSeed, 6))}
	in.overhear(t, chip, kernels)
	sent := 0
	for end := time.Now().Add(*intrusion); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		call := in.heard[in.IntN(len(in.heard))]
		frames := framesOf([]byte(call.String()))
		if len(frames) == 0 {
			continue
		}
		conn, err := net.Dial("unix", strings.TrimSuffix(call.address, ".real"))
		if err != nil {
			continue
		}
		conn.SetDeadline(time.Now().Add(time.Second))
		if in.IntN(8) == 0 {
			frames[0] = wiretest.Bend(in.Rand, frames[0])
		}
		conn.Write(framed(frames[0]))
		for range min(10, len(frames)) {
			conn.Write(framed(wiretest.Bend(in.Rand, frames[in.IntN(len(frames))])))
			sent++
		}
		time.AfterFunc(200*time.Millisecond, func() { conn.Close() })
	}
	t.Log(sent, "frames")
	for id := range kernels {
		log := must(os.ReadFile(fmt.Sprint(chip.State, "/processes/", id, ".log")))(t)
		t.Logf("instance %d: %q", id, regexp.MustCompile(`(?m)^panic: .{0,60}|kernel \d+ has halted.{0,30}`).FindAll(log, 10))
		if crash := regexp.MustCompile(`(?s)\n(panic: runtime error|fatal error).{0,1000}`).Find(log); crash != nil {
			t.Errorf("instance %d: %s", id, crash)
		}
	}
}
