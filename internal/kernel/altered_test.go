package kernel_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path"
	"reflect"
	runtimedebug "runtime/debug"
	"slices"
	"testing"
	"time"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/storage/image"
)

// TestAnAlteredClientHarmsNobodyElse has one user play a job's client, its folder's server, its gateway and its debugger, with
// messages that are changed or made up. No kernel may halt, and another user's job must come out whole and unseen.
func TestAnAlteredClientHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/heedless.c")
	files := []image.Entry{guest.disk.PutFile(0o644, bytes.Repeat([]byte("text\n"), 2000)), guest.disk.PutFile(0o644, []byte("short"))}
	var kinds []reflect.Type
	for _, kind := range codec.Registered() {
		if slices.Contains([]string{"message", "foldermsg", "netmsg", "debug", "event"}, path.Base(kind.PkgPath())) {
			kinds = append(kinds, kind)
		}
	}
	eachSeed(t, 32, func(seed uint64) (err error) {
		makeKernel := guest.factory(alteredKernels, 0)
		factory := func(id int, send machine.Send) machine.Machine {
			k := makeKernel(id, send).(*kernel.Kernel)
			k.CheckWith(k.Finds)
			return k
		}
		chip := sim.New(sim.Options{Kernels: alteredKernels, Seed: seed, Factory: factory})
		defer chip.Close()
		a := &alteredUser{chip: chip, guest: guest, file: files[0], kinds: kinds}
		a.distorter = distorter{Rand: rand.New(rand.NewPCG(seed, 0)), hashes: []image.Hash{{}, {1}, guest.image, guest.root, files[0].Content, files[1].Content}}
		defer func() {
			if p := recover(); p != nil {
				err = fmt.Errorf("panic: %v\n%s", p, runtimedebug.Stack())
			}
			if err != nil {
				err = fmt.Errorf("%w\nafter these messages:\n%s", err, a.lies)
			}
		}()
		return a.playBesideAnother()
	})
}

const alteredKernels = 2

var mallory, bob = message.User{Name: "mallory"}, message.User{Name: "bob"}

type alteredUser struct {
	distorter
	chip  *sim.Chip
	guest *program
	file  image.Entry    // that its folder has
	kinds []reflect.Type // of all messages

	// It changes one message in rarity, and every other one of its favourite kind.
	rarity    int
	favourite reflect.Type
	links     []*sim.Client
	sent      int
	lies      []byte
	heard     []byte
}

func as(user message.User, m any) message.FromUser {
	return message.FromUser{User: user, Message: codec.Append(nil, m)}
}

func (a *alteredUser) playBesideAnother() error {
	const secret = "42 is the secret\n"
	for _, user := range []message.User{mallory, bob} {
		if _, _, err := ask(a.chip, message.AddUser{User: user}); err != nil {
			return err
		}
	}
	other, _, err := ask(a.chip, as(bob, message.Start{Args: []string{"/guest", "secret", "7"}, Lasting: true, Name: "other"}))
	if err != nil {
		return err
	}
	for _, request := range []any{message.List{}, message.ListJobs{}} {
		_, answer, err := ask(a.chip, request)
		if err != nil {
			return err
		}
		a.learn(answer)
	}
	a.texts = []string{"other"} // and not the arguments, with which its own job would print the secret
	if err := a.play(); err != nil {
		return err
	}
	if bytes.Contains(a.heard, []byte(secret)) {
		return errors.New("it has read another user's output")
	}
	for _, request := range []any{message.List{Sample: true}, message.ListJobs{}, foldermsg.ListBacklogs{}, message.ListUsers{}} {
		_, answer, err := ask(a.chip, request)
		if users, is := answer.(message.Users); err != nil || is && users.Version != 2 {
			return fmt.Errorf("the administrator's %T has got %+v, %v", request, answer, err)
		}
	}
	tell(other, as(bob, message.End{}))
	for output := ""; ; {
		m, err := hear(other)
		switch m := m.(type) {
		case nil, message.Refused:
			return fmt.Errorf("the other user's client has got %v, %v", m, err)
		case message.Data:
			output += string(m.Bytes)
		case message.Exited:
			if m != (message.Exited{}) || output != secret {
				return fmt.Errorf("the other user's job has ended with %+v, and printed %q", m, output)
			}
			return nil
		}
	}
}

