package procfs

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// processes is the Provider of /proc. What is not about one process is fixed.
type processes struct{ fixed }

// A processFile is /proc/PID or something in it.
type processFile struct {
	pid  proc.PID
	kind kind
	// index is the descriptor plus one in fd/N and fdinfo/N, the kind plus one in ns, and elsewhere the thread in task/TID. Else it is zero.
	index int32
}

// The index of fd/N has the descriptor's rights to read and write above its number, for the link's mode shows them.
const (
	rightsShift = 28
	readWrite   = caps.MayRead | caps.MayWrite
)

func (f processFile) fd() int { return int(f.index&(1<<rightsShift-1)) - 1 }

// of is a descriptor's file in this directory.
func (f processFile) of(fd int, c caps.Cap) processFile {
	f.index = int32(fd + 1)
	if !c.PathOnly {
		f.index |= int32(c.Rights&readWrite) << rightsShift
	}
	return f
}

// has reports whether /proc/PID, or /proc/PID/task/TID, lists a kind.
func (f processFile) has(k kind) bool {
	if f.index == 0 {
		return k != childList
	}
	return k != threads
}

type kind uint8

const (
	top kind = iota
	descriptors
	descriptorFacts
	threads
	namespaces
	cwd
	exe
	root
	firstText
)

// firstOfProcess is the first of the texts that are the same for every thread. A file's number has four bits for its kind,
// so those share one, and are told apart where the thread would be.
const firstOfProcess = firstText + 6

// These two texts are special: one is only in a thread's directory, and the other is read by address.
const (
	childList = firstText
	mem       = firstOfProcess
)

var kinds = [...]struct {
	name string
	text processText
	// private says that only a debugger may read it, and ownerOnly that its mode lets in no other user.
	// jobOnly keeps out other jobs, even their root.
	private, ownerOnly, jobOnly bool
	// ofMounts says that poll tells when it changes.
	ofMounts bool
	// varies says that no seed fixes its text.
	varies bool
	write  func(t *node.Task, q *fs.Query, f processFile, text string) error
}{
	descriptors: {name: "fd", ownerOnly: true, jobOnly: true}, descriptorFacts: {name: "fdinfo", text: fdinfo, varies: true, private: true, jobOnly: true},
	threads: {name: "task"}, cwd: {name: "cwd", jobOnly: true}, exe: {name: "exe"}, root: {name: "root", jobOnly: true},
	namespaces: {name: "ns", jobOnly: true},
	childList:  {name: "children", text: children},
	{name: "comm", text: comm, write: nameThread},
	{name: "io", text: transfers, private: true, ownerOnly: true},
	{name: "personality", text: personality, private: true, ownerOnly: true},
	{name: "stat", text: stat, varies: true},
	{name: "status", text: status, varies: true},
	mem: {name: "mem", private: true, ownerOnly: true, jobOnly: true},
	{name: "cgroup", text: described(func(*proc.Description) string { return "" })}, // no hierarchy is mounted
	{name: "cmdline", text: cmdline},
	{name: "environ", text: environ, private: true, ownerOnly: true, jobOnly: true},
	{name: "oom_score", text: oomScore, varies: true},
	{name: "oom_score_adj", text: described(oomAdjust), write: setOOMAdjust},
	{name: "maps", text: maps, private: true},
	{name: "mountinfo", text: mounts(mountinfoLine), ofMounts: true, varies: true},
	{name: "mounts", text: mounts(mountsLine), ofMounts: true},
	{name: "statm", text: statm, varies: true},
	{name: "auxv", text: described(auxv), private: true, ownerOnly: true},
	{name: "limits", text: described(limits)},
	{name: "smaps", text: smaps, varies: true, private: true},
	{name: "smaps_rollup", text: smapsRollup, varies: true, private: true},
	{name: "uid_map", text: idMap(cred.UserIDs), write: writeIDMap(cred.UserIDs)},
	{name: "gid_map", text: idMap(cred.GroupIDs), write: writeIDMap(cred.GroupIDs)},
	{name: "setgroups", text: ofUsers(setgroups), write: writeSetgroups},
}

