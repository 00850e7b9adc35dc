package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// Each carried change is made once, whichever job brings it, wherever that is collected, and however often it is exported again.
// So the chip keeps the progress of each replay, one client at a time has it, and an export writes it into the Folder.

// replayProgress is what a kernel would remember of a folder's journal. With the server's ledger, it lets a client go on where one
// that was killed has stopped.
type replayProgress struct {
	Journal, Term, Sent, Synced uint64
	Problems                    []string
	Partial                     map[foldermsg.Handle]partialFile
}

func (p *replayProgress) archived() *archive.Progress {
	a := &archive.Progress{Ledger: p.Journal, Term: p.Term, MaybeDone: p.Sent, Done: p.Synced, Problems: AsBytes(p.Problems)}
	for _, handle := range slices.Sorted(maps.Keys(p.Partial)) {
		file := p.Partial[handle]
		a.Partial = append(a.Partial, archivedTarget(foldermsg.Target{Path: string(file.Path), Handle: handle, Seen: file.State}))
	}
	return a
}

func liveProgress(a *archive.Progress) replayProgress {
	p := replayProgress{
		Journal: a.Ledger, Term: a.Term, Sent: a.MaybeDone, Synced: a.Done, Problems: asStrings(a.Problems), Partial: map[foldermsg.Handle]partialFile{},
	}
	for _, t := range a.Partial {
		p.Partial[foldermsg.Handle(t.Handle)] = partialFile{t.Path, liveTarget(t).Seen}
	}
	return p
}

// ReplayName tells one sequence of changes from all others: that of a job's n-th Folder, from 1, or of the Wholes that follow.
func ReplayName(job uint64, n int, f *archive.Folder, wholes bool) message.ProgressKey {
	key := message.ProgressKey{Name: fmt.Sprint("journal ", f.Journal.GetId())}
	if f.Journal == nil {
		key = message.ProgressKey{Name: fmt.Sprint("job ", job, " folder ", n), Job: message.JobID(job)}
	}
	if wholes {
		key.Name = "whole files of " + key.Name
	}
	return key
}

// ProgressHome is the kernel that keeps the progress of a replay.
func ProgressHome(key message.ProgressKey, kernels int) int {
	if key.Job != 0 {
		return key.Job.Anchor(kernels)
	}
	return int(xxh3.HashString(key.Name) % uint64(kernels))
}

// DecodeProgress returns nil for an empty record.
func DecodeProgress(kept message.Progress) (*archive.Progress, error) {
	if len(kept.Bytes) == 0 {
		return nil, nil
	}
	p := new(archive.Progress)
	return p, proto.Unmarshal(kept.Bytes, p)
}

// askProgress returns nil for a replay that has not begun on this chip. Unless it peeks, no other client gets it until the link is closed.
func askProgress(ctx context.Context, c *chip.Chip, request message.GetProgress) (_ link, p *archive.Progress, _ error) {
	l, err := dial(ctx, c, ProgressHome(request.Key, c.Kernels()))
	if err != nil {
		return l, nil, err
	}
	l.send(ctx, request)
	kept, err := expect[message.Progress](ctx, l)
	if err == nil {
		p, err = DecodeProgress(kept)
	}
	if err != nil {
		l.Close()
	}
	return l, p, err
}

// saveProgress returns when the chip has it.
func saveProgress(ctx context.Context, l link, p *archive.Progress) error {
	encoded, err := proto.Marshal(p)
	if err == nil {
		l.send(ctx, message.Progress{Bytes: encoded})
		_, err = expect[message.Progress](ctx, l)
	}
	return err
}

// A ProgressSink passes on the records of one imported job, and brings the progress in its Folders up to date.
type ProgressSink struct {
	archive.Sink
	Job uint64
	// Find returns nil if there is nothing newer.
	Find func(name message.ProgressKey, f *archive.Folder) (*archive.Progress, error)

	folders int
}

// Put implements archive.Sink.
func (s *ProgressSink) Put(record proto.Message) error {
	if f, isFolder := record.(*archive.Folder); isFolder {
		s.folders++
		for wholes, field := range map[bool]**archive.Progress{false: &f.Progress, true: &f.ProgressOfWholes} {
			p, err := s.Find(ReplayName(s.Job, s.folders, f, wholes), f)
			if err != nil {
				return err
			} else if p != nil {
				*field = p
			}
		}
	}
	return s.Sink.Put(record)
}
