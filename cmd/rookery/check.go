package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/harness/bench"
	"rookery/internal/harness/check"
	"rookery/internal/storage/hostfile"
)

func init() { commands = append(commands, checkCommand) }

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Break a chip under load, and check what its clients saw against the promises",
		Long: `Starts a chip, and has clients race on files, mappings, capabilities and processes and migrate threads,
while its instances are killed, stopped, robbed of their disks and cut off. Then it checks all that the
clients sent and got back against docs/promises.md. It needs Go, and no image.

--load runs real work beside them, again and again, and checks its answers too. That needs the image named
"debian", and build needs qemu-user. The soak is: rookery check --kernels 16 --load build,day,grind --duration 1h

With --state it tries a chip that is already running, and leaves the faults to you: see docs/hosts.md.

The exit status is 0 if every promise was kept, and 1 if not: then it leaves a history to read.`,
		Args: cobra.NoArgs,
	}
	chipFlags, flags := addChipFlagsWith(cmd, 5), cmd.Flags()
	var o check.Options
	flags.DurationVar(&o.Duration, "duration", time.Minute, "how long the faults go on; there is at least one of each kind")
	flags.Uint64Var(&o.Seed, "seed", 0, "what the faults and calls follow from (default: a new one)")
	flags.StringSliceVar(&o.Faults, "faults", check.FaultKinds, "the `KINDS` of fault to do")
	flags.IntVar(&o.Hosts, "hosts", 0, "run the chip as `N` hosts on this machine, and do these faults too: "+strings.Join(check.HostFaultKinds, ", "))
	flags.StringSliceVar(&o.Loads, "load", nil, "`WORKLOADS` to run meanwhile: "+strings.Join(bench.Backgrounds, ", "))
	flags.Float64Var(&o.Bench.Scale, "scale", 0.02, "with --load, do this part of each workload's work in a round")
	flags.DurationVar(&o.Patience, "patience", 3*time.Minute, "when to say that the chip is stuck")
	flags.StringVar(&o.Evidence, "evidence", "", "the `DIR` for the history of a failure (default: a temporary one)")
	state := addStateFlagAs(cmd, "try the running chip in `DIR`, and do no faults")
	flags.StringVar(&o.Diary, "diary", "", "with --state, a `FILE` that tells which faults you did, and when")
	cmd.MarkFlagsMutuallyExclusive("state", "faults")
	cmd.MarkFlagsMutuallyExclusive("connect", "faults")
	cmd.MarkFlagsMutuallyExclusive("state", "hosts")
	cmd.MarkFlagsMutuallyExclusive("connect", "hosts")
	chipFlags.exclude("state")
	chipFlags.exclude("connect")
	// Off by default, for the reason in status.go.
	asJSON := flags.Bool("json", false, "print JSON")
	verbose := flags.BoolP("verbose", "v", false, "tell of each fault, even if stderr is no terminal")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(o.Loads) == 0 && (flags.Changed("scale") || state.isSet() && flags.Changed("image")) {
			return errors.New("--scale, and --image for a running chip, mean nothing without --load")
		}
		if err := chooseChip(&o, state, chipFlags); err != nil {
			return err
		}
		o.Binary = "/proc/self/exe"
		if o.Hosts > 0 && !flags.Changed("faults") {
			o.Faults = check.FaultsOnHosts
		}
		if !flags.Changed("seed") {
			o.Seed = uint64(rand.Uint32())
		}
		if *verbose || inForeground(os.Stderr) {
			o.Progress = textLines{to: os.Stderr}
		}
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		report, err := check.Run(ctx, o)
		return conclude(report, err, *asJSON)
	}
	return cmd
}

// conclude prints the verdict of a run, if it has one. A promise can be broken before any call is made.
func conclude(report check.Report, err error, asJSON bool) error {
	if report.Calls == 0 && len(report.Violations) == 0 {
		return err
	}
	if asJSON {
		err = errors.Join(err, printJSON(os.Stdout, report))
	} else {
		printVerdict(report)
	}
	if err == nil && len(report.Violations) > 0 {
		return exitStatus(1)
	}
	return err
}

// chooseChip opens the running chip in state, or describes a new one.
func chooseChip(o *check.Options, state *stateFlag, f *chipFlags) (err error) {
	diary, errDiary := os.Stat(o.Diary) // it is read only at the end, and need not exist yet
	switch {
	case errDiary == nil && diary.Size() > check.MaxDiary:
		err = fmt.Errorf("--diary: %w", hostfile.TooLargeError{Limit: check.MaxDiary})
	case state.isSet():
		o.Running, err = state.openAsAdministrator()
	case o.Diary != "":
		err = errors.New("--diary is for a running chip: give that with --state")
	default:
		o.Chip, err = f.options()
	}
	if err == nil && len(o.Loads) > 0 {
		err = prepareForLoads(o, f)
	}
	return err
}

// prepareForLoads gives the chip the image, and the balancer the rate, that `rookery bench` would.
func prepareForLoads(o *check.Options, f *chipFlags) (err error) {
	o.Chip.Image = cmp.Or(f.image, benchImage)
	o.Bench.Image, o.Bench.Rate, o.Bench.Duration = o.Chip.Image, bench.DayRate, 10*time.Second
	if slices.Contains(o.Loads, "day") && o.Chip.Description.LeastMoves == 0 && !f.cmd.Flags().Changed("least-moves") {
		o.Chip.Description.LeastMoves = int(bench.DayMoves * o.Bench.Scale)
	}
	return findBinaryAndStore(&o.Bench)
}

func printVerdict(r check.Report) {
	const mostShown = 10
	var faults []string
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		faults = append(faults, fmt.Sprint(r.Faults[kind], " ", kind))
	}
	fmt.Printf("%d kernels, seed %d, %.0f s\n", r.Kernels, r.Seed, r.Seconds)
	fmt.Printf("%d calls by %d clients on %d objects, with %d moves and %d refused, and %d withdrawals that refused %d uses\n",
		r.Calls, r.Clients, r.Objects, r.Moves, r.RefusedMoves, r.Withdrawals, r.Refusals)
	fmt.Printf("%d comparisons of the host's folders with what jobs did and saw there\n", r.FolderLooks)
	fmt.Printf("faults: %s\n", strings.Join(faults, ", "))
	for _, load := range slices.Sorted(maps.Keys(r.Rounds)) {
		fmt.Printf("%s: %d rounds, with %d objects or calls\n", load, r.Rounds[load], r.Done[load])
	}
	fmt.Printf("the last change on the minority side of a cut was sent %.2f s into it\n", r.MinoritySeconds)
	if len(r.Violations) == 0 {
		fmt.Println("every promise was kept")
		return
	}
	for _, v := range r.Violations[:min(len(r.Violations), mostShown)] {
		printText(os.Stdout, "BROKEN: %v\n", v)
	}
	fmt.Printf("%d violations: read %s/violations.txt\n", len(r.Violations), r.Evidence)
}
