package chip

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/control/controller"
	"rookery/internal/control/self"
	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// A host rolls when its `rookery host` stops the instances and becomes another program, which can share the chip. To the other hosts that
// is a restart: they take its kernels over, and hand them back. It keeps its pid for its service, and its port for callers.
//
// Hosts take turns. Each locks a byte of its own folder, and then asks all others whether theirs is locked. Only time depends on that.
//
// Invariant: a host begins to roll only when no other has the turn, all that are wanted answer, and every instance is up. So a program
// that cannot run takes one host out, and no second.

// nextProgramName asks `rookery host` to roll. It is a file and no RPC, since the chip's key gives no right to run programs on a host.
const nextProgramName = "processes/next-program"

// A nextProgram is what that file says, and the reason for which the host's instances stop.
type nextProgram struct{ Path, Build string }

func (n nextProgram) Error() string { return "this host is to run " + n.Path }

func runsThisProgram(pid int) bool {
	return hostfile.BuildOfFile(fmt.Sprintf("/proc/%d/exe", pid)) == hostfile.Build()
}

// RunsAnotherProgram reports whether some of this host's processes are of another binary, even one of the same source.
func (c *Chip) RunsAnotherProgram() bool {
	return slices.ContainsFunc(append(c.ProcessesOf(c.Local()), c.HostProcess(), c.SupervisorProcess()), func(p process.Role) bool {
		pid := p.PID()
		return pid != 0 && !runsThisProgram(pid) && p.PID() == pid
	})
}

// RollHost has this host become the calling program in its turn, and returns when the chip is whole again.
func (c *Chip) RollHost(ctx context.Context, step, say func(string)) error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	step("waiting for this host's turn")
	turn, err := c.takeTurn(ctx, say)
	if err != nil {
		return err
	}
	defer turn.Close()
	step("changing the host's program")
	if err := c.askToRoll(ctx, nextProgram{path, hostfile.Build()}); err != nil {
		return err
	}
	step("waiting for the host to catch up")
	return c.Ready(ctx)
}

func (c *Chip) takeTurn(ctx context.Context, say func(string)) (statedir.Held, error) {
	for said := map[string]bool{}; ; {
		turn, err := statedir.TurnLock.Share(c.State)
		if err != nil {
			return turn, err
		}
		obstacle, err := c.obstacleToRolling(ctx)
		if obstacle == "" && err == nil {
			return turn, nil
		}
		if turn.Close(); err != nil {
			return turn, err
		}
		if !said[obstacle] {
			say("waiting for " + obstacle)
		}
		if said[obstacle] = true; !wait.Sleep(ctx, rand.N(4*controller.HeartbeatEvery)) { // two that have seen each other's locks try again apart
			return turn, context.Cause(ctx)
		}
	}
}

// obstacleToRolling says what a host that has locked its byte must wait for, if anything.
func (c *Chip) obstacleToRolling(ctx context.Context) (string, error) {
	if err := c.CheckUsable(); err != nil {
		return "", err
	}
	r := c.Membership()
	obstacles := make([]string, r.Hosts())
	_ = parallel.Each(len(obstacles), len(obstacles), func(host int) error {
		if host == c.Here || !r.Concerns(host) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		if o, err := c.peers().askRPCServer(ctx, host, rpc{Verb: greet}); err != nil {
			obstacles[host] = fmt.Sprintf("host %s, which does not answer: start it, or use `rookery hosts remove` if it is gone for good", c.HostName(host))
		} else if o.Greeting.HasTurn {
			obstacles[host] = "the upgrade of another host"
		}
		return nil
	})
	if obstacle := cmp.Or(obstacles...); obstacle != "" {
		return obstacle, nil
	}
	if s := c.Status(ctx); !s.Ready() || !isSettled(c.Membership(), s.Hosts) {
		return "every instance to be up", c.diagnose(s.All())
	}
	return "", nil
}

// askToRoll returns when the host's instances have been started by this program. New jobs on this host wait until then.
func (c *Chip) askToRoll(ctx context.Context, next nextProgram) error {
	drain, err := DrainHere(c.State)
	if err != nil {
		return err
	}
	defer drain.Close()
	if err := drain.AwaitStarts(ctx); err != nil {
		return err
	}
	pid, request := c.HostProcess().PID(), c.Path(nextProgramName)
	text, _ := json.Marshal(next) // of two strings
	if err := hostfile.Write(request, text); err != nil {
		return err
	}
	var failure string
	err = wait.Until(ctx, func() bool {
		switch isTaken := hostfile.IsGone(request); {
		case c.HostProcess().PID() != pid && process.HasEnded(pid) || pid == 0: // in an exec it has no lock for a moment, and before that seems to have ended
			failure = "has ended"
		case isTaken && !runsThisProgram(pid):
			failure = "cannot run " + next.Path + ", and goes on as it was"
		default:
			return isTaken && c.IsRunning()
		}
		return true
	})
	if failure != "" {
		return fmt.Errorf("`rookery host` in %s %s: see what it said", c.State, failure)
	}
	return err
}

