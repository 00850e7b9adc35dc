package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/client"
	"rookery/internal/control/self"
	"rookery/internal/kernel/debug"
	"rookery/internal/storage/store"
)

func init() { commands = append(commands, runCommand, execCommand) }

const jobHelp = `

--dir and --mount give the job your own folders, live: it sees what you change there, and you see what it changes.
A folder has the same path as on the host, and /job is a link to that of --dir, where the job starts.
With no --dir, it starts in your own working folder if a --mount has that.
A PROGRAM that is a riscv64 file on the host is carried in. The exit status is the guest's, or 128 plus
its signal; 124 is a timeout, 125 Rookery's own failure, 126 and 127 a program that cannot be run or found.`

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run [flags] [--] PROGRAM [ARG...]",
		Short: "Start a chip, run a program on it, and stop it",
		Example: `  rookery run ./a.out
  rookery run --kernels 16 --image debian --dir . -- make -j16
  rookery run --image debian --dir . --save-image mine -- apt-get install -y ./x.deb
  GOARCH=riscv64 go test -exec "rookery run --mount $PWD" ./...`,
	}
	cmd.Long = cmd.Short + "." + jobHelp
	chipFlags, jobFlags := addChipFlags(cmd), addJobFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		opts, err := chipFlags.options()
		if err != nil {
			return err
		}
		return jobFlags.runAlone(cmd.Context(), opts, args)
	}
	return cmd
}

func execCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "exec --state DIR [flags] [--] PROGRAM [ARG...]",
		Short:   "Run a program on a chip that is up",
		Example: `  rookery exec --state chip --dir . -- make -j16`,
	}
	cmd.Long = cmd.Short + "." + jobHelp + "\nIf this command is lost the job goes on: see `rookery jobs` and `rookery attach`, or give --rm."
	state, jobFlags := addStateFlag(cmd), addJobFlags(cmd)
	jobFlags.state = state
	// Detaching frees the terminal, and gains no speed. It is off because only a client brings back the output and the status.
	// Turn it on for a long job that `attach` will collect. See journal/lasting-jobs.md.
	cmd.Flags().BoolVar(&jobFlags.job.Detach, "detach", false, "print the job's id and return once it has started")
	cmd.Flags().BoolVar(&jobFlags.job.Sweep, "rm", false, "end all of the job's processes with this command, even if that is killed, and keep nothing of it")
	for _, needsClient := range []string{"rm", "stats", "gdb", "strace", "strace-file", "report", "trace", "profile", "record"} {
		cmd.MarkFlagsMutuallyExclusive("detach", needsClient)
	}
	cmd.Flags().Var(priority{&jobFlags.job.Priority}, "priority", "get cores and memory before jobs of a lower `LEVEL`: low, normal, high, or a number, where those are -10, 0 and 10")
	cmd.Flags().StringVar(&jobFlags.job.Name, "name", "", "call the job `NAME`, which other commands then take for its id")
	in := cmd.Flags().String("in", "", "run among the files of the running `JOB`, with its environment and user, and end with it")
	otherImage := cmd.Flags().String("image", "", "use the image `NAME`, or a folder, in place of the chip's")
	must(cmd.RegisterFlagCompletionFunc("image", completeImages))
	via := cmd.Flags().Int("via", 0, "talk to instance `N` alone, and start the program on its kernel")
	for _, own := range []string{"image", "dir", "mount", "volume", "writable-root", "save-image", "via"} {
		cmd.MarkFlagsMutuallyExclusive("in", own)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var c *chip.Chip
		var door chip.Door
		var err error
		if *in != "" { // it may be what the job that it enters needs in order to end
			c, err = state.open()
		} else if c, door, err = state.openForJob(cmd.Context(), &jobFlags.job.Timeout, os.Args, sayLine); err == nil {
			defer door.Close()
			jobFlags.job.Started = func() { door.Close() }
		}
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("via") {
			jobFlags.job.Via = via
		}
		if *in != "" {
			if jobFlags.job.In, err = client.FindJob(cmd.Context(), c, *in); err != nil {
				return err
			} else if jobFlags.job.In == 0 {
				return errors.New("there is no job 0: see `rookery jobs`")
			}
		}
		if *otherImage != "" {
			done := showProgress("taking the image in")
			jobFlags.job.Image, err = c.Files().TakeImage(*otherImage)
			if done(); err != nil {
				return fmt.Errorf("--image: %w", err)
			}
		}
		return jobFlags.runOn(cmd.Context(), c, args)
	}
	return cmd
}

