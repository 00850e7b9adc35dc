package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"rookery/internal/control/chip/process"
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

func TestAnInstanceThatRunsAgainIsNoTrouble(t *testing.T) {
	if role := os.Getenv("ROLE_TO_CLAIM"); role != "" { // a process does not see its own locks
		fmt.Println(process.Role(role).Claim())
		io.Copy(io.Discard, os.Stdin)
		return
	}
	ps := Processes{Dir: &statedir.Dir{State: t.TempDir()}}
	if err := os.Mkdir(ps.Path("processes"), 0o700); err != nil {
		t.Fatal(err)
	}
	report := fmt.Sprintf(cannotStayUp+": it exited with status 1", 6)
	ps.reportTrouble(report)
	for _, runs := range []int{5, 6} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "ROLE_TO_CLAIM="+string(ps.Process(runs)))
		_, noInput := child.StdinPipe()
		output, noOutput := child.StdoutPipe()
		if err := errors.Join(noInput, noOutput, child.Start()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { child.Wait() })
		if said, err := bufio.NewReader(output).ReadString('\n'); said != "<nil>\n" {
			t.Fatalf("the claim gave %q, %v", said, err)
		}
		if got := fmt.Sprint(ps.Trouble()); (got == report) != (runs != 6) {
			t.Errorf("once instance %d runs, the trouble is: %s", runs, got)
		}
	}
}
