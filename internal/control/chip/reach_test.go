package chip

import (
	"os"
	"strings"
	"testing"

	"rookery/internal/control/controller"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/hostnet"
)

func TestAChipInAnotherContainerIsLeftAlone(t *testing.T) {
	c, err := plan(t.TempDir(), Options{Description: config.Description{Cores: []config.CoreType{{Type: "a", Count: 3, Memory: 1 << 30, Clock: 1e9}}}, Store: rpcServers(t, 1, 0)[0].Store}, hostnet.Power)
	check(t, err)
	check(t, c.create())
	lock, err := os.Create(string(c.Process(1)) + ".lock")
	check(t, err)
	defer lock.Close()
	// Linux names no holder for this kind of lock either.
	check(t, unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	refuses := func(what string, err error) {
		if err == nil || !strings.Contains(err.Error(), "another container") {
			t.Fatalf("%s: %v", what, err)
		}
	}
	refuses("down", c.Down(t.Context()))
	refuses("up", c.Up(t.Context()))
	refuses("wipe", c.Wipe(1))
	refuses("resume", c.Resume(1))
	refuses("exec", c.CheckUsable())
	if c.processes().IsDown() || c.Process(1).Held() || c.lookAt(t.Context(), 1, controller.Glance).State == Down {
		t.Error("it is marked, or shown as down")
	}
}
