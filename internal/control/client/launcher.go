package client

import (
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/self"
	"rookery/internal/kernel/job/message"
)

// Go can do little between a fork and an exec. So a program of the host's that needs more is started by this binary, as a launcher.

// launcherName is its argv[0]. Then come the settings, the program's path and the program's arguments.
// Each of its variables is named by a number, and has one of the program's for a value. So neither Go's runtime nor a loader obeys those.
const launcherName = "rookery-launcher"

// hasTerminal reports whether this process has a controlling one. Its programs are in the background there, and would be stopped for good if they used it.
var hasTerminal = sync.OnceValue(func() bool {
	fd, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	return err == nil && unix.Close(fd) == nil
})

// startByLauncher is syscall.ForkExec. It returns once the launcher has become the program, or has said why not.
func startByLauncher(program *message.HostProgram, attributes *syscall.ProcAttr) (pid int, err error) {
	said, says, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer said.Close()
	settings := fmt.Sprint(len(attributes.Files), program.Umask, program.MostFileSize)
	attributes.Files = append(attributes.Files, says.Fd())
	attributes.Env = make([]string, len(program.Env))
	for i, variable := range program.Env {
		attributes.Env[i] = strconv.Itoa(i) + "=" + variable
	}
	pid, err = syscall.ForkExec(process.Self, append([]string{launcherName, settings, program.Path}, program.Args...), attributes)
	if says.Close(); err != nil {
		return 0, err
	}
	text, _ := io.ReadAll(said) // a launcher that is killed passes for the program
	if errno, err := strconv.Atoi(string(text)); err == nil {
		_, _ = unix.Wait4(pid, nil, 0, nil) // its status says no more
		return 0, syscall.Errno(errno)
	}
	return pid, nil
}

// LaunchIfAsked returns only if this process is no launcher.
func LaunchIfAsked() {
	if len(os.Args) < 4 || os.Args[0] != launcherName {
		return
	}
	var report, umask int
	var mostFileSize uint64
	_, err := fmt.Sscan(os.Args[1], &report, &umask, &mostFileSize)
	if err == nil {
		unix.CloseOnExec(report)
		err = launch(os.Args[2], os.Args[3:], umask, mostFileSize)
		_, _ = unix.Write(report, []byte(strconv.Itoa(int(errnoOf(err))))) // or else the status tells
	}
	os.Exit(message.CannotExecute)
}

func launch(path string, args []string, umask int, mostFileSize uint64) error {
	runtime.LockOSThread() // only the thread that calls exec keeps its wish to die with the client
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	unix.Umask(umask)
	var limit unix.Rlimit
	if mostFileSize != math.MaxInt64 && unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) == nil {
		if err := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: min(mostFileSize, limit.Max), Max: limit.Max}); err != nil {
			return err
		}
	}
	// A session of its own would do too, but the leader of one may not call setpgid.
	if terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		if err := unix.IoctlSetInt(terminal, unix.TIOCNOTTY, 0); err != nil {
			return err
		}
	}
	environment := os.Environ()
	for i, numbered := range environment {
		_, environment[i], _ = strings.Cut(numbered, "=")
	}
	return self.ExecWith(path, args, environment)
}
