package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// Collect is client.Attach for a job that IsImported: it writes the job's output, puts its files in place, and has the chip forget it.
// If it fails or is killed, the chip keeps the job.
func Collect(ctx context.Context, c *chip.Chip, id message.JobID, job client.Job) (client.Result, error) {
	result := client.Result{ID: id, Status: message.Failure}
	if err := c.CheckUsable(); err != nil {
		return result, err
	}
	l, err := dial(ctx, c, id.Anchor(c.Kernels()))
	if err != nil {
		return result, err
	}
	defer l.Close()
	r, err := archive.NewReader(&partReader{ctx: ctx, link: l, job: id})
	if err != nil {
		return result, err
	}
	listing, err := r.Next()
	if err != nil {
		return result, err
	}
	to := &collector{ctx: ctx, chip: c, listing: listing.(*archive.Job), job: job}
	defer to.abandon()
	outcome, err := copyJob(r, to)
	if err == nil {
		err = to.finish(len(outcome.Failure) == 0)
	}
	result.Notes = append(asStrings(outcome.GetNotes()), to.notes...)
	switch {
	case errors.Is(err, syscall.EPIPE): // as after `attach | head`, which should not cost the job anything
		result.Status = 128 + int(syscall.SIGPIPE)
		return result, nil
	case err != nil:
		return result, fmt.Errorf("%w; the chip keeps job %d: get it back with `rookery attach %s %[2]d`", err, id, c.Flags())
	}
	l.send(ctx, message.Kill{Job: id, Discard: true})
	_, _ = expect[message.Killed](ctx, l) // without that, the job is only listed until it is collected again
	if len(outcome.Failure) > 0 {
		return result, errors.New(string(outcome.Failure))
	}
	if !to.conflicted {
		result.Status = int(to.listing.Status)
	}
	return result, nil
}

// A collector is the Sink for the records of a job that is being collected.
type collector struct {
	ctx     context.Context
	chip    *chip.Chip
	listing *archive.Job
	job     client.Job

	folders []*archive.Folder // that have begun
	current *folderWriter     // of the last of those, once it has had a change
	image   *imageSaver       // waits until it is known that the job has not failed
	notes   []string
	// conflicted says that the host had changed some file too, or refused a change, so both versions were kept.
	conflicted bool
}

func (c *collector) Put(record proto.Message) (err error) {
	switch r := record.(type) {
	case *archive.Output:
		return c.writeOutput(r)
	case *archive.Folder:
		c.folders = append(c.folders, r)
		return c.endFolder()
	}
	if f := c.folders[len(c.folders)-1]; len(f.SaveImage) > 0 {
		if err := c.beginImage(f); err != nil {
			return err
		}
		return c.image.Put(record)
	}
	if c.current == nil {
		c.current, err = c.openFolder()
		if err != nil {
			return err
		}
	}
	return c.current.Put(record)
}

func (c *collector) writeOutput(o *archive.Output) error {
	to := c.job.Stdout
	if o.Stderr && !c.job.OneOutput {
		to = c.job.Stderr
	}
	if to == nil {
		to = io.Discard
	}
	if _, err := to.Write(o.Bytes); err != nil {
		return fmt.Errorf("writing the job's output: %w", err)
	}
	return nil
}

func (c *collector) endFolder() error {
	if c.current == nil {
		return nil
	}
	ending := c.current
	c.current = nil
	err := ending.commit()
	ending.replay.close()
	problems := ending.replay.progress.Problems
	c.notes, c.conflicted = slices.Concat(c.notes, ending.replay.notes, problems), c.conflicted || len(problems) > 0
	return err
}

func (c *collector) finish(trusted bool) error {
	i := slices.IndexFunc(c.folders, func(f *archive.Folder) bool { return len(f.SaveImage) > 0 })
	if err := errors.Join(c.endFolder(), c.checkPlaces()); err != nil || i < 0 {
		return err
	}
	if err := c.beginImage(c.folders[i]); err != nil { // the job may have changed nothing in it
		return err
	}
	if !trusted {
		c.notes = append(c.notes, fmt.Sprintf("the image %s was not saved", c.image.name))
		return nil
	}
	return c.image.commit()
}

func (c *collector) abandon() {
	if c.current != nil {
		c.current.replay.close()
	}
	if c.image != nil {
		c.image.close()
	}
}
