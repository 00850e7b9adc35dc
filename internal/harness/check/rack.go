package check

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/BurntSushi/toml"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
)

// lostAfter is how long the hosts of a rack wait for one that is silent, unless the chip file says.
const lostAfter = 5 * time.Second

// A rack is several `rookery host` processes on this machine, which talk over its loopback. The clients are on the first.
type rack struct {
	binary, dir string
	options     chip.Options
	processes   []*exec.Cmd // by host, or nil
}

// startRack returns the chip as its first host has it, when that has been founded.
func startRack(ctx context.Context, o Options, dir string) (*rack, *chip.Chip, error) {
	r := &rack{binary: o.Binary, dir: dir, options: o.Chip}
	if r.options.Description.LostAfter == 0 {
		r.options.Description.LostAfter = config.Duration(lostAfter)
	}
	var err error
	for range o.Hosts {
		failure := r.extend()
		err = errors.Join(err, failure)
	}
	for host := 0; host < o.Hosts && err == nil; host++ {
		err = r.start(host)
	}
	for deadline := time.Now().Add(o.Patience); err == nil; time.Sleep(20 * time.Millisecond) {
		if c, err := chip.Open(r.state(0)); err == nil && c.CheckUsable() == nil {
			return r, c, nil
		}
		if err = ctx.Err(); time.Now().After(deadline) {
			said, _ := os.ReadFile(r.log(0))
			err = fmt.Errorf("the hosts did not start: %s", said)
		}
	}
	r.close()
	return nil, nil, err
}

func hostName(host int) string { return fmt.Sprint("h", host) }

func (r *rack) state(host int) string { return filepath.Join(r.dir, hostName(host), "state") }
func (r *rack) log(host int) string   { return filepath.Join(r.dir, hostName(host)+".log") }
func (r *rack) file() string          { return filepath.Join(r.dir, "chip.toml") }

// extend adds a host to the chip file. Each has an address of its own, where no caller's port can get in its way.
func (r *rack) extend() error {
	d := &r.options.Description
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+len(d.Hosts)/250, 1+len(d.Hosts)%250))
	if err != nil {
		return err
	}
	h := config.Host{Name: hostName(len(d.Hosts)), Address: l.Addr().String()}
	d.Hosts, r.processes = append(d.Hosts, h), append(r.processes, nil)
	text, err := toml.Marshal(d)
	return errors.Join(err, l.Close(), os.WriteFile(r.file(), text, 0o600))
}

// start gives the host a store of its own, unless an image would have to be copied into that.
func (r *rack) start(host int) error {
	log, err := os.OpenFile(r.log(host), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(r.binary, "host", "--state", r.state(host), "--chip", r.file(), "--name", hostName(host))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if r.options.Image != "" {
		cmd.Args = append(cmd.Args, "--image", r.options.Image)
	} else {
		cmd.Env = append(os.Environ(), "ROOKERY_HOME="+filepath.Join(r.dir, hostName(host), "store"))
	}
	if err = cmd.Start(); err == nil {
		r.processes[host] = cmd
	}
	return err
}

// kill returns when the host's instances have gone too.
func (r *rack) kill(host int) {
	cmd := r.processes[host]
	if cmd == nil {
		return
	}
	_ = cmd.Process.Kill() // it may have ended by itself
	_ = cmd.Wait()
	r.processes[host] = nil
	for c, err := chip.Open(r.state(host)); err == nil && c.CheckUsable() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *rack) wipe(host int) error { return os.RemoveAll(filepath.Join(r.dir, hostName(host))) }

func (r *rack) close() {
	for host := range r.processes {
		r.kill(host)
	}
}
