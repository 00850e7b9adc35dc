package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"rookery/chips"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/client"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
	"rookery/internal/tuning"
)

const defaultKernels = 8

// chipFlags are the flags that describe a chip.
type chipFlags struct {
	cmd        *cobra.Command
	kernels    int
	file       string
	image      string
	durability string
	leastMoves int
	without    tuning.Set
	hostMemory config.Bytes
}

func addChipFlags(cmd *cobra.Command) *chipFlags { return addChipFlagsWith(cmd, defaultKernels) }

// addChipFlagsWith is for a command that has its own default number of kernels.
func addChipFlagsWith(cmd *cobra.Command, kernels int) *chipFlags {
	f := &chipFlags{cmd: cmd}
	flags := cmd.Flags()
	flags.IntVar(&f.kernels, "kernels", kernels, "a chip of `N` cores, a quarter of them big")
	flags.StringVar(&f.file, "chip", "", "the chip that a `FILE` describes, or one that is built in: "+strings.Join(chips.Names(), ", "))
	flags.StringVar(&f.image, "image", "", "the root file system: the `NAME` of an image, or a folder")
	flags.StringVar(&f.durability, "durability", "", "`WHAT` saved work survives: power (a loss of it; the default for up, host, check and bench), or crash (of all processes, and a bad disk too; the default for run and demo)")
	// Off by default: chip.Description.LeastMoves says why, and when to turn it on.
	flags.IntVar(&f.leastMoves, "least-moves", 0, "make the balancer move at least `N` running threads a second")
	// Off by default, as config.Description.Without says. It is for bench, which shows it, and for the chips that that is given.
	flags.Var(switches{&f.without}, "without", "switch off the short cuts and rules with these `NAMES`, to measure their worth: "+strings.ReplaceAll(tuning.All.String(), ",", ", "))
	must(flags.MarkHidden("without"))
	flags.Var(size{&f.hostMemory}, "host-memory", "the `SIZE` of memory for the whole chip on this host, such as 16GiB (default: all that the host has, or its control group)")
	must(cmd.RegisterFlagCompletionFunc("chip", cobra.FixedCompletions(chips.Names(), cobra.ShellCompDirectiveDefault)))
	must(cmd.RegisterFlagCompletionFunc("image", completeImages))
	must(cmd.RegisterFlagCompletionFunc("durability",
		cobra.FixedCompletions([]string{string(hostnet.Power), string(hostnet.Crash)}, cobra.ShellCompDirectiveNoFileComp)))
	return f
}

// exclude refuses a description of a chip beside the flag that names a running one, where it would be ignored.
func (f *chipFlags) exclude(flag string) {
	for _, name := range []string{"kernels", "chip", "durability", "least-moves", "without", "host-memory"} {
		f.cmd.MarkFlagsMutuallyExclusive(flag, name)
	}
}

// options describes the chip that was asked for, and warns if it would not survive a fault.
func (f *chipFlags) options() (opts chip.Options, err error) {
	opts.Image, opts.HostMemory = f.image, f.hostMemory
	if opts.Description, err = f.description(); err != nil {
		return opts, err
	}
	warnIfFragile(opts.Description)
	return opts, nil
}

func warnIfFragile(d config.Description) {
	if !d.Replicated() {
		say("with fewer than three kernels there is no fault tolerance")
	}
}

func (f *chipFlags) description() (d config.Description, err error) {
	switch {
	case f.file != "" && f.cmd.Flags().Changed("kernels"):
		return d, errors.New("give either --kernels or --chip, and not both")
	case f.file != "":
		d, err = config.Load(f.file)
	default:
		d = config.Corvid(f.kernels)
	}
	if err == nil && f.durability != "" {
		d.Durability, err = config.ParseDurability(f.durability)
	}
	if f.cmd.Flags().Changed("least-moves") {
		d.LeastMoves = f.leastMoves
	}
	d.Without = f.without
	return d, err
}

