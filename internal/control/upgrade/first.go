package upgrade

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/BurntSushi/toml"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/upgrade/firstwire"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// This file and package firstwire are all that is kept of release.First. None of its commands tells where a job's mounts are on the host, or which
// versions of the files the job was given, and `attach` writes straight into them. So a job is read from its kernel as
// that release's `attach` reads it, by these copies of its messages. Their fields go by position, and must never change.

type (
	firstAttach struct {
		Input                       firstSource
		Job, Resumes, Nonce, Latest uint64
		Output                      [4]int64
		Sums                        [4]uint32
		Exited                      *firstExited
		InputGone                   int64
		InOrder                     bool
	}
	firstSource struct {
		Some, Regular       bool
		Size, Mtime, Offset int64
	}
	firstCredit struct {
		Stream uint8
		Bytes  int
		Offset int64
	}
	firstRefused struct {
		Status           int
		Reason           string
		Absent, NeverRan bool
	}
	firstAttached struct {
		Start        *firstStart
		Output       [4]int64
		Sums         [4]uint32
		Input        int64
		Signals      int
		EarlierInput int64
		ForeignInput bool
		InputFailure string
	}
	firstStart struct {
		Args, Env         []string
		User, Cwd         string
		Folder            image.Hash
		CopyBack          bool
		Taken             image.Hash
		TakenAt, Newest   int64
		Dir               string
		Ways              []string
		Root              image.Hash
		Var               string
		Mounts            []firstMount
		WritableRoot      bool
		SaveImage         string
		Nonce             uint64
		Lasting, Detached bool
		Timeout           int64
		Memory            uint64
		PIDs              int
		Carried           image.Hash
		Terminal          *struct{ Rows, Columns uint16 }
		StderrApart       bool
		Input             firstSource
		OneOutput         bool
		Closed            [3]bool

		Unkept, Count, Observe, Profile, Lockstep, Debug, Crashes bool
	}
	firstMount struct {
		Guest         string
		ReadOnly      bool
		Folder, Taken image.Hash
		Dir           string
	}
	firstData struct {
		Stream uint8
		Offset int64
		Bytes  []byte
	}
	firstExited struct {
		Code, Signal int
		TimedOut     bool
		Input        int64
	}
	firstChange struct {
		Volume                          int
		Path                            string
		Mode                            uint32
		Mtime, Size, Changed            int64
		Unfinished, Built, Late, Traced bool
		Inputs                          []uint32
		UID, GID                        uint32
		Xattrs, Target                  string
		Content                         image.Hash
		Link, Origin                    string
	}
	firstWithdrawn struct{}
	firstDone      struct {
		Counters                [14]uint64
		Notes                   []string
		Time                    int64
		Failure                 string
		Partial, Again, Watched bool
		Reads                   []struct {
			Name uint32
			At   int64
		}
	}
	// A firstPiece is part of a message that one payload cannot hold.
	firstPiece struct {
		Bytes []byte
		Last  bool
	}
)

const (
	firstStdout, firstStderr, firstFiles = 1, 2, 3

	firstMessages = "rookery/internal/kernel/job/message."
)

func newFirstMessage(tag uint32) any {
	switch tag {
	case firstwire.Tag(firstMessages + "Data"):
		return new(firstData)
	case firstwire.Tag(firstMessages + "Change"):
		return new(firstChange)
	case firstwire.Tag(firstMessages + "Refused"):
		return new(firstRefused)
	case firstwire.Tag(firstMessages + "Attached"):
		return new(firstAttached)
	case firstwire.Tag(firstMessages + "Exited"):
		return new(firstExited)
	case firstwire.Tag(firstMessages + "Withdrawn"):
		return new(firstWithdrawn)
	case firstwire.Tag(firstMessages + "Done"):
		return new(firstDone)
	}
	return nil
}

type firstLink struct{ *firstwire.Attachment }

func (l firstLink) send(name string, m any) {
	l.Send(firstwire.Append(binary.LittleEndian.AppendUint32(nil, firstwire.Tag(firstMessages+name)), m))
}

func (l firstLink) receive(ctx context.Context) (any, error) {
	whole, err := l.receiveWhole(ctx)
	if err != nil {
		return nil, err
	}
	return decodeFirst(whole)
}

// receiveWhole puts the pieces of a long message together.
func (l firstLink) receiveWhole(ctx context.Context) (whole []byte, _ error) {
	for piece := (firstPiece{}); !piece.Last; whole = append(whole, piece.Bytes...) {
		payload, err := l.Receive(ctx)
		if err != nil || !hasTag(payload, "rookery/internal/kernel/node.clientPiece") {
			return payload, err
		}
		if err := firstwire.Decode(payload[4:], &piece); err != nil {
			return nil, err
		}
	}
	return whole, nil
}

func hasTag(payload []byte, name string) bool {
	return len(payload) >= 4 && binary.LittleEndian.Uint32(payload) == firstwire.Tag(name)
}

func decodeFirst(payload []byte) (any, error) {
	var m any
	if len(payload) >= 4 {
		m = newFirstMessage(binary.LittleEndian.Uint32(payload))
	}
	if m == nil {
		return nil, errors.New("the old chip sent a message of no known type")
	}
	return m, firstwire.Decode(payload[4:], m)
}

