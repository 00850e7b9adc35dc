package procfs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// fdinfo has an open file's offset, flags, mount and inode, the process of a pidfd, and what else its kind tells.
func fdinfo(t *node.Task, q *fs.Query, _ *proc.Description, f processFile) (string, error) {
	entries, err := descriptorsOf(t, q, f.pid)
	i := slices.IndexFunc(entries, func(e caps.Entry) bool { return e.FD == f.fd() })
	if err != nil || i < 0 {
		return "", cmp.Or[error](err, abi.ENOENT)
	}
	e := entries[i]
	if q.Round.Len() == 0 {
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(caps.Describe{}))
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(caps.ListFacts{}))
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(new(caps.Stat)))
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(proc.NamedPID{}))
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(fs.MountOf{}))
	}
	if err := q.Round.Wait(); err != nil {
		return "", err
	}
	answer, err := q.Round.Answer(0)
	if err != nil {
		return "", err
	}
	status := answer.(caps.Status)
	if e.CloseOnExec {
		status.Flags |= abi.O_CLOEXEC
	}
	answer, _ = q.Round.Answer(1)
	facts, _ := answer.(string)
	text := fmt.Sprintf("pos:\t%d\nflags:\t0%o\n", status.Offset, status.Flags)
	answer, err = q.Round.Answer(2)
	if stat, ok := answer.(abi.Stat); ok && err == nil {
		answer, _ = q.Round.Answer(4)
		mount, _ := answer.(int32)
		text += fmt.Sprintf("mnt_id:\t%d\nino:\t%d\n", cmp.Or(mount, fs.MountID(stat.Dev)), readerOf(t, q).ShowInode(stat.Ino, stat.Mode))
	}
	answer, _ = q.Round.Answer(3)
	if named, ok := answer.(proc.Named); ok {
		numbers, err := numbersOfPidfd(t, q, named.PID)
		if err != nil {
			return "", err
		}
		text += fmt.Sprintf("Pid:\t%s\nNSpid:%s\n", outermost(numbers), numbers)
	}
	return text + facts, nil
}

// numbersOfPidfd is numbersIn for a process that may have been reaped.
func numbersOfPidfd(t *node.Task, q *fs.Query, pid proc.PID) (string, error) {
	d, err := proc.Describe(t, &q.Asks[2], cmp.Or(pid, fs.Unborn))
	if err != nil {
		return "\t-1", unlessGone(err)
	}
	numbers, err := numbersIn(t, q, d.Attributes.Credentials, pid)
	return strings.Join(numbers, ""), err
}
