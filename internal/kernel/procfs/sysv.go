package procfs

import (
	"fmt"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
)

// sysvTables list the objects of System V IPC, in Linux's columns.
var sysvTables = []fixedFile{
	{"sysvipc/msg", ipcTable(sysv.Queue, queueRow,
		"       key      msqid perms      cbytes       qnum lspid lrpid   uid   gid  cuid  cgid      stime      rtime      ctime")},
	{"sysvipc/sem", ipcTable(sysv.Set, setRow,
		"       key      semid perms      nsems   uid   gid  cuid  cgid      otime      ctime")},
	{"sysvipc/shm", ipcTable(sysv.Segment, segmentRow,
		"       key      shmid perms                  size  cpid  lpid nattch   uid   gid  cuid  cgid      atime      dtime      ctime"+
			"                   rss                  swap")},
}

var sysvLimits = []fixedFile{
	{"sys/kernel/shm_rmid_forced", constant("0")},
	{"sys/kernel/shmall", constant(fmt.Sprint(abi.SHMALL))},
}

func ipcTable(kind sysv.Kind, row func(sysv.Status) string, heading string) reader {
	return func(t *node.Task, q *fs.Query, _ int) (string, error) {
		objects, err := sysv.List(t, &q.Round, kind, q.Credentials)
		if err != nil {
			return "", err
		}
		var pids []*int32
		for i := range objects {
			pids = append(pids, objects[i].PIDs()...)
		}
		lines, err := []string{heading}, show(t, q, pids...)
		for _, o := range objects {
			o.ShowIn(q.Credentials.Users())
			lines = append(lines, row(o))
		}
		return strings.Join(lines, "\n") + "\n", err
	}
}

func owners(p abi.IPCPerm) string {
	return fmt.Sprintf("%5d %5d %5d %5d", p.UID, p.GID, p.CUID, p.CGID)
}

func queueRow(s sysv.Status) string {
	q := s.Queue
	return fmt.Sprintf("%10d %10d  %4o  %10d %10d %5d %5d %s %10d %10d %10d",
		q.Perm.Key, s.ID, q.Perm.Mode, q.Cbytes, q.Qnum, q.Lspid, q.Lrpid, owners(q.Perm), q.Stime, q.Rtime, q.Ctime)
}

func setRow(s sysv.Status) string {
	set := s.Set
	return fmt.Sprintf("%10d %10d  %4o %10d %s %10d %10d", set.Perm.Key, s.ID, set.Perm.Mode, set.Nsems, owners(set.Perm), set.Otime, set.Ctime)
}

func segmentRow(s sysv.Status) string {
	m := s.Segment
	return fmt.Sprintf("%10d %10d  %4o %21d %5d %5d  %5d %s %10d %10d %10d %21d %21d",
		m.Perm.Key, s.ID, m.Perm.Mode, m.Segsz, m.Cpid, m.Lpid, m.Nattch, owners(m.Perm), m.Atime, m.Dtime, m.Ctime, s.Resident, 0)
}