// UnusedJobID implements backup.Source.
func (o *oldChip) UnusedJobID(ctx context.Context, kernel int) (message.JobID, error) {
	a, err := o.attach(ctx, kernel)
	if err != nil {
		return 0, err
	}
	defer a.Close()
	return message.JobID(a.Number()*uint64(o.chip.Kernels()) + uint64(kernel)), nil
}

// Backlogs implements backup.Source. The first release had no live folders.
func (*oldChip) Backlogs(context.Context, bool) ([]foldermsg.Behind, error) { return nil, nil }

// HasCarried implements backup.Source.
func (*oldChip) HasCarried(foldermsg.Folder) bool { return false }

// ReadView implements backup.Source. The first release had no way into a finished job's files.
func (*oldChip) ReadView(context.Context, message.JobID, []string, archive.Sink) (backup.Flaws, error) {
	return backup.Flaws{}, nil
}

// StampView implements backup.Source.
func (*oldChip) StampView(context.Context, message.JobID) (backup.Stamps, error) { return nil, nil }

// ReadBacklog implements backup.Source. The first release had no live folders.
func (*oldChip) ReadBacklog(context.Context, message.Mount, archive.Sink) error { return nil }

// ReadJob implements backup.Source.
func (o *oldChip) ReadJob(ctx context.Context, id message.JobID, sink archive.Sink) (*archive.Outcome, error) {
	a, err := o.attach(ctx, int(uint64(id)%uint64(o.chip.Kernels())))
	if err != nil {
		return nil, err
	}
	defer a.Close()
	l, r := firstLink{a}, backup.JobRecorder{Chip: o.chip, Sink: sink}
	l.send("Attach", firstAttach{Job: uint64(id), InOrder: true})
	credit := func(stream uint8, cost int) { l.send("Credit", firstCredit{Stream: stream, Bytes: cost}) }
	for {
		m, err := l.receive(ctx)
		switch m := m.(type) {
		case *firstRefused:
			err = backup.Refusal(m.Reason)
		case *firstAttached:
			r.Begin(m.facts())
		case *firstData:
			if m.Stream == firstFiles {
				credit(m.Stream, 1024+len(m.Bytes))
				err = r.Data(m.Offset, m.Bytes)
			} else {
				credit(m.Stream, len(m.Bytes))
				err = sink.Put(&archive.Output{Stderr: m.Stream == firstStderr, Bytes: m.Bytes})
			}
		case *firstExited:
			err = r.Exited(m.TimedOut, m.Code == 0 && m.Signal == 0 && !m.TimedOut)
		case *firstChange:
			credit(firstFiles, 64+len(m.Path)+len(m.Target)+len(m.Link)+len(m.Origin)+len(m.Xattrs)+4*len(m.Inputs))
			err = r.Change(backup.Change{
				Volume: m.Volume, Path: m.Path, Link: m.Link, Target: m.Target, Mode: image.Mode(m.Mode), Mtime: m.Mtime, Size: m.Size,
				UID: m.UID, GID: m.GID, Xattrs: image.Xattrs(m.Xattrs), Content: m.Content, Unfinished: m.Unfinished,
			})
		case *firstWithdrawn:
			err = backup.ErrWithdrawn
		case *firstDone:
			return r.Done(m.Notes, m.Failure, m.Partial)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (m *firstAttached) facts() backup.JobFacts {
	start := m.Start
	facts := backup.JobFacts{
		Timeout: time.Duration(start.Timeout), DroppedStdout: m.Output[firstStdout], DroppedStderr: m.Output[firstStderr],
		Volumes: []backup.Volume{
			{Guest: "/job", Host: start.Dir, Taken: start.Taken, Shown: start.Folder},
			{Guest: "/", SaveImage: start.SaveImage, Shown: start.Root},
		},
	}
	if start.Terminal == nil { // a terminal's input has no end that the job could mistake
		facts.InputFailure = m.InputFailure
	}
	for _, mount := range start.Mounts {
		facts.Volumes = append(facts.Volumes, backup.Volume{Guest: mount.Guest, Host: mount.Dir, Taken: mount.Taken, Shown: mount.Folder})
	}
	return facts
}

// firstChipFile writes a chip file with only the keys that the first release knows. With no durability, a host keeps its own.
func firstChipFile(d config.Description, members []config.Host) ([]byte, error) {
	type table = map[string]any
	var cores, hosts []table
	for _, c := range d.Cores {
		cores = append(cores, table{"type": c.Type, "count": c.Count, "clock": c.Clock, "isa": c.ISA, "vlen": c.VLEN, "memory": c.Memory})
	}
	for _, h := range members {
		hosts = append(hosts, table{"name": h.Name, "address": h.Address})
	}
	// Hosts start their copies at slightly different times, and none must be taken for lost.
	return toml.Marshal(table{
		"pace": d.Pace, "least_moves": d.LeastMoves, "latency": d.MessageLatency().String(), "lost_after": "1h", "cores": cores, "hosts": hosts,
	})
}
