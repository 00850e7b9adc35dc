package check

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"

	"rookery/internal/check/wire"
)

// wordRound reads and writes one word of a file, by calls and through mappings.
func (t *team) wordRound() {
	o, path := t.newObject(Word)
	maker := t.anyone()
	maker.close(maker.newFile(path))
	t.each(func(_ int, a *agent, random *rand.Rand) {
		v := a.view(a.open(path, syscall.O_RDWR))
		for range 12 {
			a.access(o, pick(random, Load, Store, Add, Read, Write), v)
			a.wander(random)
		}
		a.drop(v)
	})
	t.auditFile(path, func(a *agent, fd uint64) { a.access(o, Inspect, view{fd: fd}) })
}

func (t *team) auditFile(path string, read func(a *agent, fd uint64)) {
	t.audits = append(t.audits, func() {
		a := t.anyone()
		fd := a.open(path, syscall.O_RDONLY)
		read(a, fd)
		a.close(fd)
		a.remove(path, 0)
	})
}

// logRound appends to a file, which all try to create. A write that is lost or done twice shows.
func (t *team) logRound() {
	o, path := t.newObject(Log)
	count := func(a *agent, fd uint64) {
		a.do(Call{Object: o, Op: Count}, request(sysFstat, fd, room(wire.DataSize)), recordCount)
	}
	sum := func(a *agent, fd uint64) {
		a.do(Call{Object: o, Op: Sum}, request(sysPread, fd, room(wire.DataSize), wire.DataSize, 0), recordSum)
	}
	t.each(func(_ int, a *agent, random *rand.Rand) {
		fd := a.open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_APPEND)
		for range wire.DataSize / wordSize / teamSize {
			record := t.run.unique()
			a.do(Call{Object: o, Op: Append, In: record}, request(sysWrite, fd, bytesOf(record), wordSize), wordWritten)
			pick(random, count, sum)(a, fd)
			a.wander(random)
		}
		a.close(fd)
	})
	t.auditFile(path, func(a *agent, fd uint64) { count(a, fd); sum(a, fd) })
}

// namesRound makes, reads, renames and removes symbolic links: names whose value comes with them.
func (t *team) namesRound() {
	o, dir := t.newObject(Names)
	dirs := []string{dir + "/a", dir + "/b", dir}
	for _, i := range []int{2, 0, 1} {
		t.anyone().mkdir(dirs[i])
	}
	do := func(a *agent, op Op, from, to int) {
		c := Call{Object: o, Op: op, In: t.run.unique(), From: uint8(from), To: uint8(to)}
		name := dir + "/" + names[from]
		switch op {
		case Symlink:
			a.do(c, request(sysSymlinkat, strconv.FormatUint(c.In, 10), cwd, name), nil)
		case Readlink:
			q := request(sysReadlinkat, cwd, name, 0, 32)
			q.Pointers |= 1 << 3 // the target takes the place of the name
			a.do(c, q, linkTarget)
		case Unlink:
			a.do(c, request(sysUnlinkat, cwd, name, 0), nil)
		case Rename:
			a.do(c, request(sysRenameat2, cwd, name, cwd, dir+"/"+names[to], 0), nil)
		}
	}
	t.each(func(_ int, a *agent, random *rand.Rand) {
		for range 16 {
			do(a, pick(random, Symlink, Symlink, Readlink, Readlink, Readlink, Unlink, Rename, Rename), random.IntN(len(names)), random.IntN(len(names)))
			a.wander(random)
		}
	})
	t.audits = append(t.audits, func() {
		for i := range names {
			do(t.anyone(), Readlink, i, 0)
			do(t.anyone(), Unlink, i, 0)
		}
		for _, dir := range dirs {
			t.anyone().remove(dir, removeDir)
		}
	})
}