func (a *alteredUser) play() error {
	a.rarity = oneOf(&a.distorter, []int{10, 40, 200})
	for _, kernel := range []int{0, 1, 0} {
		if _, err := a.attach(kernel); err != nil {
			return err
		}
	}
	client, server, gateway := a.links[0], a.links[1], a.links[2]
	job, start := message.JobOf(client.Peer(), 0, alteredKernels), a.start()
	serve := foldermsg.Serve{Folder: start.Mounts[0].Live, Top: flatName.Top, Privileged: true}
	if a.IntN(3) == 0 {
		a.lie(client, a.distort(start))
	} else {
		a.send(client, start)
	}
	a.send(server, serve)
	a.send(gateway, netmsg.Offer{Job: uint64(job)})
	for range 12 {
		if err := a.chip.RunFor(time.Duration(a.IntN(40)) * time.Millisecond); err != nil {
			return err
		}
		switch link := oneOf(&a.distorter, a.links); a.IntN(8) {
		case 0:
			a.lie(link, a.invent(oneOf(&a.distorter, a.kinds)))
		case 1:
			a.send(gateway, netmsg.Packet{Connection: node.Name{Serial: netmsg.FirstInbound}, Kind: netmsg.Open, Credit: 100})
		case 2, 3:
			a.lie(server, a.distort(oneOf(&a.distorter, []any{
				a.listing(uint64(1 + a.IntN(2))), foldermsg.Restless{Dirs: []foldermsg.FileID{flatName.Top}}, foldermsg.Synced{}, foldermsg.Unsynced{},
				foldermsg.Written{File: foldermsg.Handle(oneOf(&a.distorter, a.numbers)), Stat: a.stat(3)}, foldermsg.Kept{},
			})))
		case 4:
			a.lie(client, a.distort(oneOf(&a.distorter, []any{
				message.Data{}, message.Credit{Stream: message.Stdout}, message.End{}, message.Consumed{}, message.RecallInput{}, message.Size{}, message.Signal{},
				message.Piece{}, message.Measured{Known: true}, message.OutputState{Known: true}, message.Unwritable{}, message.Collected{}, message.InputWaits{},
			})))
		case 5:
			link, err := a.attach(a.IntN(alteredKernels))
			if err != nil {
				return err
			}
			target := oneOf(&a.distorter, []message.JobID{job, message.JobID(oneOf(&a.distorter, a.numbers))})
			a.lie(link, a.distort(oneOf(&a.distorter, []any{
				a.invent(oneOf(&a.distorter, a.kinds)), serve, start, message.Start{Args: start.Args, In: target}, message.Attach{Job: target, Input: start.Input},
				message.Attach{Job: target, Resumes: client.Peer()}, message.ReadLog{Job: target}, message.ReadView{Job: target}, message.Kill{Job: target},
				netmsg.Offer{Job: uint64(target)}, debug.Request{PID: int32(oneOf(&a.distorter, a.numbers))},
				foldermsg.ChooseAccount{Among: []foldermsg.Account{1}, Tops: []foldermsg.FileID{flatName.Top}},
			})))
		}
	}
	err := a.chip.RunFor(300 * time.Millisecond)
	for _, link := range a.links {
		err = errors.Join(err, link.Close())
	}
	return err
}

