package test

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/bench"
	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// largeWorkloads cannot be made small, so only `rookery bench` runs them, and checks their outputs. ninja and configure take
// minutes under qemu-user, tree needs LLVM's source, and the last two need an image of 2 GB.
var largeWorkloads = []string{"ninja", "configure", "tree", "toolchains", "modelled-cargo"}

// TestWorkloads runs a little of each other benchmark, for its answers. Among them are Lua and zlib against
// qemu-user byte for byte, and xz and Go's compiler on a chip of many kernels.
func TestWorkloads(t *testing.T) {
	debian(t)
	for _, w := range bench.Workloads {
		if slices.Contains(largeWorkloads, w.Name) || w.Name == "threads" {
			continue
		}
		t.Run(w.Name, func(t *testing.T) {
			t.Parallel()
			switch w.Name {
			case "build", "build-rva23", "failover", "single", "storm", "survive", "vector", "workday":
				peer(t)
			}
			figures := runALittle(t, w.Name, 0.02)
			if w.Name == "bursty" {
				checkBurstyOffer(t, figures, 200_000*0.02*3)
			}
		})
	}
}

func runALittle(t *testing.T, workload string, scale float64) []bench.Figure {
	s, _ := debian(t)
	w := bench.Workloads[slices.IndexFunc(bench.Workloads, func(w bench.Workload) bool { return w.Name == workload })]
	report, err := w.Run(within(t, 6), bench.Options{
		Binary: rookery(t), Store: s, Image: imageName, Chip: []string{"--kernels", "16", "--durability", "crash"},
		Seed: 1, Scale: scale, Quick: true, Rate: 200_000, Duration: 3 * time.Second,
	})
	if err != nil || len(report.Figures) == 0 {
		t.Fatalf("%d figures, and then: %v", len(report.Figures), err)
	}
	return report.Figures
}

// checkBurstyOffer checks what follows from the seed alone, however fast the chip is.
func checkBurstyOffer(t *testing.T, figures []bench.Figure, calls float64) {
	offered := map[string]float64{}
	for _, f := range figures {
		if f.Phase == "offered" {
			offered[f.Name] = f.Value
		}
	}
	if got := offered["operations"] * offered["wall time"] / offered["part of the offered calls that it made"]; got < 0.8*calls || got > 1.2*calls {
		t.Errorf("%.0f calls were offered, want about %.0f", got, calls)
	}
	if got := offered["part of the acts that involved others"]; got < 0.04 || got > 0.1 {
		t.Errorf("%g of the acts involved others, want about 0.07", got)
	}
	if _, ok := offered["calls within 50 ms"]; !ok {
		t.Errorf("it does not say how many calls were on time: %v", figures)
	}
}

// Threads spread only while that pays, which it does not if other chips have taken the host's cores. So this is not parallel.
func TestTheWorkloadOfThreads(t *testing.T) { expectXZToSpread(t, 0.02) }

// This xz lives longer.
func TestThreadsSpreadWhereCoresAreFree(t *testing.T) {
	if runtime.NumCPU() < 16 {
		t.Skip("it needs a core for each kernel")
	}
	expectXZToSpread(t, 0.1)
}

// expectXZToSpread passes only if xz does spread. Threads are rightly gathered while a hypervisor gives the host's cores to
// another machine, so a few runs in which that is measured do not count.
func expectXZToSpread(t *testing.T, scale float64) {
	for robbed := 0; ; robbed++ {
		workedBefore, stolenBefore := hostTicks(t)
		figures := runALittle(t, "threads", scale)
		if slices.ContainsFunc(figures, func(f bench.Figure) bool {
			return f.Phase == "xz -T16 on all kernels" && f.Name == "kernels that it ran on" && f.Value >= 8
		}) {
			return
		}
		worked, stolen := hostTicks(t)
		worked, stolen = worked-workedBefore, stolen-stolenBefore
		t.Logf("xz did not run on 8 of the 16 kernels, with %d ticks stolen and %d of work: %v", stolen, worked, figures)
		if stolen <= worked/10 || robbed == 3 {
			t.FailNow()
		}
	}
}

// hostTicks returns how long the host's cores have run programs and Linux, and how long a hypervisor has kept them waiting.
func hostTicks(t *testing.T) (worked, stolen uint64) {
	var user, nice, system, other uint64
	stat := string(must(os.ReadFile("/proc/stat"))(t))
	must(fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &other, &other, &other, &other, &stolen))(t)
	return user + nice + system, stolen
}

// TestBuild builds Lua on 16 kernels: the work must be spread, and a second make have nothing to do.
func TestBuild(t *testing.T) {
	t.Parallel()
	s, _ := debian(t)
	chip, dir := up(t, 16), t.TempDir()
	must(0, rig.CopyTree(t.Context(), must(rig.Sources(t.Context(), s, "lua5.4"))(t)+"/src", dir))(t)

	run(t, chip.Command(within(t, 4), rig.Shell(dir, "make -j16 lua")))
	worked := 0
	for _, k := range status(t, chip).Kernels {
		if k.Instructions > 100e6 { // the smallest compile takes fewer, and make itself far fewer
			worked++
		}
	}
	if worked < 8 {
		t.Errorf("only %d of 16 kernels did a share of the work", worked)
	}
	if got := run(t, chip.Command(within(t, 1), rig.Shell(dir, `make -q lua; ./lua -e 'print(("ab"):rep(2), 2^0.5)'`))); got != "abab\t1.4142135623731\n" {
		t.Errorf("the Lua that was built printed %q", got)
	}
}

func TestDemo(t *testing.T) {
	out := run(t, rookery(t).Command(within(t, 4), "demo"))
	for _, words := range []string{"kill -9", "now running on it", "linux/riscv64 with 16 CPUs", "byte for byte"} {
		if !strings.Contains(out, words) {
			t.Errorf("the demo does not say %q:\n%s", words, out)
		}
	}
}

// Every test that needs the image makes it if it is missing. test.sh runs this one early, so that none has to.
func TestTheDebianImageIsMade(t *testing.T) { debian(t) }

// test.sh runs this one early too, since it gives later tests no network.
func TestSourcesAreFetched(t *testing.T) {
	rookery(t)
	need.Programs(t, "apt-get", "dpkg-deb")
	s := must(store.Default())(t)
	for _, name := range []string{"lua5.4", "zlib"} {
		must(rig.Sources(t.Context(), s, name))(t)
	}
	must(rig.NewestQemu(t.Context(), s))(t)
}
