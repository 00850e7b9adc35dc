package client

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
)

// The children of a program of the host's belong to its group in the job, even after its end.
//
// Invariant: a group of the host's is signalled only while a zombie of this process's is in it, so that no other can have its number.

type leftGroup struct {
	inJob          int32
	onHost, zombie int
}

func (g leftGroup) forget() { reapZombie(g.zombie) }

// makeZombie puts one in a group, or with 0 makes it the leader of a new one.
func makeZombie(group int) (pid int, err error) {
	attributes := &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Setpgid: true, Pgid: group}}
	if pid, err = syscall.ForkExec(process.Self, []string{launcherName, "", "", ""}, attributes); err == nil { // which has nothing to launch
		_ = unix.Kill(pid, unix.SIGKILL) // or else it ends by itself
	}
	return pid, err
}

func reapZombie(pid int) { _, _ = unix.Wait4(pid, nil, 0, nil) }

// reapLeader is for a program that is forgotten, or has not started.
func (p *hostProgram) reapLeader() {
	if p.leader != 0 && p.leader != p.pid {
		reapZombie(p.leader)
	}
}

// keepGroup follows the reaping of a program. That has been the zombie so far, but only without it does an empty group show.
func (all *hostPrograms) keepGroup(p *hostProgram) {
	const mostGroups = 256
	if all.bySerial == nil || unix.Kill(-p.leader, 0) != nil {
		return
	}
	zombie, err := makeZombie(p.leader)
	if err != nil {
		return
	}
	if all.left = append(all.left, leftGroup{p.group, p.leader, zombie}); len(all.left) > mostGroups {
		all.left[0].forget()
		all.left = slices.Delete(all.left, 0, 1)
	}
}

// signalOrphans makes an OrphansCall.
func (all *hostPrograms) signalOrphans(group int32, sig syscall.Signal) error {
	if all == nil {
		return unix.EPERM
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, g := range all.left {
		if g.inJob == group {
			_ = unix.Kill(-g.onHost, sig) // they may have become another user's
		}
	}
	for _, p := range all.bySerial {
		if p.group == group && p.hasEnded() {
			_ = unix.Kill(-p.leader, sig) // likewise
		}
	}
	return nil
}

func (p *hostProgram) hasEnded() bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, p.pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
}
