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
	"rookery/internal/storage/image"
)

// ImportInto gives a new chip the archive's contents. It reads all of them back, and fails if any differs.
// The chip must have been made with the LastJobID of Options.
func (f *File) ImportInto(ctx context.Context, c *chip.Chip) error {
	err := f.importAndCheck(ctx, c)
	if errors.Is(err, abi.ENOSPC) {
		return fmt.Errorf("%w: the new chip needs more memory, or more room on its disk", err)
	}
	return err
}

func (f *File) importAndCheck(ctx context.Context, c *chip.Chip) error {
	r, err := f.reader()
	if err != nil {
		return err
	}
	var used []string
	for _, v := range f.header.Volumes {
		if f.inventory.HasDir(archive.VolumesDir + v.Name) {
			used = append(used, v.Name)
		}
	}
	first, err := importFiles(ctx, c, used, r)
	if err != nil {
		return err
	}
	e, got := Exporter{Source: ThisRelease(c)}, new(archive.Inventory)
	if _, err := e.ReadFiles(ctx, nil, used, got); err != nil {
		return fmt.Errorf("checking the new chip: %w", err)
	}
	for j := first; j != nil; {
		if err := f.importJob(ctx, c, j, r); err != nil {
			return fmt.Errorf("job %d: %w", j.Id, err)
		}
		next, err := r.Next()
		if j, _ = next.(*archive.Job); err != nil && err != io.EOF {
			return err
		}
	}
	if err := f.importSettings(ctx, c); err != nil {
		return err
	}
	jobs, err := e.Source.Jobs(ctx)
	if err == nil {
		err = e.readJobs(ctx, slices.DeleteFunc(jobs, func(j message.Job) bool { return !IsImported(c, j.ID) }), used, got)
	}
	if err == nil {
		err = f.inventory.Check(got)
	}
	if err != nil {
		return fmt.Errorf("checking the new chip against the archive: %w", err)
	}
	return nil
}

// importSettings comes after the files, since a quota may have been lowered below what its volume holds.
func (f *File) importSettings(ctx context.Context, c *chip.Chip) error {
	for _, v := range f.header.Volumes {
		if err := client.CreateVolume(ctx, c, v.Name, v.Quota); err != nil {
			return err
		}
	}
	for _, u := range f.header.Users {
		user := message.User{Name: u.Name}
		copy(user.PublicKey[:], u.PublicKey)
		if c.WasRevoked(user.PublicKey) {
			f.Say(fmt.Sprintf("the user %s is left out, since that key has been revoked", user.Name))
		} else if err := client.AddUser(ctx, c, user); err != nil {
			return err
		}
	}
	return nil
}

// importFiles returns the first job, if there is one.
func importFiles(ctx context.Context, c *chip.Chip, volumes []string, r *archive.Reader) (first *archive.Job, _ error) {
	err := runImportProxy(ctx, c, volumes, func(p *chipfiles.Proxy) error {
		w, err := chipfiles.NewWriter(p, c.Kernels())
		for err == nil {
			var next proto.Message
			next, err = r.Next()
			if first, _ = next.(*archive.Job); first != nil || err == io.EOF {
				return w.Close()
			} else if err == nil {
				err = w.Put(next)
			}
		}
		return err
	})
	return first, err
}

// runImportProxy is withProxy for a chip that has yet to get its volumes.
func runImportProxy(ctx context.Context, c *chip.Chip, volumes []string, use func(*chipfiles.Proxy) error) error {
	return RunProxy(c, volumes, use, func(program string, stdin io.Reader, stdout io.Writer) error {
		return ThisRelease(c).Exec(ctx, program, 0, volumeMounts(volumes, false), stdin, stdout)
	})
}

// importJob gives a job's anchor its own files, and an archive with the rest of it. Its records after the first come from r.
func (f *File) importJob(ctx context.Context, c *chip.Chip, j *archive.Job, r *archive.Reader) error {
	c = c.Holding()
	defer c.Release()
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
	record, err := r.Next()
	if view, isView := record.(*archive.View); isView {
		record, err = f.importView(ctx, c, l, id, view, r)
	}
	if err != nil {
		return err
	}
	parts := bufio.NewWriterSize(partWriter{ctx, l}, message.PartSize)
	w, err := archive.NewWriter(parts, r.Header)
	if err == nil {
		err = w.Put(j)
	}
	var end message.EndImport
	for ; err == nil; record, err = r.Next() {
		if folder, is := record.(*archive.Folder); is && len(folder.SaveImage) > 0 && len(end.Images) == 0 {
			end.Images = make([]image.Hash, 1)
			copy(end.Images[0][:], folder.ImageHash)
			if c.Files().BringImage(ctx, end.Images[0]) != nil {
				f.Say(fmt.Sprintf("the store lacks the image on which job %d builds %s: import that again before you attach to the job", id, folder.SaveImage))
			} else if err := c.Files().Secure(ctx, end.Images...); err != nil {
				return err
			}
		}
		err = w.Put(record)
		if _, isLast := record.(*archive.Outcome); isLast || err != nil {
			break
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(w.Close(), parts.Flush()); err != nil {
		return err
	}
	l.send(ctx, end)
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
