package process

import (
	"os"
	"testing"
)

func TestALifeIsOverWhenItsPidIsAnothers(t *testing.T) {
	_, mine := lookUp(os.Getpid())
	if earlier := (life{mine.pid, "0"}); mine.isOver() || !earlier.isOver() {
		t.Errorf("%v is over: %t; %v is over: %t", mine, mine.isOver(), earlier, earlier.isOver())
	}
}