// mappingRound has threads on several kernels use a page while they protect and unmap it.
func (t *team) mappingRound() {
	o, _ := t.newObject(Mapping)
	size := (1 + t.random.IntN(3)) * pageSize
	flags := syscall.MAP_ANON | pick(t.random, syscall.MAP_PRIVATE, syscall.MAP_PRIVATE, syscall.MAP_SHARED)
	start := t.anyone().must(Call{Object: o, Op: Map, Rights: MayRead | MayWrite}, request(sysMmap, 0, size, int(MayRead|MayWrite), flags, -1, 0))
	v := view{address: start + uint64(t.random.IntN(size/wordSize)*wordSize)}
	uses := pick(t.random, []Op{Load, Load, Store, Add, Pass}, []Op{Load, Load, Load, Load, Load, Load, Pass, Store})
	t.contest(func(_ int, a *agent, random *rand.Rand) { a.access(o, pick(random, uses...), v) }, func(pause func()) {
		for range t.random.IntN(4) {
			pause()
			rights := pick(t.random, 0, MayRead, MayRead|MayWrite)
			t.anyone().must(Call{Object: o, Op: Protect, Rights: rights}, request(sysMprotect, start, size, int(rights)))
		}
		pause()
		t.anyone().must(Call{Object: o, Op: Unmap}, request(sysMunmap, start, size))
	})
}

// capabilityRound revokes a tree of capabilities, whose holders use them, map them and derive more.
func (t *team) capabilityRound() {
	o, path := t.newObject(Capability)
	owner := t.anyone()
	var root uint64
	if t.random.IntN(2) == 0 {
		root = owner.newMemoryFile()
	} else {
		root = owner.newFile(path)
		owner.remove(path, 0)
	}
	shared := owner.must(Call{Object: o, Op: Share, Rights: MayRead | MayWrite}, request(sysDerive, root, allRights))
	views := make([]view, len(t.members))
	t.each(func(i int, a *agent, _ *rand.Rand) {
		views[i] = a.view(a.open(fmt.Sprintf("/proc/%d/fd/%d", owner.pid, shared), syscall.O_RDWR))
	})
	if t.random.IntN(2) == 0 { // its children go to the root
		owner.close(shared)
	} else {
		defer owner.close(shared)
	}
	uses := pick(t.random, []Op{Load, Store, Add, Read, Write, Derive}, []Op{Load, Load, Load, Load, Read, Derive})
	t.contest(func(i int, a *agent, random *rand.Rand) {
		if op := pick(random, uses...); op != Derive {
			a.access(o, op, views[i])
		} else if child := a.do(Call{Object: o, Op: Derive}, request(sysDerive, views[i].fd, allRights), nil); child.Errno == 0 {
			a.close(views[i].fd)
			views[i].fd = child.Value
		}
	}, func(pause func()) {
		pause()
		revoker := owner
		if t.threads {
			revoker = t.anyone()
		}
		revoker.must(Call{Object: o, Op: Revoke}, request(sysCapRevoke, root))
	})
	owner.access(o, Inspect, view{fd: root})
	owner.close(root)
	t.each(func(i int, a *agent, _ *rand.Rand) { a.drop(views[i]) })
}

// processRound looks for a child from every side, while it moves, is killed and is reaped.
func (t *team) processRound() {
	o, _ := t.newObject(Process)
	parent := t.anyone()
	group := parent.must(Call{Op: "getpgid"}, request(sysGetpgid, 0))
	cpu := uint64(t.random.IntN(t.run.chip.Kernels()))
	child := parent.must(Call{Object: o, Op: Fork, Rights: MayRead}, instruction(wire.Fork, cpu))
	t.contest(func(_ int, a *agent, _ *rand.Rand) {
		a.do(Call{Object: o, Op: Probe}, request(sysGetpgid, child), func(r *wire.Reply) uint64 {
			if r.Value != group { // the pid has been given to another
				r.Errno = uint64(syscall.ESRCH)
			}
			return 0
		})
	}, func(pause func()) {
		pause()
		t.anyone().must(Call{Op: "kill"}, request(sysKill, child, int(syscall.SIGKILL)))
		parent.do(Call{Object: o, Op: Reap}, request(sysWait4, child, room(4), 0, 0), exitStatus)
	})
}
