package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/harness/bench"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/store"
	"rookery/internal/tuning"
)

func init() { commands = append(commands, benchCommand) }

const benchImage = "debian"

func benchCommand() *cobra.Command {
	var names []string
	for _, w := range bench.Workloads {
		names = append(names, w.Name)
	}
	cmd := &cobra.Command{
		Use:   "bench " + strings.Join(names, "|"),
		Short: "Run a workload of docs/workloads.md, check its answers, and print its figures",
		Long: `Runs a workload of docs/workloads.md on real instances, and fails on a wrong answer. Unless told
otherwise it uses the size of chip that the workload is defined for, and the image named "debian".

toolchains, modelled-cargo and tree use images of their own, which these make:
  rookery image debian tree --with ` + bench.TreePackages + `
  rookery image debian toolchains --with ` + bench.ToolchainPackages,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: names,
	}
	chipFlags, flags := addChipFlags(cmd), cmd.Flags()
	kernels := flags.Lookup("kernels")
	kernels.Usage, kernels.DefValue = kernels.Usage+" (default: the workload's)", "0"
	flags.Lookup("without").Hidden = false
	var o bench.Options
	// This gains no speed, and is off because it is a long list. Turn it on to see which are idle in a workload. See journal/switches.md.
	flags.BoolVar(&o.Uses, "uses", false, "also report how often each short cut and rule was used")
	flags.Uint64Var(&o.Seed, "seed", 1, "what the workload's data and choices follow from")
	flags.Float64Var(&o.Scale, "scale", 1, "do this part of the work; only figures at 1 are the workload's")
	// This saves the runs that it leaves out, which was not timed. It is off because the workload's figures include them. Turn it on
	// to profile, or to compare two builds. journal/benchmarks.md says how workloads are timed.
	flags.BoolVar(&o.Quick, "quick", false, "for profiling: no cold run, qemu-user only for outputs that are not remembered, and of failover only the kill in build")
	flags.Float64Var(&o.Rate, "rate", bench.DayRate, "for day and workday: the state changes a second that it offers; for bursty: the calls, by default a million")
	flags.IntVar(&o.AtOnce, "at-once", 1, "for build and workday: how many copies of build run side by side for the duration, to fill many hosts")
	// These two show how long faults delay calls. They are off because the workload's own figure is that of a whole chip, and they
	// gain no speed. Turn them on after a change to take-overs. See journal/carrying-on.md.
	flags.StringVar(&o.Fault, "fault", "", "for workday: kill, pause or cut the busiest instance, a quarter of the way through")
	flags.BoolVar(&o.Minority, "minority", false, "with --fault: do it again and again, to the largest minority, drawn at random")
	flags.IntVar(&o.Wide, "wide", bench.DayWide, "for day and workday: how many of the busiest processes have threads on 64 kernels")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "for day, bursty, workday and --at-once: how long it runs")
	flags.StringSliceVar(&o.Parts, "parts", nil, "for toolchains: run only some of "+strings.Join(bench.ToolNames(), ", ")+
		"; for tree: of "+strings.Join(bench.TreeParts, ", ")+"; for bursty: kinds of act, each by itself")
	flags.IntSliceVar(&o.Beside, "beside", []int{16, 1}, "for toolchains: the other numbers of kernels to run on, or 0 for none")
	state := addStateFlagAs(cmd, "use the running chip in `DIR`, which may be on many hosts")
	chipFlags.exclude("state")
	chipFlags.exclude("connect")
	// Off by default, for the reason in status.go.
	asJSON := flags.Bool("json", false, "print JSON")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if (o.Fault != "" || o.Minority) && !slices.Contains(bench.Faults(), o.Fault) {
			return fmt.Errorf("--fault must be one of %v", bench.Faults())
		}
		if err := checkWorkloadFlags(cmd, args[0], o); err != nil {
			return err
		}
		if _, err := chipFlags.description(); err != nil {
			return err
		}
		w := bench.Workloads[slices.Index(names, args[0])]
		if w.Name == "bursty" && !flags.Changed("rate") {
			o.Rate = bench.BurstyRate
		}
		if connects := state.address != "" || state.key != ""; connects || state.dir != "" {
			c, err := state.openAsAdministrator()
			if err != nil {
				return err
			}
			o.State = c.State
			if connects {
				o.Connect = []string{"--connect", state.address, "--key", state.key}
			}
			o.Stamps = c.Stamps()
		}
		if o.State != "" && w.OwnChips {
			return fmt.Errorf("%s needs chips of its own: leave out --state", w.Name)
		}
		if err := findBinaryAndStore(&o); err != nil {
			return err
		}
		o.Image, o.Chip = chipFlags.forBench(w.Kernels)
		if w.Image != "" && o.Image == benchImage && !flags.Changed("image") {
			o.Image = w.Image
		}
		o.Beside = slices.DeleteFunc(o.Beside, func(kernels int) bool { return kernels == 0 })
		if inForeground(os.Stderr) {
			o.Progress = textLines{to: os.Stderr, overProgress: true}
		}
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		done := showProgress("running " + w.Name)
		report, err := w.Run(ctx, o)
		done()
		switch {
		case err != nil:
			report.WriteTable(os.Stderr)
			return fmt.Errorf("%s: %w", w.Name, err)
		case *asJSON:
			return printJSON(os.Stdout, report)
		}
		return report.WriteTable(os.Stdout)
	}
	return cmd
}