// The links that depend on who looks have numbers of their own, with no pid.
const (
	selfLink = 1<<29 + iota
	threadSelfLink
	mountsLink
	netLink
)

func (f processFile) serial() uint64 {
	if f.kind >= firstOfProcess {
		f.kind, f.index = firstOfProcess, int32(f.kind)
	}
	return uint64(f.pid)<<fs.ProcessShift | uint64(f.kind)<<30 | uint64(f.index)
}

func parse(serial uint64) processFile {
	f := processFile{proc.PID(serial >> fs.ProcessShift), kind(serial >> 30 & 15), int32(serial & (1<<30 - 1))}
	if f.kind == firstOfProcess {
		f.kind, f.index = kind(f.index), 0
	}
	return f
}

func (f processFile) mode() uint32 {
	switch {
	case kinds[f.kind].write != nil || f.kind == mem:
		return fileMode&^f.closedToOthers() | ownerWrites
	case f.kind == descriptors && f.index != 0:
		return abi.S_IFLNK | [...]uint32{caps.MayRead: 0o500, caps.MayWrite: 0o300, readWrite: 0o700}[f.index>>rightsShift]
	case f.kind >= firstText || f.kind == descriptorFacts && f.index != 0:
		return fileMode &^ f.closedToOthers()
	case f.kind >= cwd || f.kind == namespaces && f.index != 0:
		return linkMode
	}
	return directoryMode &^ f.closedToOthers()
}

func (f processFile) closedToOthers() uint32 {
	if kinds[f.kind].ownerOnly {
		return 0o077
	}
	return 0
}

func (f processFile) entry() fs.Entry {
	return fs.Entry{Inode: node.Name{Serial: f.serial()}, Type: f.mode() & abi.S_IFMT}
}

// child is a name in /proc/PID or /proc/PID/task/TID. Threads share all their directories.
func (f processFile) child(k kind) processFile {
	if f.kind = k; k < cwd {
		f.index = 0
	}
	return f
}

// parent may return ErrWait.
func (f processFile) parent(t *node.Task, q *fs.Query) (fs.Entry, error) {
	up := fs.Entry{Type: abi.S_IFDIR}
	if f.kind != top {
		up = processFile{pid: f.pid}.entry()
		up.Target = kinds[f.kind].name
		return up, nil
	} else if f.index != 0 {
		up = f.child(threads).entry()
	}
	number := cmp.Or(f.index, f.pid)
	err := show(t, q, &number)
	up.Target = strconv.Itoa(int(number))
	return up, err
}

// lookupSelf finds nothing for a caller that is outside the mount's PID namespace.
func lookupSelf(t *node.Task, q *fs.Query, ofThread bool) (fs.Entry, error) {
	pid, tid := q.PID, q.TID
	if err := show(t, q, &pid, &tid); err != nil || pid == 0 {
		return fs.Entry{}, err
	} else if ofThread {
		return link(threadSelfLink, fmt.Sprintf("%d/task/%d", pid, tid)), nil
	}
	return link(selfLink, strconv.Itoa(int(pid))), nil
}

func link(serial uint64, target string) fs.Entry {
	return fs.Entry{Inode: node.Name{Serial: serial}, Type: abi.S_IFLNK, Target: target}
}

