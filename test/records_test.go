package test

import (
	"strconv"
	"testing"

	"rookery/internal/kernel/job/message"
)

const recordsSource = "testdata/records.c"

func TestWhatIsKeptForFilesFitsInASmallHost(t *testing.T) {
	t.Parallel()
	const hostMemory = 300 << 20
	program := compile(t, crossCompiler, recordsSource)
	for _, name := range []string{"program", "listings", "holes"} {
		t.Run(name, func(t *testing.T) {
			chip, peak := upWith(t, rookery(t), "--kernels", "3", "--host-memory", strconv.Itoa(hostMemory)), int64(0)
			run(t, on(t, chip, "exec", program, name))
			for _, in := range status(t, chip).Instances {
				peak += residentPeak(in.PID)
			}
			if t.Logf("%d MiB", peak>>20); peak > hostMemory {
				t.Errorf("the chip took %d MiB", peak>>20)
			}
		})
	}
}

func TestZerosAreStoredInAFileThatHasReservedALittle(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3", "--host-memory", "300MiB")
	run(t, on(t, chip, "exec", compile(t, crossCompiler, recordsSource), "zeros"))
}

func TestZerosThatFillAReservationThroughAMappingLeaveMemory(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3", "--host-memory", "300MiB")
	run(t, on(t, chip, "exec", compile(t, crossCompiler, recordsSource), "mapped-zeros"))
}

func TestWhatIsReservedCountsAgainstAQuota(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	volumeCommand(t, chip, "create", "v", "--quota", "10MiB").ends(0)
	run(t, on(t, chip, "exec", "--volume", "v:/v", "--cwd", "/v", compile(t, crossCompiler, recordsSource), "quota"))
	expectVolumes(t, chip, message.Volume{Name: "v", Quota: 10 << 20, Used: 5 << 20})
}

func TestAJobCannotOutrunItsMemoryLimit(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "4"), compile(t, crossCompiler, recordsSource)
	for range 5 {
		begin(t, on(t, chip, "exec", "--memory", "8m", program, "brief", "6", "1")).ends(0)
		begin(t, on(t, chip, "exec", "--memory", "8m", program, "brief", "10", "1")).ends(137, "--memory of 8 MiB")
		begin(t, on(t, chip, "exec", "--rm", "--memory", "8m", program, "brief", "3", "4")).ends(137, "--memory of 8 MiB")
	}
}

// A parent and its short children wake each other for ever.
func TestALoopOfShortProgramsStarvesNobody(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "1"), compile(t, crossCompiler, recordsSource)
	begin(t, on(t, chip, "exec", program, "spawns")).await("ready")
	expect(t, "a short job", run(t, on(t, chip, "exec", "echo", "hi")), "hi\n")
	run(t, on(t, chip, "exec", compile(t, crossCompiler, greedSource), "compute", "20"))
}

func TestLinksAndAttributesCountAgainstAQuota(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	volumeCommand(t, chip, "create", "v", "--quota", "64KiB").ends(0)
	run(t, on(t, chip, "exec", "--volume", "v:/v", "--cwd", "/v", compile(t, crossCompiler, "testdata/quota.c")))
	expectVolumes(t, chip, message.Volume{Name: "v", Quota: 64 << 10, Used: 4 << 10})
}
