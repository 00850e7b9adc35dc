package chipfiles

import (
	"bytes"
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"rookery/internal/storage/archive"
)

// One proxy mostly waits: for a commit, for pages from other kernels, and for the sink. So several read runs of files side by side.

const (
	runBytes    = 8 << 20
	mostReaders = 6
	// recordsAhead bounds what a reader keeps of a run whose turn has not come.
	recordsAhead = 1024
	bytesAhead   = 2 * runBytes
)

// A Launcher runs another proxy on the chip, for as long as use takes. They are numbered from 1.
type Launcher func(number int, use func(*Proxy) error) error

// A run is some files that follow each other.
type run struct {
	files   []*file
	size    int64
	records chan proto.Message
}

func splitIntoRuns(files []*file) (runs []*run) {
	for _, f := range files {
		if len(runs) == 0 || runs[len(runs)-1].size >= runBytes {
			runs = append(runs, new(run))
		}
		r := runs[len(runs)-1]
		r.files, r.size = append(r.files, f), r.size+min(f.Size, f.Blocks*512)+bytesPerName
	}
	for _, r := range runs {
		room := recordsAhead
		if r.size > bytesAhead {
			room = bytesAhead / maxTransfer
		}
		r.records = make(chan proto.Message, room)
	}
	return runs
}

// readRuns gives a sink the records of all runs, in order. Reader n has every n-th, and keeps at most one that it has finished.
func (p *Proxy) readRuns(runs []*run, launch Launcher, sink archive.Sink) error {
	ctx, fail := context.WithCancelCause(context.Background())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer fail(nil)
	turns := make([]chan struct{}, min(len(runs), mostReaders))
	for n := range turns {
		turns[n] = make(chan struct{}, 1)
		read := func(p *Proxy) error {
			p.roams = true
			for i := n; i < len(runs); i += len(turns) {
				if err := p.readRun(runs[i].files, queue{ctx, runs[i].records}); err != nil {
					return err
				}
				close(runs[i].records)
				select {
				case turns[n] <- struct{}{}:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			return nil
		}
		readers.Go(func() {
			var err error
			if n == 0 {
				err = read(p)
			} else {
				err = launch(n, read)
			}
			if err != nil {
				fail(err)
			}
		})
	}
	for i, r := range runs {
		if err := (queue{ctx, r.records}).drainTo(sink); err != nil {
			return err
		}
		select {
		case <-turns[i%len(turns)]:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// A queue is the Sink of a reader.
type queue struct {
	ctx     context.Context
	records chan proto.Message
}

func (q queue) Put(record proto.Message) error {
	if data, isData := record.(*archive.Data); isData {
		data.Bytes = bytes.Clone(data.Bytes) // they are in the proxy's buffer
	}
	select {
	case q.records <- record:
		return nil
	case <-q.ctx.Done():
		return context.Cause(q.ctx)
	}
}

func (q queue) drainTo(sink archive.Sink) error {
	for {
		select {
		case record, more := <-q.records:
			if !more {
				return nil
			}
			if err := sink.Put(record); err != nil {
				return err
			}
		case <-q.ctx.Done():
			return context.Cause(q.ctx)
		}
	}
}
