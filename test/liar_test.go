package test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// bend puts a number that is out of range in some place of a frame, in a byte, a word or a varint.
func (in *intruder) bend(frame []byte) []byte {
	if len(frame) == 0 {
		return frame
	}
	frame, at := slices.Clone(frame), in.IntN(min(len(frame), 8<<in.IntN(5)))
	number := []uint64{3, 4, 6, 7, 127, 255, 1024, 1<<31 - 1, 1 << 32, 1<<63 - 1, 1 << 63, 1<<64 - 1, 0, 1, 2}[in.IntN(15)]
	switch in.IntN(4) {
	case 0:
		frame[at] = byte(number)
	case 1:
		copy(frame[at:], binary.LittleEndian.AppendUint64(nil, number)[:1<<in.IntN(4)])
	default:
		_, size := binary.Uvarint(frame[at:])
		return slices.Concat(frame[:at], binary.AppendUvarint(nil, number), frame[at+max(size, 1):])
	}
	return frame
}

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
			frames[0] = in.bend(frames[0])
		}
		conn.Write(framed(frames[0]))
		for range min(10, len(frames)) {
			conn.Write(framed(in.bend(frames[in.IntN(len(frames))])))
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
