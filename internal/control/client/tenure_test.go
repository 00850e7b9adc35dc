package client

import (
	"context"
	"errors"
	"os"
	"testing"

	"rookery/internal/kernel/job/message"
)

func TestASuccessorWaitsOnlyForACallOnItsOwnFile(t *testing.T) {
	const nonce = 7
	create := func() *os.File {
		file, err := os.CreateTemp(t.TempDir(), "")
		check(t, err)
		t.Cleanup(func() { file.Close() })
		return file
	}
	same, other := create(), create()
	earlier, err := beginTenure(nonce)
	check(t, err)
	defer earlier.close()
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	takeOver := func(output *os.File) error {
		return (&session{job: Job{Stderr: output}}).endTenures(impatient, []message.Client{{Nonce: nonce, PID: os.Getpid()}})
	}
	right := earlier.over(message.Stdout, same)
	if !right.use(func() {
		check(t, takeOver(other))
		if err := takeOver(same); !errors.Is(err, context.Canceled) {
			t.Errorf("in the midst of a call on its file the successor gets %v", err)
		}
	}) {
		t.Error("a client that has no successor may not act")
	}
	check(t, takeOver(same))
	right.use(func() { t.Error("a displaced client acts") })
}