func (p processes) Lookup(t *node.Task, q *fs.Query, dir uint64, name string) (fs.Entry, error) {
	f := parse(dir)
	number, numeric := parseNumber(name)
	pid := proc.PID(number)
	if numeric && (dir == 0 || f.pid != 0 && f.kind == threads) {
		if err := q.Translator.Take(t, q.PIDs, &pid); err != nil {
			return fs.Entry{}, err
		}
	}
	switch {
	case dir == 0 && (name == "self" || name == "thread-self"):
		return lookupSelf(t, q, name != "self")
	case dir == 0 && name == "mounts":
		return link(mountsLink, "self/mounts"), nil
	case dir == 0 && numeric && number > 0:
		return lookupProcess(t, q, pid)
	case f.pid == 0:
		return p.fixed.Lookup(t, q, dir, name)
	case name == "..":
		return f.parent(t, q)
	case f.kind == top && name == "net": // which shows the reader's network
		return link(netLink, strings.Repeat("../../", oneIf(f.index != 0))+"../net"), nil
	case f.kind == top:
		for k := range kind(len(kinds)) {
			if kinds[k].name == name && f.has(k) {
				return f.child(k).entry(), nil
			}
		}
	case f.kind == namespaces:
		for _, link := range f.namespaceLinks() {
			if link.Name == name {
				return link.Entry, nil
			}
		}
	case !numeric:
	case f.kind == threads:
		d, err := describe(t, q, f.pid)
		if err != nil || !slices.Contains(d.Threads, pid) {
			return fs.Entry{}, err
		}
		return processFile{pid: f.pid, index: pid}.entry(), nil
	default:
		c, err := descriptor(t, q, f.pid, number)
		if err != nil {
			return fs.Entry{}, err
		}
		return f.of(number, c).entry(), nil
	}
	return fs.Entry{}, nil
}

func lookupProcess(t *node.Task, q *fs.Query, pid proc.PID) (_ fs.Entry, err error) {
	if pid != q.PID {
		_, err = describe(t, q, pid)
	}
	return processFile{pid: pid}.entry(), err
}

func describe(t *node.Task, q *fs.Query, pid proc.PID) (proc.Description, error) {
	if pid == q.PID && q.Unborn != nil {
		return proc.Description{PID: pid, Threads: []proc.PID{pid}, Attributes: proc.Attributes{FS: *q.Unborn}}, nil
	}
	d, err := proc.Describe(t, &q.Asks[0], pid)
	if err == abi.ESRCH {
		err = abi.ENOENT
	}
	return d, err
}

func descriptorsOf(t *node.Task, q *fs.Query, pid proc.PID) ([]caps.Entry, error) {
	for {
		d, err := describe(t, q, pid)
		if err != nil || !hasProgram(&d) {
			return nil, err
		}
		entries, err := caps.List(t, &q.Asks[1], d.Files)
		if err != abi.EBADF || q.State == d.Files {
			return entries, notFound(err)
		}
		q.Asks, q.State = [len(q.Asks)]node.Ask{}, d.Files // the process has moved or ended
	}
}

func notFound(err error) error {
	if err == abi.EBADF {
		return abi.ENOENT
	}
	return err
}

func descriptor(t *node.Task, q *fs.Query, pid proc.PID, fd int) (caps.Cap, error) {
	if pid == q.PID && q.Files != nil {
		c, err := q.Files.LookupAny(t, fd)
		return c, notFound(err)
	}
	entries, err := descriptorsOf(t, q, pid)
	if err != nil {
		return caps.Cap{}, err
	}
	if i := slices.IndexFunc(entries, func(e caps.Entry) bool { return e.FD == fd }); i >= 0 {
		return entries[i].Cap, nil
	}
	return caps.Cap{}, abi.ENOENT
}

func (p processes) List(t *node.Task, q *fs.Query, dir uint64) (names []fs.Listed, err error) {
	add := func(name string, f processFile) { names = append(names, fs.Listed{Name: name, Entry: f.entry()}) }
	switch f := parse(dir); {
	case f.pid == 0:
		if names, _ = p.fixed.List(t, q, dir); dir != 0 {
			return names, nil
		}
		names = append(names, fs.Listed{Name: "mounts", Entry: link(mountsLink, "")})
		names = append(names, fs.Listed{Name: "self", Entry: link(selfLink, "")}, fs.Listed{Name: "thread-self", Entry: link(threadSelfLink, "")})
		pids, silent, err := proc.ListPIDs(t, &q.Round)
		if err == nil {
			err = eachShown(t, q, append(pids, proc.Init), func(pid, number proc.PID) { add(strconv.Itoa(int(number)), processFile{pid: pid}) })
		}
		if err == nil {
			reportSilent(t, q, "processes", silent)
		}
		return names, err
	case f.kind == top:
		for k := top + 1; int(k) < len(kinds); k++ {
			if f.has(k) {
				add(kinds[k].name, f.child(k))
			}
		}
		return append(names, fs.Listed{Name: "net", Entry: link(netLink, "")}), nil
	case f.kind == namespaces:
		return f.namespaceLinks(), nil
	case f.kind == threads:
		d, err := describe(t, q, f.pid)
		if err != nil {
			return nil, err
		}
		err = eachShown(t, q, d.Threads, func(tid, number proc.PID) {
			if add(strconv.Itoa(int(number)), processFile{pid: f.pid, index: tid}); tid == f.pid {
				names[len(names)-1].Position = 1 // the main thread comes first
			}
		})
		return names, err
	default:
		entries, err := descriptorsOf(t, q, f.pid)
		for _, e := range entries {
			add(strconv.Itoa(e.FD), f.of(e.FD, e.Cap))
		}
		return names, err
	}
}

