package test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// TestMessagesOfAChange counts every message on 64 real kernels while one call changes a range that is
// homed on the caller's kernel and that k others hold: a recall and an answer each, and nothing else.
func TestMessagesOfAChange(t *testing.T) {
	chip := upWith(t, rookery(t), "--kernels", "64")
	program := compile(t, crossCompiler, "testdata/recalls.c")
	t.Run("carried in", func(t *testing.T) { countRecalls(t, chip, rig.Job{Args: []string{program}}) })
	t.Run("in a folder", func(t *testing.T) {
		countRecalls(t, chip, rig.Job{Dir: filepath.Dir(program), Args: []string{"./recalls"}})
	})
}

func countRecalls(t *testing.T, chip *rig.Chip, job rig.Job) {
	cmd := chip.Command(within(t, 1), job)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdin, stdout := must(cmd.StdinPipe())(t), must(cmd.StdoutPipe())(t)
	must(0, cmd.Start())(t)
	calls, before := 0, 0
	for lines := bufio.NewScanner(stdout); lines.Scan(); io.WriteString(stdin, "\n") {
		var call string
		var k int
		must(fmt.Sscan(lines.Text(), &call, &k))(t)
		now := messagesAtRest(t, chip)
		if call != "ready" {
			calls++
			t.Logf("%s with %d holders: %d messages", call, k, now-before)
			if now-before != 2*k {
				t.Errorf("%s with %d holders took %d messages, want %d", call, k, now-before, 2*k)
			}
		}
		before = now
	}
	if err := cmd.Wait(); err != nil || calls != 12 {
		t.Fatalf("the guest made %d calls of 12: %v\n%s", calls, err, &stderr)
	}
}

// messagesAtRest returns the chip's count of messages, once it has stopped changing.
func messagesAtRest(t *testing.T, chip *rig.Chip) int {
	for last, same := -1, 0; ; time.Sleep(50 * time.Millisecond) {
		now := int(status(t, chip).Counters["messages"])
		if same++; now != last {
			last, same = now, 0
		} else if same == 3 {
			return now
		}
	}
}