func (a *alteredUser) attach(kernel int) (*sim.Client, error) {
	link, err := a.chip.Attach(kernel, sim.AnyInstance)
	a.links, link.OnMessage = append(a.links, link), func(payload []byte) {
		m, _ := codec.Decode(payload)
		a.heard = append(a.heard, payload...)
		for _, answer := range slices.Concat(a.answerAsClient(m), a.answerAsServer(m)) {
			a.learn(answer)
			a.send(link, answer)
		}
	}
	return link, err
}

func (a *alteredUser) send(link *sim.Client, m any) {
	if a.favourite == nil && a.IntN(40) == 0 {
		a.favourite = reflect.TypeOf(m)
	}
	switch a.sent++; {
	case a.sent > 2000: // it is being asked the same for ever
	case a.IntN(a.rarity) == 0, reflect.TypeOf(m) == a.favourite && a.IntN(2) == 0:
		a.lie(link, a.distort(m))
		if a.IntN(2) == 0 {
			tell(link, as(mallory, m))
		}
	default:
		tell(link, as(mallory, m))
	}
}

func (a *alteredUser) lie(link *sim.Client, m any) {
	a.lies = fmt.Appendf(a.lies, "%d: %.1500s\n", slices.Index(a.links, link), fmt.Sprintf("%T%+v", m, m))
	tell(link, as(mallory, m))
}

// start returns one of the ways in which real clients ask for a job.
func (a *alteredUser) start() message.Start {
	s := a.guest.withFolder(message.Start{Args: []string{"/guest"}, Lasting: a.IntN(2) == 0, Observe: a.IntN(8) == 0, Debug: a.IntN(6) == 0})
	s.Network = &netmsg.Rules{Allowed: []netmsg.Route{{IP: netip.MustParseAddr("192.0.2.1").As16(), Port: 80}}, Published: []netmsg.Port{{Guest: 80}}}
	switch a.IntN(4) {
	case 0:
		s.Input = message.Source{Some: true, Pipe: message.PipeID{Inode: 1}}
	case 1:
		s.Terminal = &message.Size{}
	default:
		s.Input = message.Source{Some: true, Regular: true, Size: a.file.Size}
		s.OutputFiles[message.Stdout] = &message.OutputFile{Readable: true, MayRead: true, Size: a.file.Size}
	}
	if a.IntN(4) == 0 {
		s.Mounts[0].Guest, s.Mounts[0].Live.Sparse, s.Cwd, s.Lasting = "/", true, "/", false
		s.Emulated = &message.Emulated{Program: "/.guest", Descriptors: []message.Descriptor{{Number: 3, Path: "/file", Flags: abi.O_RDWR, Shared: true}, {Number: 4, Of: 3}}}
	}
	return s
}

func (a *alteredUser) bytesAt(offset, most int64) []byte {
	all := a.guest.disk.Content(a.file.Content)
	rest := all[min(max(offset, 0), a.file.Size):]
	return rest[:min(max(most, 0), int64(len(rest)))]
}

func (a *alteredUser) answerAsClient(m any) []any {
	switch m := m.(type) {
	case message.Data:
		return []any{message.Credit{Stream: m.Stream, Bytes: len(m.Bytes), Offset: m.Offset + int64(len(m.Bytes))}}
	case message.Credit:
		return []any{message.Data{Bytes: a.bytesAt(0, int64(m.Bytes))}, message.End{}}
	case message.Taken:
		return []any{message.Consumed{Position: m.Position}}
	case message.WatchInput:
		return []any{message.InputWaits{Bytes: 1}}
	case message.Fetch:
		return []any{message.Piece{Offset: m.Offset, Bytes: a.bytesAt(m.Offset, message.PieceSize)}}
	case message.Measure:
		return []any{message.Measured{Known: true, Size: a.file.Size}}
	case message.InspectOutput:
		return []any{message.OutputState{Stream: m.Stream, Known: true, Size: a.file.Size, Bytes: a.bytesAt(m.Position, int64(m.Length)), OfLock: m.Lock != nil}}
	case message.DescriptorCall:
		return []any{message.DescriptorResult{Serial: m.Serial, Count: len(m.Bytes), Bytes: a.bytesAt(0, m.Size)}}
	case event.Batch:
		return []any{event.Receipt{}}
	case debug.Halted:
		a.learn(m)
		var requests []any
		for range 4 {
			request := debug.Request{Op: debug.ListThreads + debug.Op(a.IntN(11)), PID: m.PID, TID: m.TID, Addr: 0x10000, Size: 8, Data: []byte("/guest")}
			requests = append(requests, a.distort(request))
		}
		return append(requests, debug.Request{Op: debug.Resume, PID: m.PID, Follows: true, Heard: m.Serial})
	case netmsg.Probe:
		return []any{m}
	case netmsg.Packet:
		switch m.Kind {
		case netmsg.Open:
			return []any{netmsg.Packet{Connection: m.Connection, Kind: netmsg.Opened, Credit: 100}}
		case netmsg.Data, netmsg.End:
			return []any{m}
		}
	}
	return nil
}