// agreeWith fails if a flag asks for another chip than the one that exists.
func (f *chipFlags) agreeWith(c *chip.Chip) error {
	d, err := f.description()
	asked := d
	asked.Durability, asked.LeastMoves, asked.Failures = c.Durability, c.LeastMoves, c.Failures // which a file may leave open
	asked.Without = c.Without
	switch {
	case err != nil:
		return err
	case f.cmd.Flags().Changed("kernels") && f.kernels != c.Kernels():
		return fmt.Errorf("the chip in %s has %d kernels", c.State, c.Kernels())
	case f.file != "" && !asked.SameButForHosts(c.Description):
		return fmt.Errorf("the chip in %s is not the one that %s describes", c.State, f.file)
	case d.Failures != 0 && d.Failures != c.Layout().Promises():
		return fmt.Errorf("the chip in %s has failures = %d", c.State, c.Layout().Promises())
	case len(d.Hosts) > 0 && len(c.Hosts) == 0:
		return fmt.Errorf("the chip in %s is on this machine alone, and %s names hosts", c.State, f.file)
	case d.LostAfter != 0 && len(c.Hosts) > 0 && d.Patience() != c.Patience():
		return fmt.Errorf("the chip in %s has lost_after = %q, which only `rookery host` can change", c.State, c.Patience())
	case d.Durability != "" && d.Durability != c.Durability:
		return fmt.Errorf("the chip in %s has durability %q", c.State, c.Durability)
	case (d.LeastMoves != 0 || f.cmd.Flags().Changed("least-moves")) && d.LeastMoves != c.LeastMoves:
		return fmt.Errorf("the chip in %s has least_moves = %d", c.State, c.LeastMoves)
	case f.cmd.Flags().Changed("without") && d.Without != c.Without:
		return fmt.Errorf("the chip in %s was made with --without %q", c.State, c.Without)
	case f.hostMemory != 0 && !slices.Contains(c.HostMemory, f.hostMemory):
		return fmt.Errorf("the chip in %s was made with a --host-memory of %v", c.State, c.HostMemory[0])
	case f.image != "":
		return c.Files().CheckImage(f.image)
	}
	return nil
}

// checkOutputsDiffer refuses two flags of a job that would write over each other. They may share a stream.
func checkOutputsDiffer(cmd *cobra.Command) error {
	writers := map[string]string{}
	for _, flag := range []string{"stats", "strace-file", "report", "trace", "profile", "record"} {
		name := cmd.Flag(flag).Value.String()
		path, err := hostfile.Abs(name)
		if name == "" || name == "-" || err != nil || filepath.Dir(path) == "/dev" || filepath.Dir(path) == "/dev/fd" {
			continue
		}
		if other := writers[path]; other != "" {
			return fmt.Errorf("--%s and --%s name the same file, %s", other, flag, name)
		}
		writers[path] = flag
	}
	return nil
}

// switches is a flag that adds to a set each time that it is given.
type switches struct{ set *tuning.Set }

func (switches) Type() string   { return "switches" }
func (switches) String() string { return "" }

func (f switches) Set(text string) error {
	more, err := tuning.Parse(text)
	f.set.Add(more)
	return err
}

// mounts is a flag that adds a folder each time that it is given.
type mounts struct{ list *[]client.Mount }

func (mounts) Type() string   { return "mount" }
func (mounts) String() string { return "" }

func (f mounts) Set(text string) error {
	m, err := client.ParseMount(text)
	_, option, hasOption := strings.Cut(filepath.Base(m.Guest), ":")
	switch {
	case err != nil:
		return err
	case hasOption && filepath.Base(m.Guest) != filepath.Base(m.Host): // docker's ":ro,z" would give a writable folder of that name
		return fmt.Errorf("%q is no option of a mount: write HOST[:GUEST][:ro]", option)
	case len(m.Guest) >= syscall.PathMax:
		return fmt.Errorf("GUEST is longer than the limit of %d bytes", syscall.PathMax-1)
	}
	*f.list = append(*f.list, m)
	return nil
}

// stateFlag says where a chip that outlives the command is: in a folder, or on hosts of which this machine is none.
type stateFlag struct{ dir, address, key string }

func addStateFlag(cmd *cobra.Command) *stateFlag {
	return addStateFlagAs(cmd, "the chip's state folder, `DIR`"+stateDefault)
}

func addStateFlagAs(cmd *cobra.Command, usage string) *stateFlag {
	f := new(stateFlag)
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.dir, "state", "", usage)
	flags.StringVar(&f.address, "connect", "", "in place of --state, the `ADDRESS` of any of the chip's hosts, or several with commas")
	flags.StringVar(&f.key, "key", "", "with --connect, the `FILE` that has the chip's key, or a user's")
	must(cmd.MarkPersistentFlagDirname("state"))
	return f
}

func (f *stateFlag) isSet() bool { return *f != stateFlag{} }

func (f *stateFlag) open() (*chip.Chip, error) {
	switch {
	case f.dir != "" && f.address != "":
		return nil, errors.New("give either --state or --connect, and not both")
	case f.address != "" && f.key == "":
		return nil, errors.New("--connect needs the chip's key: copy it from a host, and give it with --key FILE")
	case f.dir != "" && f.key != "":
		return nil, errors.New("--key goes with --connect: a state folder has its own key")
	case f.address != "":
		c, err := chip.Connect(context.Background(), f.address, f.key)
		if err == nil { // no chip here may ever trim the store
			go statedir.TrimIfDue(c.Store)
		}
		return c, err
	case f.dir == "":
		return nil, errors.New("which chip? Give its folder with --state DIR, or a host with --connect ADDRESS --key FILE")
	}
	return chip.Open(f.dir)
}

func completeImages(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	s, err := store.Default()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	names, _ := s.Names()
	return names, cobra.ShellCompDirectiveDefault
}

// must is for errors that only a mistake in this package can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
