package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/fs/foldermsg"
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
	r, err := archive.NewReader(readRecords(ctx, l, message.ReadRecords{Job: id}))
	if err != nil {
		return result, err
	}
	listing, err := r.Next()
	if err != nil {
		return result, err
	}
	to := &collector{ctx: ctx, chip: c, listing: listing.(*archive.Job), job: job, outputs: outputs{job: job}}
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
	if err := r.CopyTo(nil); err != nil { // as when another client has taken the job
		return result, err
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
	outputs outputs

	folders  []*archive.Folder                // that have begun
	current  *folderWriter                    // of the last of those, once it has had a change
	used     *os.Root                         // the same folder, once it has had a Use
	renames  *renames                         // of all its folders, once it has had a Use
	partial  map[foldermsg.Handle]partialFile // what its journal has left so, and no Whole has come for
	skipping bool                             // the Data that comes is of a Whole that is not needed
	image    *imageSaver                      // waits until it is known that the job has not failed
	notes    []string
	// conflicted says that the host had changed some file too, or refused a change, so both versions were kept.
	conflicted bool
}

func (c *collector) Put(record proto.Message) (err error) {
	switch r := record.(type) {
	case *archive.Output:
		return c.outputs.write(r.Stderr, message.Edit{}, r.Bytes)
	case *archive.OutputEdit:
		return c.outputs.edit(r)
	case *archive.OutputFile:
		c.outputs.describe(r)
		return nil
	case *archive.Folder:
		err := c.endFolder()
		c.folders = append(c.folders, r)
		return err
	case *archive.Use:
		return c.checkUse(r)
	case *archive.Whole:
		return c.beginWhole(r)
	}
	if c.skipping {
		return nil
	}
	if f := c.folders[len(c.folders)-1]; len(f.SaveImage) > 0 {
		if err := c.beginImage(f); err != nil {
			return err
		}
		return c.image.Put(record)
	}
	if c.current == nil {
		c.current, err = c.openFolder(false)
		if err != nil {
			return err
		}
	}
	return c.current.Put(record)
}

func (c *collector) endFolder() error {
	if c.used != nil {
		c.used.Close()
		c.used = nil
	}
	err := c.endReplay()
	c.endWholes()
	return err
}

func (c *collector) endReplay() error {
	if c.current == nil {
		return nil
	}
	ending := c.current
	c.current = nil
	err := ending.commit()
	ending.replay.close()
	problems := ending.replay.progress.Problems
	c.notes, c.conflicted = slices.Concat(c.notes, ending.replay.notes, problems), c.conflicted || len(problems) > 0
	if !ending.completes {
		c.partial = ending.replay.progress.Partial
	}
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
	if c.used != nil {
		c.used.Close()
	}
	if c.current != nil {
		c.current.replay.close()
	}
	if c.image != nil {
		c.image.close()
	}
}
