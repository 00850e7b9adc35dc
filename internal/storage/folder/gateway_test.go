package folder

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

const patience = time.Minute

// A pipe is a Link to a test, which plays the gateway.
type pipe struct{ toServer, toGateway chan any }

func (p pipe) Send(_ context.Context, messages ...any) error {
	for _, message := range messages {
		switch message.(type) {
		case foldermsg.AskDate:
			p.toServer <- foldermsg.Date{}
		case foldermsg.Serve, foldermsg.Viewed, foldermsg.Shifted:
		default:
			p.toGateway <- message
		}
	}
	return nil
}

func (p pipe) HasMore() bool { return len(p.toServer) > 0 }

func (p pipe) Arrivals() <-chan struct{} { return nil }

func (p pipe) Close() error { return nil }

type skewedPipe struct {
	pipe
	skew, dateDelay time.Duration
}

func (p skewedPipe) Receive(ctx context.Context) (any, error) {
	select {
	case message := <-p.toServer:
		switch m := message.(type) {
		case foldermsg.Date:
			defer time.Sleep(p.dateDelay)
			return foldermsg.Date{Now: time.Now().Add(p.skew).UnixNano()}, nil
		case foldermsg.Serving:
			defer time.Sleep(p.dateDelay)
			m.Date = time.Now().Add(p.skew).UnixNano()
			return m, nil
		}
		return message, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type testContents struct{ store.ForFolders }

func (testContents) Secure(context.Context, []image.Entry) error { return nil }

func (c testContents) PutSecure(_ context.Context, f *os.File) (image.Entry, error) {
	return c.PutOne(f)
}

func (c testContents) ForServer() Contents { return c }
func (testContents) IsHolding() bool       { return false }
func (testContents) CutHold() func()       { return func() {} }

// markedFolders takes a directory for Rookery's own if it has a file ".own", or a file "trusted" that says "forged".
type markedFolders struct{}

func (markedFolders) IsOwn(dir string) bool            { return unix.Access(dir+"/.own", 0) == nil }
func (markedFolders) IsKey(string) bool                { return true }
func (markedFolders) ForgedByName(_, name string) bool { return name == ".own" }
func (markedFolders) IsTrustedName(name string) bool   { return name == "trusted" }
func (markedFolders) ForgedByFile(_, file string) bool {
	text, _ := os.ReadFile(file)
	return string(text) == "forged"
}

// A gateway drives the servers of one folder, which is "top" in a directory of the test's.
type gateway struct {
	*testing.T
	dir, ledgers string
	store        store.Store
	limits       Limits
	known        foldermsg.Folder // as the chip knows it already, or zero
	// skew is that of the chip's clock, and ownSkew that of the server's.
	skew, ownSkew time.Duration
	dateDelay     time.Duration                 // for which a reading of the chip's clock is on its way
	wrap          func(Contents) Contents       // or nil
	wrapLink      func(Link) Link               // or nil
	startKeeper   func(Keeping, *os.File) error // or nil

	pipe
	share        *Share
	reports      Reports
	term, number uint64
	sameLedgers  uint64
	handles      map[foldermsg.FileID]foldermsg.Handle
	notices      []foldermsg.Listing // that have come unasked
	notes        string              // of a replay
}

// newGateway fills a folder by a script. It does not serve it yet.
func newGateway(t *testing.T, script string) *gateway {
	t.Parallel()
	g := &gateway{T: t, dir: t.TempDir() + "/top", ledgers: t.TempDir(), store: store.Store(t.TempDir()), handles: map[foldermsg.FileID]foldermsg.Handle{}}
	g.check(os.Mkdir(g.dir, 0o755))
	g.host(script)
	return g
}

func serving(t *testing.T, script string) *gateway { return newGateway(t, script).serve() }

// serve starts a new server, as another process would. Any earlier one goes on.
func (g *gateway) serve() *gateway {
	g.term++
	g.pipe, g.reports = pipe{make(chan any, 1024), make(chan any, 1<<16)}, NewReports()
	g.toServer <- foldermsg.Serving{Journal: 7, Term: g.term, SameLedgers: g.sameLedgers, Sent: g.number}
	links := make(chan Link, 1)
	var link Link = skewedPipe{g.pipe, g.skew, g.dateDelay}
	if g.wrapLink != nil {
		link = g.wrapLink(link)
	}
	links <- link
	var contents Contents = testContents{store.ForFolders{Store: g.store, Unsynced: true}}
	if g.wrap != nil {
		contents = g.wrap(contents)
	}
	pool := NewPool(Config{
		Contents: contents, Own: markedFolders{}, StartKeeper: g.startKeeper,
		Now:     func() time.Time { return time.Now().Add(g.ownSkew) },
		Ledgers: func() (string, error) { return g.ledgers, nil },
		Dial: func(context.Context, foldermsg.Account) (Link, error) {
			if len(links) == 0 {
				return nil, errReplaced
			}
			return <-links, nil
		},
	})
	top, err := os.Open(g.dir)
	g.check(err)
	defer top.Close()
	g.share, err = pool.Share(g.Context(), top, Offer{Folder: g.known, Limits: g.limits}, g.reports.Add)
	g.check(err)
	share := g.share
	g.Cleanup(func() {
		share.Close()
		if refuge := share.server.refuge; refuge != "" {
			os.RemoveAll(refuge)
		}
	})
	return g
}

func (g *gateway) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// host runs a script in the folder, and returns its output.
func (g *gateway) host(script string) string {
	g.Helper()
	cmd := exec.Command("sh", "-ec", "umask 022; export LC_ALL=C; "+script)
	cmd.Dir = g.dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		g.Fatalf("%s: %v: %s", script, err, output)
	}
	return string(output)
}

// mapFile maps the first three bytes of a file for writing.
func (g *gateway) mapFile(name string) []byte {
	f, err := os.OpenFile(g.dir+"/"+name, os.O_RDWR, 0)
	g.check(err)
	defer f.Close()
	mapped, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_WRITE, unix.MAP_SHARED)
	g.check(err)
	g.Cleanup(func() { g.check(unix.Munmap(mapped)) })
	return mapped
}

