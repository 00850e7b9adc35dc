package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	l, err := dial(ctx, c, id)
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
	to := &collector{ctx: ctx, chip: c, id: id, job: job}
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
		result.Status = int(listing.(*archive.Job).Status)
	}
	return result, nil
}

// A destination takes the entries and data of one Folder.
type destination interface {
	archive.Sink
	// commit returns when all of them are on the host's disk.
	commit() error
	// close may come without commit.
	close()
}

// A collector is the Sink for the records of a job that is being collected.
type collector struct {
	ctx  context.Context
	chip *chip.Chip
	id   message.JobID
	job  client.Job

	folders int // how many have begun
	current destination
	image   *imageSaver // waits until it is known that the job has not failed
	notes   []string
	// conflicted says that the host had changed some file too, so both versions were kept.
	conflicted bool
}

func (c *collector) Put(record proto.Message) (err error) {
	switch r := record.(type) {
	case *archive.Output:
		return c.writeOutput(r)
	case *archive.Folder:
		if err := c.endFolder(); err != nil {
			return err
		}
		c.folders++
		if len(r.SaveImage) == 0 {
			c.current, err = c.openFolder(r)
			return err
		}
		c.image, err = c.newImageSaver(r)
		return err
	}
	if c.current == nil {
		return c.image.Put(record)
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
	defer ending.close()
	return ending.commit()
}

func (c *collector) finish(trusted bool) error {
	if err := c.endFolder(); err != nil || c.image == nil {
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
		c.current.close()
	}
	if c.image != nil {
		c.image.close()
	}
}
