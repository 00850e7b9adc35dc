package process

import (
	"os"
	"syscall"
	"testing"
)

func TestALifeIsOverWhenItsPidIsAnothers(t *testing.T) {
	_, mine := lookUp(os.Getpid())
	if earlier := (life{mine.pid, "0"}); mine.isOver() || !earlier.isOver() {
		t.Errorf("%v is over: %t; %v is over: %t", mine, mine.isOver(), earlier, earlier.isOver())
	}
}

func TestALackOfDescriptorsEndsNoLife(t *testing.T) {
	_, mine := lookUp(os.Getpid())
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil || syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}) != nil {
		t.Skip("the limit cannot be set")
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	if HasEnded(mine.pid) || mine.isOver() {
		t.Error("this very process is taken to have ended")
	}
}
