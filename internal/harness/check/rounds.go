package check

import (
	"math/rand/v2"
	"strconv"
	"syscall"

	"rookery/internal/harness/check/wire"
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

// logRound appends to a file: by O_APPEND, with all trying to create it, or at an offset that threads
// share. A write that is lost or done twice shows.
func (t *team) logRound() {
	o, path := t.newObject(Log)
	count := func(a *agent, fd uint64) {
		a.do(Call{Object: o, Op: Count}, request(sysFstat, fd, room(wire.DataSize)), recordCount)
	}
	sum := func(a *agent, fd uint64) {
		a.do(Call{Object: o, Op: Sum}, request(sysPread, fd, room(wire.DataSize), wire.DataSize, 0), recordSum)
	}
	shared, sharing := uint64(0), t.threads && t.random.IntN(2) == 0
	if sharing {
		shared = t.anyone().open(path, syscall.O_RDWR|syscall.O_CREAT)
		defer t.anyone().close(shared)
	}
	t.each(func(_ int, a *agent, random *rand.Rand) {
		fd := shared
		if !sharing {
			fd = a.open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_APPEND)
			defer a.close(fd)
		}
		for range wire.DataSize / wordSize / teamSize {
			record := t.run.unique()
			a.do(Call{Object: o, Op: Append, In: record}, request(sysWrite, fd, bytesOf(record), wordSize), wordWritten)
			pick(random, count, sum)(a, fd)
			a.wander(random)
		}
	})
	t.auditFile(path, func(a *agent, fd uint64) { count(a, fd); sum(a, fd) })
}

// pipeRound passes records through a pipe, as make passes its tokens.
func (t *team) pipeRound() {
	o, _ := t.newObject(Pipe)
	owner := t.anyone()
	ends := owner.do(Call{Op: "pipe"}, request(sysPipe2, room(wordSize), 0), nil)
	t.each(func(_ int, a *agent, random *rand.Rand) {
		in := a.borrow(owner, intAt(&ends, 0), syscall.O_RDONLY|syscall.O_NONBLOCK)
		out := a.borrow(owner, intAt(&ends, 1), syscall.O_WRONLY)
		for n, owed := 0, 0; n < 12; n++ {
			if record := t.run.unique(); owed < 1 && random.IntN(3) > 0 {
				a.do(Call{Object: o, Op: Put, In: record}, request(sysWrite, out, bytesOf(record), wordSize), wordWritten)
				owed++
			} else if a.do(Call{Object: o, Op: Take}, request(sysRead, in, room(wordSize), wordSize), wordRead).Errno == 0 {
				owed--
			}
			a.wander(random)
		}
		a.close(in)
		a.close(out)
	})
	owner.close(intAt(&ends, 0))
	owner.close(intAt(&ends, 1))
}

// namesRound makes, reads, renames and removes symbolic links: names whose value comes with them.
func (t *team) namesRound() {
	o, dir := t.newObject(Names)
	removeDirs := t.makeDirs(dir)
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
		removeDirs()
	})
}

// makeDirs makes a directory with the two below it, each by any member and so at any home.
func (t *team) makeDirs(top string) (remove func()) {
	for _, below := range []string{"", "/a", "/b"} {
		t.anyone().mkdir(top + below)
	}
	return func() {
		for _, below := range []string{"/a", "/b", ""} {
			t.anyone().remove(top+below, removeDir)
		}
	}
}

// mappingRound has threads on several kernels use a page while they protect it, and unmap or remap it.
func (t *team) mappingRound() { t.contestMapping(false) }

// coverRound is the same, but the page goes because another mapping, with no rights, is put in its place.
func (t *team) coverRound() { t.contestMapping(true) }