func (p processes) Attributes(file uint64) fs.Attributes {
	switch f := parse(file); {
	case f.pid != 0:
		return fs.Attributes{Mode: f.mode()}
	case file >= selfLink:
		return fs.Attributes{Mode: linkMode}
	}
	return p.fixed.Attributes(file)
}

func (p processes) Read(t *node.Task, q *fs.Query, file uint64) ([]byte, error) {
	f := parse(file)
	if f.pid == 0 {
		return p.fixed.Read(t, q, file)
	}
	d, err := proc.DescribeFully(t, &q.Asks[0], f.pid)
	if err != nil {
		return nil, err
	}
	if kinds[f.kind].varies {
		readerOf(t, q).NoteReading("/proc/PID/" + kinds[f.kind].name)
	}
	s, err := kinds[f.kind].text(t, q, &d, f)
	return []byte(s), err
}

func (p processes) Write(t *node.Task, q *fs.Query, file uint64, text []byte) error {
	f := parse(file)
	if f.pid == 0 {
		return p.fixed.Write(t, q, file, text)
	}
	value, _, _ := strings.Cut(string(text), "\x00")
	return kinds[f.kind].write(t, q, f, value)
}

func (processes) Link(t *node.Task, q *fs.Query, file uint64) (fs.Link, error) {
	f := parse(file)
	if f.pid != q.PID {
		if d, err := describe(t, q, f.pid); err != nil || mayInspect(q, &d) != nil || f.closedToJob(q, &d) {
			return fs.Link{}, cmp.Or[error](err, abi.EACCES)
		}
	}
	if f.kind == descriptors {
		c, err := descriptor(t, q, f.pid, f.fd())
		return fs.Link{Cap: c}, err
	}
	d, err := describe(t, q, f.pid)
	switch {
	case err != nil:
		return fs.Link{}, err
	case d.State == proc.Zombie || f.kind == exe && !hasProgram(&d):
		return fs.Link{}, abi.ENOENT
	case f.kind == namespaces:
		return f.namespaceLink(&d.Attributes), nil
	case f.kind == cwd:
		return fs.Link{Dir: d.Attributes.FS.Cwd, Mount: d.Attributes.FS.CwdMount}, nil
	case f.kind == exe:
		return fs.Link{Path: d.Attributes.Exe, File: d.Attributes.ExeFile, At: d.Attributes.ExeAt}, nil
	case d.Attributes.FS.Job != q.Job: // its root has another /job than the caller's
		return fs.Link{}, abi.EACCES
	case d.Attributes.FS.Root != nil:
		return fs.Link{Dir: *d.Attributes.FS.Root, Mount: d.Attributes.FS.RootMount}, nil
	}
	return fs.Link{}, nil
}

func init() { job.ProcessText = readForDebugger }

func readForDebugger(t *node.Task, q *fs.Query, pid proc.PID, name string) ([]byte, error) {
	for k := firstText; int(k) < len(kinds) && pid > 0; k++ {
		if kinds[k].name == name && kinds[k].text != nil {
			return processes{}.Read(t, q, processFile{pid: pid, kind: k}.serial())
		}
	}
	return nil, abi.ENOENT
}
