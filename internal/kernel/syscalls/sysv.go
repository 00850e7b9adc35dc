package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/kernel/vm"
)

// What the three kinds of System V IPC have in common: the calls that get an object, and most of those that control it.

func init() {
	declare(
		Syscall{Name: "msgget", Run: func(c *Call) (uint64, error) { return getIPC(c, sysv.Queue, 0, c.Args[1]) }, Changes: true},
		Syscall{Name: "semget", Run: sysSemget, Changes: true},
		Syscall{Name: "shmget", Run: func(c *Call) (uint64, error) { return getIPC(c, sysv.Segment, c.Args[1], c.Args[2]) }, Changes: true, Gap: "no huge pages"},
		Syscall{Name: "msgctl", Run: sysMsgctl},
		Syscall{Name: "semctl", Run: sysSemctl},
		Syscall{Name: "shmctl", Run: sysShmctl},
	)
}

// ipcID is the first argument, as the identifier of an object.
func (c *Call) ipcID() sysv.ID { return sysv.ID(c.Int(0)) }

// askIPC has a request served at the home of the object that the first argument names.
func askIPC[Answer any](c *Call, r node.Request) (Answer, error) {
	return node.Do[Answer](c.Task, &c.Ask, c.ipcID().Home(c.Node), r)
}

func getIPC(c *Call, kind sysv.Kind, size, flags uint64) (uint64, error) {
	values, err := c.settings()
	if err != nil {
		return 0, err
	}
	get := &sysv.Get{Kind: kind, Key: int32(c.Args[0]), Size: size, Flags: uint32(flags), PID: c.Thread.Process.PID, By: c.Thread.Credentials}
	get.Limits = [...]sysv.Limits{
		sysv.Queue:   {Objects: values.Numbers[sysctl.MsgMni], Bytes: values.Numbers[sysctl.MsgMnb]},
		sysv.Set:     {Objects: values.Numbers[sysctl.SemMni], Bytes: abi.SEMMSL},
		sysv.Segment: {Objects: values.Numbers[sysctl.ShmMni], Bytes: values.Numbers[sysctl.ShmMax]},
	}[kind]
	s, next := gettingIPC(c), sysctl.MsgNextID+sysctl.Number(kind)
	if get.Next = sysv.ID(values.Numbers[next]); !c.Ask.Begun() && get.Next >= 0 {
		s.job = c.Thread.Process.PeekAttributes().FS.Job.Name()
	}
	got, err := get.Do(c.Task, &c.Ask)
	if got.New && s.job != (node.Name{}) {
		err = onlyWaiting(next.Set(c.Task, &s.spend, s.job, sysctl.NoNextID))
	}
	if err == nil {
		c.Thread.Process.NoteReading("the identifier of a System V object")
	}
	return uint64(got.ID), err
}

// ipcGet is for a job that has chosen the next identifier, which is good for one object.
type ipcGet struct {
	job   node.Name
	spend node.Ask
}

var gettingIPC = stateOf[ipcGet]()

func sysSemget(c *Call) (uint64, error) {
	if c.Int(1) < 0 || c.Int(1) > abi.SEMMSL {
		return 0, abi.EINVAL
	}
	return getIPC(c, sysv.Set, uint64(c.Int(1)), c.Args[2])
}

func sysMsgctl(c *Call) (uint64, error) {
	switch command, addr := c.Int(1), c.Args[2]; command {
	case abi.IPC_RMID, abi.IPC_SET, abi.IPC_STAT:
		return controlIPC(c, &sysv.Control{Kind: sysv.Queue, Command: command}, addr)
	case abi.MSG_STAT, abi.MSG_STAT_ANY:
		return controlIPC(c, &sysv.Control{Kind: sysv.Queue, Command: abi.IPC_STAT, ByIndex: true, Any: command == abi.MSG_STAT_ANY}, addr)
	case abi.IPC_INFO, abi.MSG_INFO:
		return summarizeIPC(c, sysv.Queue, addr, command != abi.IPC_INFO, summarizeQueues)
	}
	return 0, abi.EINVAL
}

func sysSemctl(c *Call) (uint64, error) {
	switch command, addr := c.Int(2), c.Args[3]; command {
	case abi.IPC_RMID, abi.IPC_SET, abi.IPC_STAT:
		return controlIPC(c, &sysv.Control{Kind: sysv.Set, Command: command}, addr)
	case abi.SEM_STAT, abi.SEM_STAT_ANY:
		return controlIPC(c, &sysv.Control{Kind: sysv.Set, Command: abi.IPC_STAT, ByIndex: true, Any: command == abi.SEM_STAT_ANY}, addr)
	case abi.IPC_INFO, abi.SEM_INFO:
		return summarizeIPC(c, sysv.Set, addr, command != abi.IPC_INFO, summarizeSets)
	case abi.GETPID, abi.GETVAL, abi.GETALL, abi.GETNCNT, abi.GETZCNT, abi.SETVAL, abi.SETALL:
		return controlSemaphores(c)
	}
	return 0, abi.EINVAL
}

func sysShmctl(c *Call) (uint64, error) {
	switch command, addr := c.Int(1), c.Args[2]; command {
	case abi.IPC_RMID, abi.IPC_SET, abi.IPC_STAT, abi.SHM_LOCK, abi.SHM_UNLOCK:
		return controlIPC(c, &sysv.Control{Kind: sysv.Segment, Command: command}, addr)
	case abi.SHM_STAT, abi.SHM_STAT_ANY:
		return controlIPC(c, &sysv.Control{Kind: sysv.Segment, Command: abi.IPC_STAT, ByIndex: true, Any: command == abi.SHM_STAT_ANY}, addr)
	case abi.IPC_INFO, abi.SHM_INFO:
		return summarizeIPC(c, sysv.Segment, addr, command != abi.IPC_INFO, summarizeSegments)
	}
	return 0, abi.EINVAL
}

