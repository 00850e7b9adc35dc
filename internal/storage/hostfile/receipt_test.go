package hostfile

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestThoseThatComeTogetherShareOneCheck(t *testing.T) {
	const callers = 16
	path := filepath.Join(t.TempDir(), "receipt")
	var checks atomic.Int32
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			if !Intact(new(unix.Stat_t), path, func() bool { checks.Add(1); time.Sleep(CheckPatience / 30); return true }) {
				t.Error("a good file was refused")
			}
		})
	}
	if all.Wait(); checks.Load() == callers {
		t.Error("each checked for itself")
	}
}

func TestAStoppedCheckerHoldsNobodyUpAndVouchesForNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipt")
	held, err := OpenRegular(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	AwaitLock(held, CheckPatience)
	if Intact(new(unix.Stat_t), path, func() bool { return false }) {
		t.Error("a bad file was accepted")
	}
}

func TestAReceiptThatOthersHaveOpenIsNotWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipt")
	held, err := OpenRegular(path, os.O_RDONLY|os.O_CREATE)
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	Intact(new(unix.Stat_t), path, func() bool { return true })
	if n, _ := held.Read(make([]byte, 1)); n > 0 {
		t.Error("it was written in place")
	}
	if len(ReadUpTo(path, 1)) == 0 {
		t.Error("none was left")
	}
}