// workloadsOf has the flags that only some workloads heed.
var workloadsOf = map[string][]string{
	"rate": {"day", "bursty", "workday", "failover"}, "wide": {"day", "workday", "failover"},
	"at-once": {"workday", "build"}, "fault": {"workday"}, "minority": {"workday"},
	"parts": {"toolchains", "tree", "bursty"}, "beside": {"toolchains"},
}

// checkWorkloadFlags refuses a flag that the workload would pass over.
func checkWorkloadFlags(cmd *cobra.Command, workload string, o bench.Options) error {
	for _, flag := range slices.Sorted(maps.Keys(workloadsOf)) {
		if cmd.Flags().Changed(flag) && !slices.Contains(workloadsOf[flag], workload) {
			return fmt.Errorf("--%s is only for %s", flag, strings.Join(workloadsOf[flag], ", "))
		}
	}
	timed := slices.Contains(workloadsOf["rate"], workload) || o.AtOnce > 1
	if !timed && cmd.Flags().Changed("duration") { // no error, since a script may give one duration to a series of workloads
		say("%s does a fixed amount of work, so --duration does not apply: --scale makes it less", workload)
	}
	return nil
}

func findBinaryAndStore(o *bench.Options) (err error) {
	if o.Binary.Path, err = os.Executable(); err == nil {
		o.Store, err = store.Default()
	}
	return err
}

// forBench returns the image, and the other flags for `rookery up`, with a benchmark's defaults.
func (f *chipFlags) forBench(kernels int) (image string, flags []string) {
	d, _ := f.description() // the command has checked it
	flags = []string{"--durability", string(cmp.Or(d.Durability, hostnet.Power))}
	if f.cmd.Flags().Changed("kernels") {
		flags = append(flags, "--kernels", strconv.Itoa(f.kernels))
	} else if f.file == "" {
		flags = append(flags, "--kernels", strconv.Itoa(kernels))
	}
	if f.file != "" {
		flags = append(flags, "--chip", f.file)
	}
	if f.cmd.Flags().Changed("least-moves") {
		flags = append(flags, "--least-moves", strconv.Itoa(f.leastMoves))
	}
	if f.without != (tuning.Set{}) {
		flags = append(flags, "--without", f.without.String())
	}
	if f.hostMemory != 0 {
		flags = append(flags, "--host-memory", f.hostMemory.String())
	}
	return cmp.Or(f.image, benchImage), flags
}