// runsAfterRoll waits out the moment in which a host that rolls has no instances, and reports whether it has them again.
func (c *Chip) runsAfterRoll() bool {
	const patience = 10 * time.Second // for the exec, in which the host has no pid, and for a start
	ctx, cancel := context.WithTimeout(context.Background(), supervisor.StopGrace+patience)
	defer cancel()
	lived := time.Now()
	_ = wait.Until(ctx, func() bool {
		if !hostfile.Exists(c.Path(RestartMark)) {
			return true
		} else if c.HostProcess().PID() != 0 {
			lived = time.Now()
			return false
		}
		return !hostfile.Exists(c.Path(nextProgramName)) || time.Since(lived) > patience
	})
	return c.processes().Running()
}

// askedToRoll is for `rookery host`. It returns a nextProgram, or nil. A request that it refuses is removed, as the next program removes any other.
func (s Share) askedToRoll(c *Chip) error {
	text, err := os.ReadFile(c.Path(nextProgramName))
	if err != nil {
		return nil
	}
	var next nextProgram
	if err = json.Unmarshal(text, &next); err == nil {
		err = unix.Access(next.Path, unix.X_OK)
	}
	if err == nil && hostfile.BuildOfFile(next.Path) != next.Build {
		err = errors.New("this process finds another program there")
	}
	if err == nil {
		err = hostfile.Touch(c.Path(RestartMark)) // the upgrade, which keeps new jobs waiting too, may be killed
	}
	if err != nil {
		s.sayCannotRun(next, err)
		_ = hostfile.Remove(c.Path(nextProgramName)) // or else it is refused again
		return nil
	}
	return next
}

func (s Share) sayCannotRun(next nextProgram, why error) {
	s.Say(fmt.Sprintf("this host cannot change to the program %q: %v", next.Path, why))
}

// bequestVariable has the descriptor of a bequest, in the environment of the next program. The bequest itself may be too long for that.
const bequestVariable = "ROOKERY_ROLLED"

// A bequest spares the next program the flags and the chip file, which may have changed or gone.
type bequest struct {
	State    string
	Share    Share
	Listener int
}

// bequeath returns a file that has the bequest. It and the port stay open through an exec.
func (s Share) bequeath(state string) (file *os.File, err error) {
	b := bequest{State: state, Share: s}
	socket, err := s.Listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	if failed := socket.Control(func(fd uintptr) { b.Listener, err = unix.Dup(int(fd)) }); failed != nil || err != nil {
		return nil, errors.Join(failed, err)
	}
	fd, err := unix.MemfdCreate("bequest", 0)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("memfd_create", err), unix.Close(b.Listener))
	}
	file = os.NewFile(uintptr(fd), "the bequest")
	if err = json.NewEncoder(file).Encode(b); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err == nil {
		err = os.Setenv(bequestVariable, strconv.Itoa(fd))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), unix.Close(b.Listener))
	}
	return file, nil
}

// become is for a host whose instances have stopped. If the next program cannot be run, this one begins anew in its place.
func (s Share) become(next nextProgram, bequeathed *os.File) error {
	defer bequeathed.Close()
	s.Say("changing to " + next.Path)
	s.sayCannotRun(next, self.Exec(next.Path, os.Args))
	return self.Exec(process.Self, os.Args)
}

// HasRolled reports whether this process was another program's `rookery host`. It must then call ServeOn.
func HasRolled() bool { return os.Getenv(bequestVariable) != "" }

func takeBequest() (b bequest, _ error) {
	fd, err := strconv.Atoi(os.Getenv(bequestVariable))
	if err != nil {
		return b, err
	}
	file := os.NewFile(uintptr(fd), "the bequest")
	err = json.NewDecoder(file).Decode(&b)
	return b, errors.Join(err, file.Close(), os.Unsetenv(bequestVariable))
}

// ServeOn is Serve, for the share of the program that this process was.
func ServeOn(ctx context.Context, say func(string)) error {
	b, err := takeBequest()
	if err != nil {
		return fmt.Errorf("$%s: %w", bequestVariable, err)
	}
	c, err := Open(b.State)
	if err != nil {
		return err
	}
	inherited := os.NewFile(uintptr(b.Listener), "the host's port")
	b.Share.Listener, err = net.FileListener(inherited)
	if inherited.Close(); err != nil {
		return err
	}
	b.Share.Key, b.Share.Say = c.Key, say
	b.Share.Image, b.Share.Archive = "", "" // which were for a new chip
	return b.Share.Serve(ctx, b.State)
}

// versionWarning is for a status. It is empty unless the hosts differ.
func versionWarning(hosts []HostStatus) []string {
	names := map[string][]string{}
	for _, h := range hosts {
		if h.Version != "" {
			names[h.Version] = append(names[h.Version], h.Name)
		}
	}
	if len(names) < 2 {
		return nil
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(names)) {
		parts = append(parts, version+" on "+strings.Join(names[version], ", "))
	}
	return []string{"the hosts run several versions: " + strings.Join(parts, "; ")}
}
