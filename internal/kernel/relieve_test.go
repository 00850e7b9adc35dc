package kernel_test

import (
	"slices"
	"testing"

	"rookery/internal/kernel"
	"rookery/internal/machine"
)

// overrun is told in every window that its log is filling the disk.
type overrun struct{ *kernel.Kernel }

func (o overrun) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	o.Kernel.Apply(now, set, seed, append(slices.Clip(inputs), machine.Input{Disk: machine.DiskIsOverrun}))
}

func TestASmallProcessIsNotKilledForAFullDisk(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stirrer.c")
	runAlone(t, func(id int, send machine.Send) machine.Machine {
		return overrun{kernel.New(guest.config(1, 0), id, kernel.Host{Disk: &guest.disk}, send)}
	})
}
