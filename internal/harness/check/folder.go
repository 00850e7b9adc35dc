package check

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"rookery/internal/harness/check/wire"
)

// A kernel that makes short-lived files in another's directory is lent their names, and then renames and
// removes them with no message (docs/design.md). Symbolic links are never lent, so namesRound sees none of that.

// files are the names of one Folder object. The first is made to be renamed to the second. A listing
// of their directory fits in a reply, and the last is in another.
var files = [len(names)]string{"a/x.n", "a/x", "a/y", "b/x"}

// listed is how many of files a List tells of.
const listed = 3

// folder is a Folder object in play. A file is known by its mode, which it gets in the call that makes it.
type folder struct {
	Object
	members []*agent
	path    string
	modes   atomic.Int64
}

// folderRound has one member make, rename and remove files, at first alone, so that it earns the loans. Then
// the others look for those files, list them, and take their names.
func (t *team) folderRound() {
	const alone, contested = 12, 4 // lives of a file
	o, path := t.newObject(Folder)
	f, removeDirs := &folder{Object: o, members: t.members, path: path}, t.makeDirs(path)
	maker := t.anyone()
	t.each(func(_ int, a *agent, _ *rand.Rand) { a.must(Call{Op: "umask"}, request(sysUmask, 0)) })
	for range alone {
		f.live(maker, func() {})
	}
	t.each(func(_ int, a *agent, random *rand.Rand) {
		for range contested {
			if a == maker {
				f.live(a, func() { a.wander(random) })
				continue
			}
			for range 3 {
				f.do(a, pick(random, List, List, List, Stat, Stat, Create, Link, Unlink, Rename), random.IntN(len(files)), random.IntN(len(files)))
			}
			a.wander(random)
		}
	})
	f.do(maker, Create, 0, 0) // a loan that is left lying, through faults
	t.audits = append(t.audits, func() {
		f.do(t.anyone(), List, 0, 0)
		for i := range files {
			f.do(t.anyone(), Stat, i, 0)
			f.do(t.anyone(), Unlink, i, 0)
		}
		removeDirs()
	})
}

// live is the life of a short-lived file.
func (f *folder) live(a *agent, meanwhile func()) {
	f.do(a, Create, 0, 0)
	f.do(a, Rename, 0, 1)
	meanwhile()
	f.do(a, Unlink, 1, 0)
}

func (f *folder) do(a *agent, op Op, from, to int) {
	c := Call{Object: f.Object, Op: op, From: uint8(from), To: uint8(to)}
	name, other := f.path+"/"+files[from], f.path+"/"+files[to]
	switch op {
	case Create:
		c.In = uint64(f.modes.Add(1))
		const flags = syscall.O_WRONLY | syscall.O_CREAT | syscall.O_EXCL
		if reply := a.do(c, request(sysOpenat, cwd, name, flags, c.In), func(*wire.Reply) uint64 { return 0 }); reply.Errno == 0 {
			a.close(reply.Value)
		}
	case Stat:
		q := request(sysFstatat, cwd, name, 0, 0)
		q.Pointers |= 1 << 3 // the answer takes the place of the name
		a.do(c, q, permissions)
	case List:
		fd := a.open(f.path+"/a", syscall.O_RDONLY)
		a.do(c, request(sysGetdents, fd, room(wire.DataSize), wire.DataSize), listing)
		a.close(fd)
	case Link:
		c.In = uint64(slices.Index(f.members, a))
		a.do(c, request(sysLinkat, cwd, name, cwd, other, 0), nil)
	case Unlink:
		a.do(c, request(sysUnlinkat, cwd, name, 0), nil)
	case Rename:
		a.do(c, request(sysRenameat2, cwd, name, cwd, other, 0), nil)
	}
}

func permissions(r *wire.Reply) uint64 {
	const modeInStat = 4
	return intAt(r, modeInStat) & 0o777
}

// listing sets bit i for files[i]. A name that is none of them, or comes twice, becomes EIO.
func listing(r *wire.Reply) (set uint64) {
	const lengthAt, nameAt = 16, 19
	for rest := r.Data[:r.Value]; len(rest) > 0; rest = rest[binary.LittleEndian.Uint16(rest[lengthAt:]):] {
		name, _, _ := strings.Cut(string(rest[nameAt:]), "\x00")
		if i := slices.Index(files[:], "a/"+name); i >= 0 && set>>i&1 == 0 {
			set |= 1 << i
		} else if name != "." && name != ".." {
			r.Errno = uint64(syscall.EIO)
			break
		}
	}
	return set
}
