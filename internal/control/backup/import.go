package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// ImportInto gives a new chip the archive's contents. It then reads all of them back, and fails if any differs.
// The chip must have been made with the LastJobID of Options.
func (f *File) ImportInto(ctx context.Context, c *chip.Chip) error {
	r, err := f.reader()
	if err != nil {
		return err
	}
	record, err := importFiles(ctx, c, r)
	if errors.Is(err, abi.ENOSPC) {
		return fmt.Errorf("%w: the new chip needs more memory, or more room on its disk", err)
	}
	for err == nil {
		err = importJob(ctx, c, record.(*archive.Job), r)
		if err == nil {
			record, err = r.Next()
		}
	}
	if err != io.EOF {
		return err
	}
	for _, v := range f.header.Volumes { // only now, since a quota may have been lowered below what its volume holds
		if err := client.CreateVolume(ctx, c, v.Name, v.Quota); err != nil {
			return err
		}
	}
	for _, u := range f.header.Users {
		user := message.User{Name: u.Name}
		copy(user.PublicKey[:], u.PublicKey)
		if err := client.AddUser(ctx, c, user); err != nil {
			return err
		}
	}
	if err := f.compare(ctx, c); err != nil {
		return fmt.Errorf("checking the new chip against the archive: %w", err)
	}
	return nil
}

// importFiles returns the first job, or io.EOF.
func importFiles(ctx context.Context, c *chip.Chip, r *archive.Reader) (next proto.Message, end error) {
	err := withProxy(ctx, ThisRelease(c), nil, r.Header.Volumes, func(p *chipfiles.Proxy) error {
		w, err := chipfiles.NewWriter(p, c.Kernels())
		for err == nil {
			next, end = r.Next()
			if _, isJob := next.(*archive.Job); isJob || end != nil {
				return w.Close()
			}
			err = w.Put(next)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return next, end
}

// importJob gives a job's anchor an archive that holds only that job. Its records after the first come from r.
func importJob(ctx context.Context, c *chip.Chip, j *archive.Job, r *archive.Reader) error {
	id := message.JobID(j.Id)
	l, err := dial(ctx, c, id.Anchor(c.Kernels()))
	if err != nil {
		return err
	}
	defer l.Close()
	l.send(ctx, message.Import{Job: message.Job{
		ID: id, State: message.Finished, Status: new(int(j.Status)), Seconds: j.Seconds, Output: j.OutputBytes, Dir: string(j.Dir), Args: asStrings(j.Args),
		Name: j.Name, Owner: j.Owner,
	}})
	parts := bufio.NewWriterSize(partWriter{ctx, l}, message.PartSize)
	w, err := archive.NewWriter(parts, r.Header)
	if err == nil {
		err = w.Put(j)
	}
	if err != nil {
		return err
	}
	outcome, err := copyJob(r, w)
	if err != nil {
		return err
	}
	if err := errors.Join(w.Put(outcome), w.Close(), parts.Flush()); err != nil {
		return err
	}
	l.send(ctx, message.EndImport{})
	_, err = expect[message.Imported](ctx, l)
	return err
}

// copyJob gives a sink the records between a Job and its Outcome.
func copyJob(r *archive.Reader, sink archive.Sink) (*archive.Outcome, error) {
	for {
		record, err := r.Next()
		if outcome, isLast := record.(*archive.Outcome); isLast || err != nil {
			return outcome, err
		}
		if err := sink.Put(record); err != nil {
			return nil, err
		}
	}
}

// readImported is copyJob for the archive that importJob has written.
func readImported(from io.Reader, sink archive.Sink) (*archive.Outcome, error) {
	r, err := archive.NewReader(from)
	if err == nil {
		_, err = r.Next() // the Job
	}
	if err != nil {
		return nil, err
	}
	outcome, err := copyJob(r, sink)
	if err != nil {
		return nil, err
	}
	return outcome, r.CopyTo(nil)
}

func (f *File) compare(ctx context.Context, c *chip.Chip) error {
	e := Exporter{Source: ThisRelease(c)}
	jobs, err := e.Source.Jobs(ctx)
	if err != nil {
		return err
	}
	jobs = slices.DeleteFunc(jobs, func(j message.Job) bool { return !IsImported(c, j.ID) })
	var got archive.Inventory
	if _, err := e.read(ctx, jobs, f.header.Volumes, &got); err != nil {
		return err
	}
	return f.inventory.Check(&got)
}

// IsImported reports whether an id is from before the chip was made from an archive.
func IsImported(c *chip.Chip, id message.JobID) bool { return uint64(id) < c.JobBase }

type partWriter struct {
	ctx  context.Context
	link link
}

func (w partWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, message.PartSize) {
		w.link.send(w.ctx, message.PutPart{Bytes: part})
	}
	return len(data), context.Cause(w.ctx)
}

// A partReader reads an imported job from its anchor.
type partReader struct {
	ctx   context.Context
	link  link
	job   message.JobID
	peeks bool

	count, asked, received int // parts
	unread                 []byte
}

func (r *partReader) Read(into []byte) (int, error) {
	const partsAhead = 256
	if len(r.unread) == 0 {
		if r.received > 0 && r.received == r.count {
			return 0, io.EOF
		}
		for ; r.asked < min(max(r.count, 1), r.received+partsAhead); r.asked++ {
			r.link.send(r.ctx, message.GetPart{Job: r.job, Index: r.asked, Peek: r.peeks})
		}
		part, err := expect[message.Part](r.ctx, r.link)
		if err != nil {
			return 0, err
		}
		r.count, r.received, r.unread = part.Count, r.received+1, part.Bytes
	}
	size := copy(into, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}