// structOf returns the part of a status that a guest reads or writes, and the permissions in that.
func structOf(kind sysv.Kind, s *sysv.Status) (any, *abi.IPCPerm) {
	switch kind {
	case sysv.Queue:
		return &s.Queue, &s.Queue.Perm
	case sysv.Set:
		return &s.Set, &s.Set.Perm
	}
	return &s.Segment, &s.Segment.Perm
}

func controlIPC(c *Call, r *sysv.Control, addr uint64) (uint64, error) {
	kind, command, byIndex := r.Kind, r.Command, r.ByIndex
	if r.ID = c.ipcID(); r.ID < 0 {
		return 0, abi.EINVAL
	}
	r.By = c.Thread.Credentials
	if command == abi.SHM_LOCK && !c.Ask.Begun() {
		a, err := c.Attributes()
		if err != nil {
			return 0, err
		}
		r.MayNotLock = a.Limits[abi.RLIMIT_MEMLOCK].Cur == 0
	}
	if command == abi.IPC_SET && !c.Ask.Begun() {
		values, err := c.settings()
		if err != nil {
			return 0, err
		}
		var given sysv.Status
		whole, perm := structOf(kind, &given)
		if err := c.Load(addr, whole); err != nil {
			return 0, err
		}
		owner, _ := c.users().TakeOwner(cred.Owner{UID: perm.UID, GID: perm.GID}) // the home refuses NoID
		perm.UID, perm.GID = owner.UID, owner.GID
		r.Perm, r.Capacity, r.MostCapacity = *perm, given.Queue.Qbytes, values.Numbers[sysctl.MsgMnb]
	}
	status, err := askIPC[sysv.Status](c, r)
	if c.Changed = command != abi.IPC_STAT; err != nil || c.Changed {
		return 0, err
	}
	if err := c.Thread.ShowPIDs(status.PIDs()...); err != nil {
		return 0, err
	}
	status.ShowIn(c.users())
	whole, _ := structOf(kind, &status)
	if c.Store(addr, whole); byIndex {
		return uint64(status.ID), nil
	}
	return 0, nil
}

var ipcListingOf = stateOf[node.Round]()

// summarizeIPC stores a kind's limits, or its usage, and returns the highest index that is in use.
func summarizeIPC(c *Call, kind sysv.Kind, addr uint64, usage bool, summarize func([]sysv.Status, bool, *sysctl.Values) any) (uint64, error) {
	if c.ipcID() < 0 {
		return 0, abi.EINVAL
	}
	objects, err := sysv.List(c.Task, ipcListingOf(c), kind, c.Thread.Credentials)
	if err != nil {
		return 0, err
	}
	values, err := c.settings()
	if err != nil {
		return 0, err
	}
	if c.Store(addr, summarize(objects, usage, values)); len(objects) == 0 {
		return 0, nil
	}
	return uint64(objects[len(objects)-1].ID.Index()), nil
}

// The fields of struct msginfo and struct seminfo that limit nothing on Linux have the values that they have there.

func summarizeQueues(queues []sysv.Status, usage bool, v *sysctl.Values) any {
	info := abi.Msginfo{
		Max: int32(v.Numbers[sysctl.MsgMax]), Mnb: int32(v.Numbers[sysctl.MsgMnb]), Mni: int32(v.Numbers[sysctl.MsgMni]),
		Pool: abi.MSGMNI * abi.MSGMNB / 1024, Map: abi.MSGMNB, Tql: abi.MSGMNB, Ssz: 16, Seg: 0xffff,
	}
	if usage {
		info.Pool, info.Map, info.Tql = int32(len(queues)), 0, 0
		for _, q := range queues {
			info.Map, info.Tql = info.Map+int32(q.Queue.Qnum), info.Tql+int32(q.Queue.Cbytes)
		}
	}
	return info
}

func summarizeSets(sets []sysv.Status, usage bool, v *sysctl.Values) any {
	info := abi.Seminfo{
		Mni: int32(v.Numbers[sysctl.SemMni]), Mns: abi.SEMMNS, Msl: abi.SEMMSL, Opm: abi.SEMOPM, Vmx: abi.SEMVMX,
		Map: abi.SEMMNS, Mnu: abi.SEMMNS, Ume: abi.SEMOPM, Usz: 20, Aem: abi.SEMVMX,
	}
	if usage {
		info.Usz, info.Aem = int32(len(sets)), 0
		for _, s := range sets {
			info.Aem += int32(s.Set.Nsems)
		}
	}
	return info
}

func summarizeSegments(segments []sysv.Status, usage bool, v *sysctl.Values) any {
	if !usage {
		return abi.Shminfo{Max: v.Numbers[sysctl.ShmMax], Min: 1, Mni: v.Numbers[sysctl.ShmMni], Seg: v.Numbers[sysctl.ShmMni], All: abi.SHMALL}
	}
	info := abi.ShmUsage{UsedIDs: int32(len(segments))}
	for _, s := range segments {
		info.Tot, info.Rss = info.Tot+vm.RoundUp(s.Segment.Segsz)/vm.PageSize, info.Rss+s.Resident/vm.PageSize
	}
	return info
}