// watch tells the user of the chip's troubles, and gives a context that ends if the chip is no more.
func watch(ctx context.Context, c *chip.Chip, via *int) (_ context.Context, stop func()) {
	ctx, abort := context.WithCancelCause(ctx)
	go func() { // the job may never need the part that is in trouble
		if err := c.WatchWith(ctx, lookout(c, via)); errors.Is(err, statedir.ErrNoChip) {
			abort(err)
		} else if err != nil {
			say("warning: %v", err)
		}
	}()
	go func() { abort(c.AwaitAnother(ctx)) }() // whose instances on this host would neither serve the client nor refuse it
	return ctx, func() { abort(nil) }
}

// lookout tells the user why a command may be waiting.
func lookout(c *chip.Chip, via *int) *chip.Lookout {
	return &chip.Lookout{Via: via, Tell: func(h chip.Holdup) {
		say("this may have to wait: %v; see `rookery status %s`", h, c.Flags())
	}}
}

// jobFlags are the flags that describe a job.
type jobFlags struct {
	job     client.Job
	stats   string
	gdb     gdbFlags
	insight insightFlags
	network networkFlags
	chaos   chaosFlags
	state   *stateFlag // of exec
	// cpuTime is the job's, once it has run.
	cpuTime time.Duration
}

func addJobFlags(cmd *cobra.Command) *jobFlags {
	f := new(jobFlags)
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	flags.StringVar(&f.job.Dir, "dir", "", "work in the host's folder `DIR`, to which /job leads")
	flags.Var(mounts{&f.job.Mounts}, "mount", "show another folder, as `HOST[:GUEST][:ro]`; GUEST is HOST's own path unless given. Repeat it for more")
	flags.Var(volumeMounts{&f.job.Volumes}, "volume", "show a named tree that stays on the chip's disks, as `NAME:PATH[:ro]`. Repeat it for more")
	// A layer lets a job write outside its folders. It is off because lookups in the image then need messages: a build of Lua sent
	// about 4,500 for 2,500 to 3,700, and `true` took 53 ms for 21. Turn it on to install packages. See journal/own-roots.md.
	flags.BoolVar(&f.job.WritableRoot, "writable-root", false, "give the job a layer of its own over the image, to install packages in")
	flags.StringVar(&f.job.SaveImage, "save-image", "", "as --writable-root, and keep the result as the image `NAME` if the job exits with 0")
	flags.StringVar(&f.job.Cwd, "cwd", "", "start in `GUEST_DIR`, which may be relative to /job")
	flags.StringArrayVarP(&f.job.Env, "env", "e", nil, "add `KEY=VALUE` to the environment")
	flags.StringVar(&f.job.User, "user", "", "run as `USER`[:GROUP], each a name in the image or a number, and not as root")
	flags.StringVar(&f.stats, "stats", "", "write the job's counters, and the whole chip's traffic meanwhile, to `FILE`, as JSON")
	flags.DurationVar(&f.job.Timeout, "timeout", 0, "end the job after so long, such as 90s")
	// These two limits keep one job from taking the chip. They are off because no bound suits every job, and each fork and exit then
	// costs a round trip, which was not timed. Set them on a chip that is shared. See journal/one-memory.md.
	flags.Var(size{&f.job.Memory}, "memory", "wait until `SIZE`, such as 2GiB, can be set aside for the job, and kill its largest process when all together hold more")
	flags.UintVar(&f.job.PIDs, "pids", 0, "let the job have at most `N` processes and threads at once")
	// Off, because the job then waits for a debugger. Turn it on to step through a guest. Its cost while on was not measured;
	// journal/looking-in.md has that while off.
	flags.IntVar(&f.gdb.port, "gdb", -1, "wait for your own gdb on this loopback `PORT`, or on any that is free for 0")
	flags.Lookup("gdb").DefValue = "0" // so that the help shows no default
	f.insight.add(cmd)
	f.network.add(cmd)
	f.chaos.add(cmd)
	must(cmd.MarkFlagDirname("dir"))
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) == 0 {
			return errors.New("there is no program to run")
		}
		return errors.Join(f.chaos.readVariables(cmd), checkOutputsDiffer(cmd))
	}
	return f
}

func sameFile(a, b *os.File) bool {
	first, errA := a.Stat()
	second, errB := b.Stat()
	return errA == nil && errB == nil && os.SameFile(first, second)
}

// jobSignals are those that this process has caught for its job.
var jobSignals = make(chan os.Signal, 64)

