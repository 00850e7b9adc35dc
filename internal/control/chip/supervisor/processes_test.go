package supervisor

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/hostfile"
)

// TestMain stands in for a supervisor. Each takes the first of the words in the state folder's file "fates", and does as that says.
func TestMain(m *testing.M) {
	if len(os.Args) < 3 || os.Args[1] != process.SupervisorCommand {
		m.Run()
		return
	}
	dir := &statedir.Dir{State: os.Args[2]}
	fates, _ := os.ReadFile(dir.Path("fates"))
	fate, rest, _ := strings.Cut(string(fates), " ")
	_ = os.WriteFile(dir.Path("fates"), []byte(rest), 0o600)
	switch fate {
	case "dies":
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case "lives":
		for dir.SupervisorProcess().Claim() == nil && hostfile.Exists(dir.Path("fates")) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	println("it cannot work")
	os.Exit(1)
}

func TestASupervisorThatIsKilledUnseenIsReplaced(t *testing.T) {
	for fates, want := range map[string]string{
		"dies dies lives":                    "",
		"fails lives":                        "status 1: it cannot work",
		strings.Repeat("dies ", 6) + "lives": "has ended 6 times",
	} {
		ps := Processes{Dir: &statedir.Dir{State: t.TempDir()}}
		if err := os.WriteFile(ps.Path("fates"), []byte(fates), 0o600); err != nil {
			t.Fatal(err)
		}
		err := ps.Exclusively(func() error { return ps.StartSupervisor(t.Context()) })
		if runs := ps.SupervisorProcess().PID() != 0; runs != (want == "") || runs != (err == nil) || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("after %q a supervisor runs: %v, and the error is %v", fates, runs, err)
		}
		if err := process.Stop(t.Context(), []process.Role{ps.SupervisorProcess()}, syscall.SIGKILL); err != nil {
			t.Error(err)
		}
	}
}
