package fs

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/storage/image"
)

// chip is some bare kernels, and one job that is anchored on the first.
type chip struct {
	*nodetest.Chip
	t    testing.TB
	disk *image.MemoryDisk
	job  Context
	now  int64
}

// newChip starts with files in the image and in the job's base, each of which holds its own path.
func newChip(t testing.TB, kernels int, inImage, inBase []string) *chip {
	c := &chip{Chip: nodetest.New(kernels), t: t, disk: new(image.MemoryDisk)}
	for _, n := range c.Nodes {
		n.Disk, n.Config.Image = c.disk, c.tree(inImage)
		n.BeginWindow(0, uint64(n.ID)) // each kernel's log has seeds of its own
	}
	c.pass(1e18)
	c.job = MountJob(c.Nodes[0], c.tree(inBase), image.Hash{}, cred.Owner{})
	return c
}

func (c *chip) tree(paths []string) image.Hash {
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path)
	}
	return c.disk.PutFiles(files)
}

func (c *chip) pass(time int64) {
	c.now += time
	for _, n := range c.Nodes {
		n.BeginWindow(c.now, 0)
		n.FireTimers()
	}
}

// An action makes a call's steps. They may be taken once.
type action func(t *node.Task, ask *node.Ask) (any, error)

// measure runs one call with nothing else going on.
func (c *chip) measure(on node.ID, a action) (*nodetest.Call, nodetest.Traffic) {
	c.t.Helper()
	call := c.Start(on, a)
	traffic := c.Settle()
	if !call.Done {
		c.t.Fatal("a call never returned")
	}
	return call, traffic
}

func (c *chip) try(on node.ID, a action) (any, error) {
	c.t.Helper()
	call, _ := c.measure(on, a)
	return call.Answer, call.Err
}

func (c *chip) must(on node.ID, a action) any {
	c.t.Helper()
	answer, err := c.try(on, a)
	if err != nil {
		c.t.Fatal(err)
	}
	return answer
}

// race keeps one call going for each client until next has no more, and delivers messages at random.
func (c *chip) race(random *rand.Rand, clients int, next func(client int) action, done func(client int, call *nodetest.Call)) {
	c.t.Helper()
	calls := make([]*nodetest.Call, clients)
	for quiet, more := 0, true; ; {
		busy := false
		for i, call := range calls {
			if call != nil && call.Done {
				done(i, call)
				calls[i], quiet = nil, 0
			}
			if calls[i] == nil && more && random.IntN(4) == 0 {
				if a := next(i); a != nil {
					calls[i] = c.Start(node.ID(i%len(c.Nodes)), a)
				} else {
					more = false
				}
			}
			busy = busy || calls[i] != nil
		}
		if !busy && !more {
			c.Settle()
			return
		}
		if !c.DeliverAny(random) || random.IntN(20) == 0 {
			c.pass(random.Int64N(2 * calmClass))
		}
		if quiet++; quiet > 100_000 {
			c.t.Fatal("calls have stopped returning")
		}
	}
}

// spread spreads a directory, if it is at rest.
func (c *chip) spread(dir Ref) {
	home := c.Nodes[dir.Inode.Home]
	if sh, err := part.Of(home).shard(home, dir); err == nil {
		sh.startSpreading(home)
		home.Drain()
	}
}

func (c *chip) path(path string) *Path {
	p := NewPath(Caller{Context: c.job}, abi.AT_FDCWD, path, abi.AT_SYMLINK_NOFOLLOW)
	return &p
}

func (p *Path) in(dir Ref) *Path {
	p.caller.Cwd = dir
	return p
}

func step[T any](f func(*node.Task) (T, error)) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return f(t) }
}

func (p *Path) making(file NewFile) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return p.Make(t, file) }
}

func (p *Path) creating() action { return p.making(NewFile{Mode: abi.S_IFREG | 0o666}) }

func (p *Path) mkdir() action { return p.making(NewFile{Mode: abi.S_IFDIR | 0o777}) }

func (p *Path) symlink(target string) action {
	return p.making(NewFile{Mode: abi.S_IFLNK | 0o777, Target: target})
}

func (p *Path) removing(isDir bool) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return nil, p.Remove(t, isDir) }
}

func (p *Path) renaming(to *Path, flags uint32) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return nil, p.Rename(t, to, flags) }
}

func (p *Path) linking(to *Path) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return nil, p.Link(t, to) }
}

func (p *Path) editing(e Edit) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return nil, p.Edit(t, e) }
}

func (p *Path) opening(flags uint32) action {
	return func(t *node.Task, _ *node.Ask) (any, error) { return p.Open(t, flags, 0o666) }
}

func using(file caps.Ticket, op caps.Operation) action {
	return func(t *node.Task, ask *node.Ask) (any, error) {
		answer, err := caps.DoCap[any](t, ask, file.Cap, op)
		if data, ok := answer.(caps.Data); ok {
			return string(data.Bytes), err
		}
		return answer, err
	}
}

// once opens the file, applies op, and closes it.
func (p *Path) once(flags uint32, op caps.Operation) action {
	var file caps.Ticket
	return func(t *node.Task, ask *node.Ask) (answer any, err error) {
		if file.Cap == (caps.Cap{}) {
			if file, err = p.Open(t, flags, 0o666); err != nil {
				return nil, err
			}
		}
		if answer, err = using(file, op)(t, ask); err != node.ErrWait {
			file.Drop(t.Node)
		}
		return answer, err
	}
}

func (p *Path) reading() action { return p.once(abi.O_RDONLY, &caps.Read{Size: caps.MaxTransfer}) }

func (p *Path) writing(flags uint32, text string) action {
	return p.once(abi.O_WRONLY|abi.O_CREAT|flags, &caps.Write{Bytes: []byte(text)})
}

// listSome returns the next names of an open directory, "." and ".." among them.
func (c *chip) listSome(on node.ID, dir caps.Ticket, size int) []string {
	records, _ := c.must(on, using(dir, &List{Size: size})).([]byte)
	return namesIn(records)
}

func namesIn(records []byte) (names []string) {
	for len(records) > 0 {
		length := binary.LittleEndian.Uint16(records[16:])
		name, _, _ := strings.Cut(string(records[19:length]), "\x00")
		names, records = append(names, name), records[length:]
	}
	return names
}

func (c *chip) list(on node.ID, path string) (names []string) {
	dir := c.must(on, c.path(path).opening(abi.O_RDONLY)).(caps.Ticket)
	defer dir.Drop(c.Nodes[on])
	for some := c.listSome(on, dir, 4096); len(some) > 0; some = c.listSome(on, dir, 4096) {
		names = append(names, some...)
	}
	if len(names) < 2 || names[0] != "." || names[1] != ".." {
		c.t.Fatalf("%s lists as %q", path, names)
	}
	return names[2:]
}

func (c *chip) stat(on node.ID, path string) abi.Stat {
	c.t.Helper()
	return c.must(on, step(c.path(path).Stat)).(abi.Stat)
}

func (c *chip) directory(path string) Ref { return c.must(0, step(c.path(path).Directory)).(Ref) }

func eachSeed(t *testing.T, count int, test func(t *testing.T, random *rand.Rand)) {
	if testing.Short() {
		count /= 10
	}
	for seed := range seeds.Each(count) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// costs checks the messages that a call takes, whether or not it succeeds.
func (c *chip) costs(messages int, what string, on node.ID, a action) {
	c.t.Helper()
	if _, traffic := c.measure(on, a); traffic.Messages != messages {
		c.t.Errorf("%s took %d messages, want %d", what, traffic.Messages, messages)
	}
}

func numbered(format string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}
