package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
)

// A box is where one command runs. It has its own TMPDIR, and all that the command has started ends with it.
// With namespaces it also has its own pids, ports, System V objects, mounts, /var/tmp and /dev/shm.
//
// The box's first process is its keeper, which is this program again. The keeper ends the box when its stdin is closed,
// so no box outlives the runner, however that ends.
type box struct {
	Dir        string
	Command    []string
	Namespaces bool
	Online     bool
	FewPorts   bool
	Hardship   hardship
}

func (b box) outputFile() string { return b.Dir + "/output" }
func (b box) tmp() string        { return b.Dir + "/t" }
func (b box) varTmp() string     { return b.Dir + "/var-tmp" }

func (b box) make() error {
	return errors.Join(os.Mkdir(b.Dir, 0o755), os.Chmod(b.Dir, 0o755), makePublic(b.tmp()), makePublic(b.varTmp()))
}

func makePublic(dir string) error {
	return errors.Join(os.Mkdir(dir, 0o700), os.Chmod(dir, fs.ModeSticky|0o777))
}

func (b box) env() []string {
	env := []string{"TMPDIR=" + b.tmp(), rig.EvidenceVariable + "=" + b.Dir}
	if b.Hardship == dawdle {
		env = append(env, "ROOKERY_TEST_DAWDLE="+dawdling.String())
	}
	return env
}

func (b box) cloneFlags() uintptr {
	const always = unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWIPC
	switch {
	case !b.Namespaces:
		return 0
	case b.Online:
		return always
	}
	return always | unix.CLONE_NEWNET
}

// These, as its first argument, give this program a part other than the runner's.
const keeperPart, stallerPart = "--keep-a-box", "--stall-a-process"

// playPart returns only if this process is the runner.
func playPart() {
	if len(os.Args) != 3 {
		return
	}
	switch os.Args[1] {
	case keeperPart:
		var b box
		if err := json.Unmarshal([]byte(os.Args[2]), &b); err != nil {
			log.Fatal(err)
		}
		os.Exit(b.keep())
	case stallerPart:
		holdProcess(os.Args[2])
		os.Exit(0)
	}
}

// keep runs the box's command, and returns its status as a shell would.
func (b box) keep() int {
	if err := b.furnish(); err != nil {
		log.Fatal("setting up the box: ", err)
	}
	cmd := exec.Command(b.Command[0], b.Command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		log.Fatal(err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		log.Print("the run was interrupted, so the runner has killed this")
		_ = cmd.Process.Kill()
	}()
	b.impose(cmd.Process.Pid)

	var status unix.WaitStatus
	for reaped := 0; reaped != cmd.Process.Pid; {
		reaped, _ = unix.Wait4(-1, &status, 0, nil) // while it has a child, that can only be interrupted
	}
	endChildren()
	if status.Signaled() {
		log.Print("it was ended by the signal ", status.Signal())
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}

func (b box) furnish() error {
	if !b.Namespaces {
		return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
	if !b.liesIn("/var/tmp") {
		err = errors.Join(err, unix.Mount(b.varTmp(), "/var/tmp", "", unix.MS_BIND, ""))
	}
	if !b.liesIn("/dev/shm") {
		err = errors.Join(err, unix.Mount("tmpfs", "/dev/shm", "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, ""))
	}
	if b.Online {
		return err
	}
	if b.FewPorts {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte(fewPorts), 0))
	}
	return errors.Join(err, raiseLoopback())
}

// liesIn reports whether a mount on dir would hide the box or the tree.
func (b box) liesIn(dir string) bool {
	cwd, _ := os.Getwd()
	return strings.HasPrefix(b.Dir, dir+"/") || strings.HasPrefix(cwd, dir+"/")
}

// raiseLoopback also adds a second address. With only 127.0.0.1, glibc takes the host for one without IPv4, and Slurm resolves nothing.
func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	up, _ := unix.NewIfreq("lo") // only a long name fails
	up.SetUint16(unix.IFF_UP)
	second, _ := unix.NewIfreq("lo:1")
	return errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, up),
		second.SetInet4Addr([]byte{127, 255, 255, 1}), unix.IoctlIfreq(socket, unix.SIOCSIFADDR, second))
}

// endChildren kills this process's children, and the orphans that it then inherits, until it has none.
// A child keeps its pid until it is reaped here, so no signal can reach a stranger.
func endChildren() {
	for {
		reaped, err := unix.Wait4(-1, nil, unix.WNOHANG, nil)
		if errors.Is(err, unix.ECHILD) {
			return
		}
		if reaped != 0 {
			continue
		}
		for _, p := range processes() {
			if p.parent == os.Getpid() {
				_ = unix.Kill(p.pid, unix.SIGKILL)
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
}

type process struct {
	pid, parent int
	name, state string
}

func processes() (all []process) {
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		stat, _ := os.ReadFile(file) // it may have ended
		opening, closing := bytes.IndexByte(stat, '('), bytes.LastIndexByte(stat, ')')
		if opening < 0 || closing < opening {
			continue
		}
		p := process{name: string(stat[opening+1 : closing])}
		p.pid, _ = strconv.Atoi(filepath.Base(filepath.Dir(file)))
		_, _ = fmt.Sscan(string(stat[closing+1:]), &p.state, &p.parent)
		all = append(all, p)
	}
	return all
}