// wantFiles compares the lines of all files, each after its path and a colon, with some words.
func (g *gateway) wantFiles(want string) {
	g.Helper()
	expect(g, "the files", strings.Join(strings.Fields(g.host("find . -type f -printf '%P\n' | sort | xargs -r grep -H . || :")), " "), want)
}

func expect[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (g *gateway) receive() any {
	g.Helper()
	select {
	case message := <-g.toGateway:
		return message
	case <-time.After(patience):
		g.Fatal("the server is silent")
		return nil
	}
}

func ask[Answer any](g *gateway, question any) Answer {
	g.Helper()
	g.toServer <- question
	for {
		message := g.receive()
		if l, is := message.(foldermsg.Listing); is && l.Question == 0 {
			g.notices = append(g.notices, l)
		} else if answer, is := message.(Answer); is {
			return answer
		}
	}
}

// target is what a chip that has just looked would say of a path.
func (g *gateway) target(name string) foldermsg.Target {
	dir, _ := systems{}.stat(unix.AT_FDCWD, path.Dir(g.dir+"/"+name))
	st, err := systems{}.stat(unix.AT_FDCWD, g.dir+"/"+name)
	if err != nil {
		return foldermsg.Target{Path: name, Dir: dir.id}
	}
	if g.handles[st.id] == 0 {
		g.handles[st.id] = foldermsg.Handle(len(g.handles) + 1)
	}
	return foldermsg.Target{Path: name, Dir: dir.id, Handle: g.handles[st.id], Seen: foldermsg.State{ID: st.id, Version: st.version}}
}

func (g *gateway) list(dir string) foldermsg.Listing {
	g.Helper()
	return ask[foldermsg.Listing](g, foldermsg.List{Question: 1, Path: dir, Dir: g.target(dir).Seen.ID})
}

// news returns the names that the server has reported unasked by the end of a Check. Those that have gone follow a minus.
func (g *gateway) news() string {
	g.Helper()
	ask[foldermsg.Checked](g, foldermsg.Check{Question: 1})
	defer func() { g.notices = nil }()
	return namesIn(g.notices...)
}

// namesIn gives each once.
func namesIn(listings ...foldermsg.Listing) string {
	all := " "
	add := func(name string) {
		if !strings.Contains(all, " "+name+" ") {
			all += name + " "
		}
	}
	for _, l := range listings {
		for _, e := range l.Entries {
			add(e.Name)
		}
		for _, name := range l.Gone {
			add("-" + name)
		}
	}
	return strings.TrimSpace(all)
}

func (g *gateway) fetch(name string) foldermsg.Fetched {
	g.Helper()
	return ask[foldermsg.Fetched](g, foldermsg.Fetch{Question: 1, File: g.target(name)})
}

// change numbers a change, unless it is sent again.
func (g *gateway) change(c *foldermsg.Change) foldermsg.Result {
	g.Helper()
	if c.Number == 0 {
		g.number++
		c.Number = g.number
	}
	r := ask[foldermsg.Result](g, *c)
	if c.Op == foldermsg.Create {
		c.File.Seen.ID, c.Generation = r.File.ID, r.Generation
	}
	return r
}

// succeed wants changes made with nothing to say.
func (g *gateway) succeed(changes ...*foldermsg.Change) {
	g.Helper()
	for _, c := range changes {
		if r := g.change(c); r.Errno != 0 || r.Problem != "" || r.Note != "" || r.Resend {
			g.Errorf("change %d, of %s: %+v", c.Number, c.File.Path, r)
		}
	}
}

// replay sends changes again, all at once, to a server that has no ledger. It returns the problems.
func (g *gateway) replay(changes []*foldermsg.Change) (problems string) {
	g.share.Close()
	g.host("rm -f " + g.ledgers + "/*")
	return g.resend(changes)
}

// replayWithLedger is replay for a machine that has kept the ledger through its reboot. The last sync was through a number:
// one that the server has made unasked since, as it does in a slow test, is taken not to have happened.
func (g *gateway) replayWithLedger(synced uint64, changes []*foldermsg.Change) (problems string) {
	ask[foldermsg.Checked](g, foldermsg.Check{}) // so that it has made one
	kept := g.TempDir()
	g.host("cp " + g.ledgers + "/* " + kept + "; sed -i s/" + strings.TrimSpace(self().boot) + "/earlier/g " + kept + "/*.log")
	g.host(fmt.Sprintf(`sed -i 's/"Synced":[0-9]*/"Synced":%d/' %s/*.log`, synced, kept))
	g.share.Close()
	g.ledgers = kept
	return g.resend(changes)
}

func (g *gateway) resend(changes []*foldermsg.Change) (problems string) {
	g.serve()
	for _, c := range changes {
		g.toServer <- *c
	}
	for answered := 0; answered < len(changes); {
		if r, is := g.receive().(foldermsg.Result); is {
			answered, problems, g.notes = answered+1, problems+r.Problem, g.notes+r.Note
		}
	}
	return problems
}

// refuse wants an awaited change to fail.
func (g *gateway) refuse(c *foldermsg.Change, want unix.Errno) {
	g.Helper()
	c.Awaited = true
	expect(g, "the error for "+c.File.Path, g.change(c).Errno, abi.Errno(want))
}

func (g *gateway) creating(name string, mode uint32) *foldermsg.Change {
	t := foldermsg.Target{Path: name, Dir: g.target(name).Dir, Handle: foldermsg.Handle(1000 + g.number)}
	return &foldermsg.Change{Op: foldermsg.Create, File: t, Mode: mode, Mtime: 5e9, LinkTarget: "target"}
}

func (g *gateway) removing(name string) *foldermsg.Change {
	st, _ := statAt(unix.AT_FDCWD, g.dir+"/"+name)
	return &foldermsg.Change{Op: foldermsg.Remove, File: g.target(name), Mode: st.mode}
}

func (g *gateway) naming(op foldermsg.Op, from, to string) *foldermsg.Change {
	return &foldermsg.Change{Op: op, File: g.target(from), To: g.target(to)}
}

func writing(op foldermsg.Op, t foldermsg.Target, offset int64, data string) *foldermsg.Change {
	return &foldermsg.Change{Op: op, File: t, Offset: offset, Data: []byte(data), Mtime: 7e9 + offset}
}

// following is the Target of a file whose last change has no Result yet.
func following(c *foldermsg.Change) foldermsg.Target {
	t := c.File
	t.Follows = true
	return t
}
