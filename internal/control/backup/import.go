package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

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

// Incomplete reports whether ImportInto has left out the own files of some job.
func (f *File) Incomplete() bool { return len(f.withoutFiles) > 0 }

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
	first, err := importFiles(ctx, c, used, r, f.inventory.Files())
	if err != nil {
		return err
	}
	e, got := Exporter{Source: ThisRelease(c), Say: func(string) {}}, new(archive.Inventory) // the check tells of any loss
	if _, err := e.ReadFiles(ctx, nil, used, got); err != nil {
		return fmt.Errorf("checking the new chip: %w", err)
	}
	if err := f.noteHiddenRoot(ctx, c); err != nil {
		return err
	}
	args := map[message.JobID][]string{}
	for j := first; j != nil; {
		args[message.JobID(j.Id)] = asStrings(j.Args)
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
		jobs = slices.DeleteFunc(jobs, func(j message.Job) bool { return !IsImported(c, j.ID) })
		for i, j := range jobs {
			jobs[i].Args = unabridged(j.Args, args[j.ID])
		}
		_, err = e.readJobs(ctx, jobs, make([]Stamps, len(jobs)), used, got)
	}
	if err == nil {
		err = f.inventory.Check(got, f.withoutFiles...)
	}
	if err != nil {
		return fmt.Errorf("checking the new chip against the archive: %w", err)
	}
	return nil
}

// unabridged returns whole if listed is a beginning of that, or else listed. The more jobs a kernel has, the shorter it lists their arguments.
func unabridged(listed, whole []string) []string {
	last := len(listed) - 1
	if last >= 0 && last < len(whole) && slices.Equal(listed[:last], whole[:last]) && strings.HasPrefix(whole[last], listed[last]) {
		return whole
	}
	return listed
}

// noteHiddenRoot tells the user if another image than the exported chip's hides files that the archive has in /root.
func (f *File) noteHiddenRoot(ctx context.Context, c *chip.Chip) error {
	if slices.Equal(c.Image[:], f.header.ImageHash) || !f.inventory.HasFilesIn("/root") {
		return nil
	}
	return withMaker(ctx, c, 0, client.Job{}, func(p *chipfiles.Proxy, _ message.JobID) error {
		shared, err := p.RootIsShared()
		if err == nil && !shared {
			f.Say("the image has files of its own in /root, so only a job with another --image sees those of the archive there")
		}
		return err
	})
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
		if isRevoked, err := c.WasRevoked(user.PublicKey); err != nil {
			return err
		} else if isRevoked {
			f.Say(fmt.Sprintf("the user %s is left out, since that key has been revoked", user.Name))
		} else if err := client.AddUser(ctx, c, user); err != nil {
			return err
		}
	}
	return nil
}

// importFiles returns the first job, if there is one.
func importFiles(ctx context.Context, c *chip.Chip, volumes []string, r *archive.Reader, count int) (first *archive.Job, _ error) {
	err := runImportProxy(ctx, c, volumes, func(p *chipfiles.Proxy) error {
		w, err := chipfiles.NewWriter(p, spreadOn(c, count))
		counted := chipfiles.CountingSink(w, "writing", count)
		for err == nil {
			var next proto.Message
			next, err = r.Next()
			if first, _ = next.(*archive.Job); first != nil || err == io.EOF {
				return w.Close()
			} else if err == nil {
				err = counted.Put(next)
			}
		}
		return err
	})
	return first, err
}

func spreadOn(c *chip.Chip, files int) *chipfiles.Spread {
	memory := make([]uint64, c.Kernels())
	for kernel := range memory {
		memory[kernel] = uint64(c.Core(kernel).Memory)
	}
	return chipfiles.NewSpread(memory, files)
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
	return withMaker(ctx, c, id, client.Job{}, func(p *chipfiles.Proxy, maker message.JobID) error {
		end, file := message.EndImport{Records: maker}, p.Create("/job/"+message.RecordsName)
		w, err := archive.NewWriter(file, r.Header)
		if err == nil {
			err = w.Put(j)
		}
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
			outcome, isLast := record.(*archive.Outcome)
			if isLast && slices.Contains(f.ended, id) {
				noteEnded(j, outcome, func(string) {}) // Open has said it
			}
			if err = w.Put(record); isLast || err != nil {
				break
			}
		}
		if err != nil {
			return err
		}
		if err := errors.Join(w.Close(), file.Close()); err != nil {
			return err
		}
		l.send(ctx, end)
		_, err = expect[message.Imported](ctx, l)
		return err
	})
}

// withMaker runs the proxy as a job at the anchor of an imported one, to which it is to leave its files.
func withMaker(ctx context.Context, c *chip.Chip, imported message.JobID, job client.Job, use func(p *chipfiles.Proxy, maker message.JobID) error) error {
	job.Name, job.Anchor, job.Cwd = "import-"+rand.Text(), new(imported.Anchor(c.Kernels())), "/"
	name := job.Name
	return RunProxy(c, nil, func(p *chipfiles.Proxy) error {
		if err := p.AwaitStart(); err != nil {
			return err
		}
		maker, err := client.FindJob(ctx, c, name)
		if err != nil {
			return err
		}
		return use(p, maker)
	}, func(program string, stdin io.Reader, stdout io.Writer) error {
		job.Args, job.Stdin, job.Stdout = []string{program}, stdin, stdout
		return runToSuccess(ctx, c, job)
	})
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

// A recordsReader reads the archive of an imported job from its anchor.
type recordsReader struct {
	ctx  context.Context
	link link

	// It has read up to offset. Zeros come from there to next, and after the last Data up to size.
	offset, size int64
	next         message.Data
	done         bool
}

func readRecords(ctx context.Context, l link, request message.ReadRecords) io.Reader {
	l.send(ctx, request)
	return &recordsReader{ctx: ctx, link: l}
}

func (r *recordsReader) Read(into []byte) (int, error) {
	for r.offset >= r.next.Offset && len(r.next.Bytes) == 0 {
		if r.done {
			return 0, io.EOF
		}
		if err := r.receive(); err != nil {
			return 0, err
		}
	}
	size := int(min(int64(len(into)), r.next.Offset-r.offset))
	if size > 0 {
		clear(into[:size])
	} else {
		size = copy(into, r.next.Bytes)
		r.next.Bytes = r.next.Bytes[size:]
	}
	r.offset += int64(size)
	return size, nil
}

func (r *recordsReader) receive() error {
	m, err := r.link.receive(r.ctx)
	switch m := m.(type) {
	case message.Change:
		r.link.send(r.ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()})
		r.size = m.Size // the file comes after its directory
	case message.Data:
		r.link.send(r.ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()})
		r.next = m
	case message.Done:
		if m.Failure != "" || m.Partial {
			return errors.New(cmp.Or(m.Failure, "the chip cannot read the job's results"))
		}
		r.next, r.done = message.Data{Offset: r.size}, true
	}
	return err
}