// stat describes the folder: inodes 1 and 2 are directories, 4 is a link, and 6 is the guest.
func (a *alteredUser) stat(inode uint64) foldermsg.Stat {
	s := foldermsg.Stat{ID: foldermsg.FileID{Inode: inode}, Mode: abi.S_IFREG | 0o755, Links: 1, Size: a.file.Size}
	switch inode {
	case 1, 2:
		s.Mode, s.Links = abi.S_IFDIR|0o755, 2
	case 4:
		s.Mode, s.Target, s.Size = abi.S_IFLNK|0o777, "file", 4
	case 6:
		tree := a.guest.disk.Tree(a.guest.image)
		s.Content, s.Size = tree.Content(1), tree.Size(1)
	}
	s.Version = foldermsg.Version{Size: s.Size, Mtime: 1, Ctime: 1}
	return s
}

func (a *alteredUser) listing(inode uint64) foldermsg.Listing {
	l := foldermsg.Listing{Dir: foldermsg.FileID{Inode: inode}, Stat: a.stat(1), Whole: true}
	switch l.Stat.ID = l.Dir; inode {
	case 1:
		l.Entries = []foldermsg.Entry{{Name: ".guest", Stat: a.stat(6)}, {Name: "dir", Stat: a.stat(2)}, {Name: "file", Stat: a.stat(3)}, {Name: "link", Stat: a.stat(4)}}
	case 2:
		l.Entries = []foldermsg.Entry{{Name: "inner", Stat: a.stat(5)}}
	}
	return l
}

func (a *alteredUser) answerAsServer(m any) []any {
	switch m := m.(type) {
	case foldermsg.List:
		l := a.listing(max(1, m.Dir.Inode))
		l.Question = m.Question
		for _, name := range m.Names {
			if !slices.ContainsFunc(l.Entries, func(e foldermsg.Entry) bool { return e.Name == name }) {
				l.Gone = append(l.Gone, name)
			}
		}
		return []any{l}
	case foldermsg.Fetch:
		s := a.stat(m.File.Seen.ID.Inode)
		if s.Size == a.file.Size {
			s.Content = a.file.Content
		}
		return []any{foldermsg.Fetched{Question: m.Question, Stat: s}}
	case foldermsg.Lock:
		return []any{foldermsg.Locked{Question: m.Question}}
	case foldermsg.Locate:
		return []any{foldermsg.Located{Question: m.Question, Path: "dir/inner", Stat: a.stat(5)}}
	case foldermsg.Change:
		state := func(t foldermsg.Target) foldermsg.State {
			if t.Seen.Version.Ctime++; t.Seen.ID.Inode == 0 {
				t.Seen.ID.Inode = 100 + uint64(t.Handle)
			}
			return t.Seen
		}
		return []any{foldermsg.Result{Number: m.Number, File: state(m.File), To: state(m.To)}}
	}
	if answer := new(flatFolder).answer(m); answer != nil {
		return []any{answer}
	}
	return nil
}