// lendStreams gives a job this process's streams and signals, and its terminal if that is allowed.
func lendStreams(job *client.Job, allowTerminal bool) (restore func()) {
	if job.Waiting, job.Stdin = showProgress, os.Stdin; job.Detach {
		return func() {}
	}
	job.Stdout, job.Stderr = os.Stdout, os.Stderr
	job.OneOutput = sameFile(os.Stdout, os.Stderr)
	job.Closed = self.Inherited().Closed
	job.Say = sayLine
	if term.IsTerminal(int(os.Stderr.Fd())) {
		job.Say = func(text string) { say("%s\r", text) } // the terminal may be raw
		job.Crashed = func(c debug.Crash) { say("%v\r", c) }
	}
	self.Notify(make(chan os.Signal), syscall.SIGPIPE) // it is the guest that must get this one
	continued := make(chan os.Signal, 1)
	job.Signals, job.Continued = jobSignals, continued
	takeBack := func() {}
	job.Prepared = func(job *client.Job, terminal bool) { // until then there is nothing to lose by just dying
		for _, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2} {
			if sig != syscall.SIGHUP || !signal.Ignored(sig) { // nohup
				self.Notify(jobSignals, sig)
			}
		}
		self.Notify(continued, syscall.SIGCONT)
		if terminal && allowTerminal {
			takeBack = lendTerminal(job)
		}
	}
	return func() { takeBack() }
}

// runAlone runs the job on a chip of its own.
func (f *jobFlags) runAlone(ctx context.Context, opts chip.Options, args []string) error {
	started := showProgress(fmt.Sprintf("starting %d kernels", opts.Description.Kernels()))
	c, err := chip.Temporary(opts)
	started()
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() { abort(c.WatchWith(ctx, lookout(c, nil))) }()
	return f.run(ctx, c, args)
}

// runOn runs the job on a chip that is up.
func (f *jobFlags) runOn(ctx context.Context, c *chip.Chip, args []string) error {
	ctx, stop := watch(ctx, c, f.job.Via)
	defer stop()
	return f.run(ctx, c, args)
}

// run runs the job with this process's streams and signals.
func (f *jobFlags) run(ctx context.Context, c *chip.Chip, args []string) error {
	job := f.job
	job.OwnStore = store.Default
	job.Args, job.Stats, job.Lasting, job.NoteUnkept = args, f.stats != "", !job.Sweep, job.Emulated == nil
	var files outputs
	defer files.abandon()
	statsFile, err := files.open(c, &job, "--stats", f.stats)
	if err != nil {
		return err
	}
	if err := f.insight.begin(c, &job, &files); err != nil {
		return err
	}
	if err := f.chaos.apply(&job); err != nil {
		return err
	}
	if err := f.gdb.listen(&job); err != nil {
		return err
	}
	if job.Network, err = f.network.open(); err != nil {
		return err
	} else if job.Network != nil {
		defer job.Network.Close()
	}
	restore := lendStreams(&job, !f.insight.showsCalls() && job.Chaos == nil) // a seed gives the same run at a terminal as in a harness
	result, err := client.Run(ctx, c, job)
	restore()
	f.cpuTime = result.CPUTime
	for _, note := range result.Notes {
		say("%s", note)
	}
	if job.Detach && result.ID != 0 {
		if job.Network != nil {
			if failure := leaveGateway(c, result.ID, job.Network); failure != nil {
				err = errors.Join(err, fmt.Errorf("job %d has started, but has no network until `rookery attach`: %w", result.ID, failure))
			}
		}
		if _, failure := fmt.Println(result.ID); failure != nil {
			err = errors.Join(err, fmt.Errorf("job %d has started, but its id could not be written: %w", result.ID, failure))
		}
	}
	if err != nil && len(c.Bundles()) > 0 {
		err = fmt.Errorf("%w\nUnless a file was missing or damaged, that is a bug in Rookery. To repeat it: rookery replay --state %s", err, c.State)
	}
	errCalls := f.insight.endCalls()
	if err == nil && result.Counters.Instructions > 0 { // a program that could not start leaves the files of the last one
		stats := func(w io.Writer) error { return printStats(w, result) }
		err = errors.Join(statsFile.finish(stats), f.insight.write(args, result))
	}
	if err := errors.Join(err, errCalls); err != nil {
		return err
	}
	if job.Emulated != nil && result.Signal != 0 && result.Status == 128+result.Signal {
		return fatalSignal(result.Signal)
	}
	return exitStatus(result.Status)
}

func printStats(w io.Writer, result client.Result) error {
	return printJSON(w, struct {
		Counters    chip.Counters `json:"counters"`
		ChipWide    []string      `json:"chip_wide"`
		WallSeconds float64       `json:"wall_seconds"`
	}{result.Counters, chip.ChipWide, result.Wall.Seconds()})
}
