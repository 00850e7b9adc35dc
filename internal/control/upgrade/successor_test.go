package upgrade_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/control/chip"
)

func (f fleet) upgrade(which ...int) {
	var upgrades []*process
	for _, i := range which {
		upgrades = append(upgrades, f.sites[i].start("upgrade"))
	}
	allEnd(0, upgrades)
}

func (f fleet) setKernels(t *testing.T, count string) {
	check(t, os.WriteFile(f.file, []byte(strings.Replace(read(t, f.file), "count = 6", "count = "+count, 1)), 0o600))
}

func TestAChipThatHasBeenLargeKeepsItsSeats(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 8)
	f.setKernels(t, "8")
	f.serve(otherVersion(t), 0, 1, 2, 3, 4, 5, 6, 7)
	f.sites[0].with(otherVersion(t)).do("hosts remove", "h7")
	f.upgrade(0, 1, 2, 3, 4, 5, 6)
	f.serve(thisVersion(t), 0, 1, 2, 3, 4, 5, 6)
	if status := f.sites[3].do("status", "--json"); !strings.Contains(status, `"seats": 5`) || !strings.Contains(status, `"failures": 2`) {
		t.Errorf("the status is:\n%.600s", status)
	}
}

// No chip could be founded with four kernels on three hosts, and the chip file of two of them has an old address for the third.
func TestAnUpgradeKeepsWhatHasBecomeOfTheHosts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4)
	f.setKernels(t, "4")
	hosts, old := f.serve(otherVersion(t), 0, 1, 2, 3), f.sites[0].with(otherVersion(t))
	old.guest("write", "/root/kept", "before")
	old.do("hosts remove", "h3")
	for _, h := range hosts[2:] {
		_ = h.cmd.Process.Signal(syscall.SIGTERM) // one that has been removed may have ended
		_ = h.wait()
	}
	c, err := chip.Open(old.state)
	check(t, err)
	moved, address := fleet{f.sites, f.file + ".moved"}, c.Hosts[3].Address
	text, _, _ := strings.Cut(read(t, f.file), "[[hosts]]\nname = 'h3'")
	check(t, os.WriteFile(moved.file, []byte(strings.Replace(text, c.Hosts[2].Address, address, 1)), 0o600))
	startMoved := func(binary string) *process { return moved.host(binary, 2, "--key", c.KeyFile) }
	third := startMoved(old.binary).says("runs")
	old.do("hosts add", "h2", address)
	third.says("the chip is ready")

	f.upgrade(0, 1, 2)
	third = startMoved(thisVersion(t))
	f.serve(thisVersion(t), 0, 1)
	third.says("the chip is ready")
	same(t, "the file", f.sites[2].do("exec", "cat", "/root/kept"), "before")
	if list := f.sites[0].do("hosts list"); !strings.Contains(list, address) {
		t.Errorf("the hosts are:\n%s", list)
	}
}