func (t *team) contestMapping(cover bool) {
	o, _ := t.newObject(Mapping)
	size := (1 + t.random.IntN(3)) * pageSize
	flags := syscall.MAP_ANON | pick(t.random, syscall.MAP_PRIVATE, syscall.MAP_PRIVATE, syscall.MAP_SHARED)
	start := t.anyone().must(Call{Object: o, Op: Map, Rights: MayRead | MayWrite}, request(sysMmap, 0, 2*size, int(MayRead|MayWrite), flags, -1, 0))
	v := view{address: start + uint64(t.random.IntN(size/wordSize)*wordSize)}
	elsewhere, remap := start+uint64(size), t.random.IntN(3) == 0 && !cover
	uses := pick(t.random, []Op{Load, Load, Store, Add, Pass}, []Op{Load, Load, Load, Load, Load, Load, Pass, Store})
	t.contest(func(_ int, a *agent, random *rand.Rand) { a.access(o, t.choose(random, uses), v) }, func(pause func()) {
		protect := func(rights Rights) {
			t.anyone().must(Call{Object: o, Op: Protect, Rights: rights}, request(sysMprotect, start, size, int(rights)))
			pause()
		}
		pause()
		for range t.random.IntN(4) {
			protect(pick(t.random, 0, MayRead, MayRead|MayWrite))
		}
		if t.run.signal.Load() != nil { // an ambush needs holders
			protect(MayRead)
		}
		switch {
		case cover:
			t.withdraw(nil, Call{Object: o, Op: Unmap}, request(sysMmap, start, size, 0, syscall.MAP_FIXED|syscall.MAP_ANON|syscall.MAP_PRIVATE, -1, 0))
		case !remap:
			t.withdraw(nil, Call{Object: o, Op: Unmap}, request(sysMunmap, start, size))
		default:
			t.lurk()
			const toThatAddress = 3 // MREMAP_MAYMOVE | MREMAP_FIXED
			t.anyone().must(Call{Object: o, Op: Unmap}, request(sysMremap, start, size, size, toThatAddress, elsewhere))
		}
	})
	if remap {
		t.anyone().must(Call{Op: "protect again"}, request(sysMprotect, elsewhere, size, int(MayRead)))
		t.anyone().do(Call{Object: o, Op: Inspect}, instruction(wire.Load, v.address-start+elsewhere), nil)
	}
	if cover {
		t.anyone().must(Call{Op: "unmap the cover"}, request(sysMunmap, start, size))
	}
	t.anyone().must(Call{Op: "unmap the rest"}, request(sysMunmap, elsewhere, size))
}

// capabilityRound revokes a tree of capabilities, whose holders use them, map them and derive more.
func (t *team) capabilityRound() {
	o, path := t.newObject(Capability)
	owner := t.anyone()
	var root uint64
	if t.random.IntN(2) == 0 || t.folder != "" { // no job reaches the files of another's folder through /proc
		root = owner.newMemoryFile()
	} else {
		root = owner.newFile(path)
		owner.remove(path, 0)
	}
	shared := owner.must(Call{Object: o, Op: Share, Rights: MayRead | MayWrite}, request(sysDerive, root, allRights))
	views := make([]view, len(t.members))
	t.each(func(i int, a *agent, _ *rand.Rand) {
		views[i] = a.view(a.borrow(owner, shared, syscall.O_RDWR))
	})
	if t.random.IntN(2) == 0 { // its children go to the root
		owner.close(shared)
	} else {
		defer owner.close(shared)
	}
	uses := pick(t.random, []Op{Load, Store, Add, Read, Write, Derive}, []Op{Load, Load, Load, Load, Read, Derive})
	t.contest(func(i int, a *agent, random *rand.Rand) {
		if op := t.choose(random, uses); op != Derive {
			a.access(o, op, views[i])
		} else if child := a.do(Call{Object: o, Op: Derive}, request(sysDerive, views[i].fd, allRights), nil); child.Errno == 0 {
			a.close(views[i].fd)
			views[i].fd = child.Value
		}
	}, func(pause func()) {
		pause()
		t.withdraw(owner, Call{Object: o, Op: Revoke}, request(sysCapRevoke, root))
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
