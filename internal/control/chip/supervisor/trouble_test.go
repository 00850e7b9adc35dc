package supervisor

import (
	"fmt"
	"os"
	"testing"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/hostfile/disktest"
)

func TestTroubleIsToldThoughTheDiskFails(t *testing.T) {
	disk := disktest.NewFailing(t)
	ps := Processes{Dir: &statedir.Dir{State: disk.Dir}}
	if err := os.Mkdir(ps.Path("processes"), 0o700); err != nil {
		t.Fatal(err)
	}
	disk.Fail()
	ps.reportTrouble("the logs cannot be written")
	if got := fmt.Sprint(ps.Trouble()); got != "the logs cannot be written" {
		t.Errorf("the trouble is: %s", got)
	}
}
