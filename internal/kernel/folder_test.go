package kernel_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
)

// A flatFolder is the host's side of a live folder that begins empty, has only regular files, and that only its job changes.
type flatFolder struct {
	names map[string]foldermsg.Handle
	bytes map[foldermsg.Handle][]byte
	// made is the last change that was. A change that comes before its turn is a failure.
	made    uint64
	mtime   int64
	failure error
	server  *sim.Client
}

var flatName = foldermsg.Folder{Account: 1, Top: foldermsg.FileID{Inode: 1}}

// withFolder gives a job a flatFolder as its working directory.
func (p *program) withFolder(job message.Start) message.Start {
	job.Root, job.Mounts = p.root, []message.Mount{{Live: flatName, Guest: "/job", Dir: "/folder"}}
	return job
}

func serveFolder(chip *sim.Chip) (*flatFolder, error) {
	f := &flatFolder{names: map[string]foldermsg.Handle{}, bytes: map[foldermsg.Handle][]byte{}}
	return f, f.attach(chip)
}

func (f *flatFolder) attach(chip *sim.Chip) error {
	server, err := chip.Attach(int(flatName.Account), sim.AnyInstance)
	if err != nil {
		return err
	}
	var allMade time.Time
	f.server, server.OnMessage = server, func(payload []byte) {
		m, _ := codec.Decode(payload)
		answer, delay := f.answer(m), delayOf(m)
		if _, syncs := m.(foldermsg.Sync); syncs { // its answer follows those of the changes
			delay = allMade.Sub(chip.Now())
		} else if made := chip.Now().Add(delay + time.Millisecond); delay > 0 && made.After(allMade) {
			allMade = made
		}
		if delay > 0 {
			chip.After(delay, func() { tell(server, answer) })
		} else if answer != nil {
			tell(server, answer)
		}
	}
	tell(server, foldermsg.Serve{Folder: flatName, Privileged: true})
	return nil
}

// delayOf is how long the server takes to make a file whose name begins with a duration. It answers all else meanwhile.
func delayOf(m any) (delay time.Duration) {
	if c, is := m.(foldermsg.Change); is && c.Op == foldermsg.Create {
		text, _, _ := strings.Cut(c.File.Path, " ")
		delay, _ = time.ParseDuration(text)
	}
	return delay
}

func (f *flatFolder) answer(m any) any {
	top := foldermsg.Stat{ID: flatName.Top, Mode: abi.S_IFDIR | 0o755, Links: 2}
	switch m := m.(type) {
	case foldermsg.Ping:
		return m
	case foldermsg.Hold:
		return foldermsg.Held{Question: m.Question}
	case foldermsg.ProbeMode:
		return foldermsg.ModeProbed{Question: m.Question}
	case foldermsg.Probe:
		return foldermsg.Probed{Question: m.Question}
	case foldermsg.Sync:
		return foldermsg.Synced(m)
	case foldermsg.Check:
		return foldermsg.Checked{Question: m.Question, Top: top}
	case foldermsg.List:
		return foldermsg.Listing{Question: m.Question, Dir: m.Dir, Stat: top, Whole: m.Whole}
	case foldermsg.Change:
		if m.Number > f.made+1 {
			f.failure = fmt.Errorf("change %d has come after change %d", m.Number, f.made)
		} else if m.Number > f.made {
			f.change(m)
		}
		state := func(t foldermsg.Target) foldermsg.State {
			return foldermsg.State{ID: foldermsg.FileID{Inode: uint64(t.Handle)}, Version: foldermsg.Version{Ctime: int64(m.Number)}}
		}
		return foldermsg.Result{Number: m.Number, File: state(m.File), To: state(m.To)}
	}
	return nil
}

func (f *flatFolder) change(m foldermsg.Change) {
	f.made, f.mtime = m.Number, m.Mtime
	file := m.File.Handle
	grow := func(size int) {
		f.bytes[file] = append(f.bytes[file], make([]byte, max(0, size-len(f.bytes[file])))...)
	}
	switch m.Op {
	case foldermsg.Create:
		f.names[m.File.Path] = file
	case foldermsg.Remove:
		delete(f.names, m.File.Path)
	case foldermsg.Rename:
		delete(f.names, m.File.Path)
		f.names[m.To.Path] = file
	case foldermsg.Write:
		grow(int(m.Offset) + len(m.Data))
		copy(f.bytes[file][m.Offset:], m.Data)
	case foldermsg.Append:
		f.bytes[file] = append(f.bytes[file], m.Data...)
	case foldermsg.Truncate:
		grow(int(m.Size))
		f.bytes[file] = f.bytes[file][:m.Size]
	}
}

func (f *flatFolder) read(name string) []byte { return f.bytes[f.names[name]] }

// The job's output must never be ahead of its folder, while instances fail and servers die.
func TestALiveFolderIsNeverBehindTheOutput(t *testing.T) {
	t.Parallel()
	const kernels, rounds = 3, 120
	guest := compile(t, "testdata/folder.c")
	job := guest.withFolder(message.Start{Args: []string{"/guest", fmt.Sprint(rounds)}})
	eachSeed(t, 2, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0), Lossy: seed%2 == 0})
		defer chip.Close()
		folder, err := serveFolder(chip)
		if err != nil {
			return err
		}
		client, _, err := ask(chip, job)
		chip.Chaos(3 * time.Second)
		for output := []byte(nil); err == nil; {
			var m any
			m, err = hear(client)
			switch m := m.(type) {
			case message.Data:
				output = append(output, m.Bytes...)
				round := len(output)
				if !bytes.HasPrefix(folder.read("log"), output) || int(folder.read("last")[0]) < round || int(folder.read("mapped")[round%3*4096+round]) != round {
					return fmt.Errorf("after round %d the log is %v, and the last is %v", round, folder.read("log"), folder.read("last"))
				}
				if round%20 == 0 {
					folder.server.Die()
					err = folder.attach(chip)
				}
			case message.Done:
				if len(output) != rounds || !bytes.Equal(folder.read("log"), output) || len(folder.names) != 3 || m.Problems != nil {
					return fmt.Errorf("the output is %v, the log %v, and the problems %q", output, folder.read("log"), m.Problems)
				}
				return folder.failure
			}
		}
		return err
	})
}

func TestAGatewayIsKeptForABuildsDriver(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/drivers.c")
	config := guest.config(16, 0)
	config.HostCores = 4
	for _, which := range []string{"stays", "drawn", "logging", "others"} {
		t.Run(which, func(t *testing.T) {
			t.Parallel()
			chip := sim.New(sim.Options{Kernels: len(config.Cores), Unsynced: true, Factory: guest.factoryOf(config)})
			defer chip.Close()
			if _, err := serveFolder(chip); err != nil {
				t.Fatal(err)
			}
			finish, err := startJob(chip, "ok\n", guest.withFolder(message.Start{Args: []string{"/guest", which}}))
			if err == nil {
				err = finish()
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
