package procfs

import (
	"cmp"
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// fdinfo has an open file's offset and flags, and the watches of an instance of inotify.
func fdinfo(t *node.Task, q *fs.Query, _ *proc.Description, f processFile) (string, error) {
	entries, err := descriptorsOf(t, q, f.pid)
	i := slices.IndexFunc(entries, func(e caps.Entry) bool { return e.FD == int(f.index-1) })
	if err != nil || i < 0 {
		return "", cmp.Or[error](err, abi.ENOENT)
	}
	e := entries[i]
	if q.Round.Len() == 0 {
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(caps.Describe{}))
		q.Round.Ask(t, e.Cap.Home, e.Cap.Request(fs.ListWatches{}))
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
	watches, _ := answer.(string)
	return fmt.Sprintf("pos:\t%d\nflags:\t0%o\n%s", status.Offset, status.Flags, watches), nil
}
