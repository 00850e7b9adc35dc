package fs

import (
	"bytes"
	"fmt"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
)

// The calls of TestEveryNameCallAtOnce are data, unlike an action, so that a kernel can be saved in the middle of one.

func init() {
	codec.Register((*nameCall)(nil))
	shelf.Doubt()
}

type verb uint8

const (
	create verb = iota
	openOrCreate
	mkdir
	link
	unlink
	rmdir
	rename
	renameNoReplace
	exchange
	chmod
	stat // this and the rest change nothing
	statDirectory
	list
	verbs
)

func (v verb) String() string {
	return [...]string{"create", "openOrCreate", "mkdir", "link", "unlink", "rmdir", "rename", "renameNoReplace", "exchange",
		"chmod", "stat", "statDirectory", "list"}[v]
}

// nameCalls has the call that each player is making on a kernel.
var nameCalls = node.NewPart(func(*node.Node) *[6]*nameCall { return new([6]*nameCall) })

// A nameCall is a call, and then what came of it.
type nameCall struct {
	verb        verb
	at, to      place
	path, other Path
	open        caps.Ticket
	ask         node.Ask

	done   bool
	err    error
	file   Entry // that was made or found
	made   bool
	stat   abi.Stat
	listed []string
}

func (e *nameCall) String() string {
	return fmt.Sprintf("%v %v/%s %v/%s", e.verb, e.at.Dir.Inode, e.at.Name, e.to.Dir.Inode, e.to.Name)
}

func (e *nameCall) Serve(t *node.Task) (any, error) {
	err := e.step(t)
	if err == node.ErrWait {
		return nil, err
	}
	if e.open.Cap != (caps.Cap{}) {
		e.open.Drop(t.Node)
	}
	if e.done, e.err = true, err; !e.file.exists() {
		e.file = Entry{Inode: e.path.found.Inode, Type: e.path.found.Type}
	}
	e.made = e.file.Inode == e.path.made
	return nil, nil
}

func (e *nameCall) step(t *node.Task) (err error) {
	switch p := &e.path; e.verb {
	case create, mkdir:
		kind := map[verb]uint32{create: abi.S_IFREG, mkdir: abi.S_IFDIR}[e.verb]
		made, err := p.Make(t, NewFile{Mode: kind | 0o777})
		e.file = Entry{Inode: made.Inode, Type: kind}
		return err
	case openOrCreate:
		e.open, err = p.Open(t, abi.O_CREAT|abi.O_RDWR, 0o666)
	case link:
		err = p.Link(t, &e.other)
	case unlink, rmdir:
		err = p.Remove(t, e.verb == rmdir)
	case rename, renameNoReplace, exchange:
		err = p.Rename(t, &e.other, map[verb]uint32{renameNoReplace: abi.RENAME_NOREPLACE, exchange: abi.RENAME_EXCHANGE}[e.verb])
	case chmod:
		err = p.Edit(t, SetMode{Mode: 0o700})
	case stat, statDirectory:
		e.stat, err = p.Stat(t)
	case list:
		err = e.list(t)
	}
	return err
}

// list reads two names at a time.
func (e *nameCall) list(t *node.Task) (err error) {
	if e.open.Cap == (caps.Cap{}) {
		if e.open, err = e.path.Open(t, abi.O_RDONLY, 0); err != nil {
			return err
		}
	}
	for {
		records, err := caps.DoCap[[]byte](t, &e.ask, e.open.Cap, &List{Size: 2 * abi.DirentSize("x.new")})
		if err != nil || len(records) == 0 {
			return err
		}
		e.listed, e.ask = append(e.listed, namesIn(records)...), node.Ask{}
	}
}

// A checkpoint is a machine.Saver. All but the first have only what has changed.
type checkpoint struct {
	root           []byte
	blocks, before map[uint64][]byte
}

func (c *checkpoint) Root(data []byte)            { c.root = data }
func (c *checkpoint) Put(key uint64, data []byte) { c.blocks[key] = bytes.Clone(data) }
func (c *checkpoint) Keep(key uint64)             { c.blocks[key] = c.before[key] }

func (c *checkpoint) save(n *node.Node) {
	c.before, c.blocks = c.blocks, map[uint64][]byte{}
	saving := vm.Of(n).Save(c, c.before == nil)
	c.Root((&codec.Encoder{Context: saving}).Append(nil, n))
	saving.Done()
}

func (c *checkpoint) load(t testing.TB, host node.Host) *node.Node {
	loading := &vm.Loading{Loading: shelf.Loading{Blocks: func(key uint64) []byte { return c.blocks[key] }}, Core: host.Core}
	state, err := (&codec.Decoder{Context: loading}).Decode(c.root)
	if err != nil {
		t.Fatal(err)
	}
	n := state.(*node.Node)
	n.Host = host
	loading.Done(vm.Of(n))
	Loaded(n)
	return n
}
