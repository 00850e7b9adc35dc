package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
)

func init() { commands = append(commands, riscv64Command) }

const emulatorName = "riscv64"

func riscv64Command() *cobra.Command {
	return &cobra.Command{
		Use:                emulatorName + " [qemu's flags] PROGRAM [ARG...]",
		Short:              "Run a program as qemu-riscv64 does, with your own paths and environment",
		Long:               emulatorHelp(),
		DisableFlagParsing: true,
		RunE:               func(_ *cobra.Command, args []string) error { return emulate(args) },
	}
}

// emulatorArguments recognises `rookery riscv64`, a link with a name like rookery-riscv64 or qemu-riscv64-static, and binfmt_misc.
func emulatorArguments(argv []string) (args []string, is bool) {
	if args, is := binfmtArguments(argv); is {
		return args, true
	} else if len(argv) > 0 && strings.HasSuffix(strings.TrimSuffix(filepath.Base(argv[0]), "-static"), "-"+emulatorName) {
		return argv[1:], true
	} else if len(argv) > 1 && argv[1] == emulatorName {
		return argv[2:], true
	}
	return nil, false
}

// emulate is the whole of that command.
func emulate(args []string) error {
	beginOnOneCore()
	q, err := parseQemuFlags(args, os.Environ())
	if err = errors.Join(err, checkEnvironment()); err != nil {
		return err
	}
	if q.answer != "" {
		_, err := fmt.Println(q.answer)
		return err
	}
	if err := furnish(); err != nil {
		return err
	}
	f := jobFlags{gdb: q.gdb, chaos: q.chaos}
	f.job.Sweep, f.job.Env = true, q.env
	if f.job.Emulated, err = q.emulated(); err != nil {
		return err
	}
	if f.insight.report, err = q.reportFile(); err != nil {
		return err
	}
	var c *chip.Chip
	if dir := os.Getenv(stateVariable); dir != "" { // before the limits are lifted, since it may begin again
		var door chip.Door
		c, door, err = (&stateFlag{dir: dir}).openForJob(context.Background(), &f.job.Timeout, append([]string{"rookery", emulatorName}, args...), sayOnTerminal)
		if err != nil {
			return fmt.Errorf("$%s: %w", stateVariable, err)
		}
		defer door.Close()
		f.job.Started = func() { door.Close() }
	}
	if err := errors.Join(catchForProgram(), liftLimits()); err != nil {
		return err
	}
	if f.insight.log = q.logFile; q.strace {
		f.insight.filter = "all"
	}
	if c == nil {
		err = f.runAlone(context.Background(), emulatorChip(), q.argv)
	} else {
		err = f.runOn(context.Background(), c, q.argv)
	}
	if q.spendsTime {
		spendCPUTime(f.cpuTime)
	}
	if sig, died := errors.AsType[fatalSignal](err); died {
		return sig.raise()
	}
	return err
}

// sayOnTerminal leaves any other stderr to the program, since a test's may be compared.
func sayOnTerminal(text string) {
	if inForeground(os.Stderr) {
		sayLine(text)
	}
}

// furnish is for a chroot, or a harness that empties the environment. The program's own variables have been set aside by now.
func furnish() error {
	for _, needed := range []string{process.Self, os.DevNull} {
		if !hostfile.Exists(needed) {
			return fmt.Errorf("there is no %s: mount /proc and /dev in the chroot", needed)
		}
	}
	// A harness sets TMPDIR and HOME for the test, which may remove or examine those folders.
	if os.Getenv(stateVariable) == "" && suitsAChip(systemsTemporary) {
		if err := os.Unsetenv("TMPDIR"); err != nil {
			return err
		}
	}
	if os.Getenv(store.HomeVariable) != "" {
		return nil
	}
	return os.Setenv(store.HomeVariable, usersStore())
}

const systemsTemporary = "/tmp"

func suitsAChip(dir string) bool {
	const ampleRoom = 1 << 30
	var space unix.Statfs_t
	return unix.Access(dir, unix.W_OK) == nil && !errors.Is(hostfile.CheckPrivate(filepath.Join(dir, "rookery-"+rand.Text())), hostfile.ErrNotPrivate) &&
		unix.Statfs(dir, &space) == nil && space.Bavail*uint64(space.Bsize) >= ampleRoom
}

// usersStore is the one that other commands would take, if that exists. It makes none in a home that is not the account's.
func usersStore() string {
	cache, err := os.UserCacheDir()
	if given := filepath.Join(cache, "rookery"); err == nil && store.IsStore(given) {
		return given
	}
	if account, err := user.LookupId(fmt.Sprint(os.Geteuid())); err == nil {
		own := filepath.Join(account.HomeDir, ".cache")
		if dir := filepath.Join(own, "rookery"); store.IsStore(dir) && unix.Access(dir, unix.W_OK) == nil || cache == own && unix.Access(account.HomeDir, unix.W_OK) == nil {
			return dir
		}
	}
	return filepath.Join(os.TempDir(), fmt.Sprint("rookery.store.", os.Geteuid()))
}

// beginOnOneCore spares a short test the threads and the caches that Go makes for each core that it uses. See journal/drop-in.md.
func beginOnOneCore() {
	const short = 100 * time.Millisecond
	if os.Getenv(stateVariable) != "" {
		cores := runtime.GOMAXPROCS(1)
		time.AfterFunc(short, func() { runtime.GOMAXPROCS(cores) })
	}
}

// emulatorChip is the chip for one program: the least that survives a fault, with the image "debian" if the store has one.
func emulatorChip() chip.Options {
	const kernels, image = 3, "debian"
	opts := chip.Options{Description: config.Corvid(1)}
	opts.Description.Cores[0].Count = kernels
	if s, err := store.Default(); err == nil {
		if _, err := s.Named(image); err == nil {
			opts.Image = image
		}
	}
	return opts
}

// emulated describes what the program inherits from this process.
func (q *qemuFlags) emulated() (_ *message.Emulated, err error) {
	e := &message.Emulated{Program: q.program, CPU: q.cpu, Release: q.release, Limits: map[int]abi.Rlimit{}, Descriptors: client.Inherited()}
	if q.sysroot != "" {
		if e.Sysroot, err = hostfile.Abs(q.sysroot); err != nil {
			return nil, err
		}
		e.Sysroot = strings.TrimSuffix(e.Sysroot, "/")
	}
	// Go has raised the limit on descriptors already. Those on memory and processes would count other things on a chip.
	for _, resource := range []int{abi.RLIMIT_CPU, abi.RLIMIT_FSIZE, abi.RLIMIT_STACK, abi.RLIMIT_CORE} {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil {
			return nil, err
		}
		if resource == abi.RLIMIT_STACK && q.stack != 0 {
			limit = unix.Rlimit{Cur: q.stack, Max: max(q.stack, limit.Max)}
		}
		e.Limits[resource] = abi.Rlimit(limit)
	}
	e.Ignored, e.Blocked = inheritedSignals()
	return e, nil
}

// liftLimits is for those that are the program's. They would also bind the command's work for it, and the chip and the server that it starts.
func liftLimits() (err error) {
	for _, resource := range []int{unix.RLIMIT_CPU, unix.RLIMIT_FSIZE} {
		most := limits.Rlimit(resource).Max
		err = errors.Join(err, unix.Setrlimit(resource, &unix.Rlimit{Cur: most, Max: most}))
	}
	return err
}
