package folder

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// fetch answers some Fetches, which share the wait for the disk.
//
// A file that the host writes meanwhile is given as a reader on the host would find it, under the version that it had before.
// That version is then out of date, so a Listing follows.
func (s *server) fetch(ctx context.Context, questions []foldermsg.Fetch) error {
	if err := s.fetchNeighbours(ctx, questions); err != nil { // first, since no answer may be older than a listing that comes before it
		return err
	}
	size, end := takeBatch(len(questions))
	defer end()
	for some := range slices.Chunk(questions, size) {
		if err := s.fetchBatch(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) fetchBatch(ctx context.Context, questions []foldermsg.Fetch) error {
	var readings []*reading
	var asked []foldermsg.Fetch
	for _, q := range questions {
		r := s.beginFetch(q)
		switch {
		case r.err == nil && s.awaitsProgram(q, s.chipID(r.status)):
			r.close()
		case r.err == nil && !r.reused && (r.size() > largeFile || s.folder.Sparse) && forBatches.take(readingCost):
			s.beginLargeFetch(ctx, largeFetch{question: q, reading: r})
		default:
			r.secured = r.reused && s.takeProgram(s.chipID(r.status), s.versionOf(r.status)) != nil
			readings, asked = append(readings, r), append(asked, q)
		}
	}
	return s.fetchNow(ctx, asked, readings)
}

func (s *server) beginFetch(q foldermsg.Fetch) *reading {
	f, name, err := s.findOpened(q.File)
	if err == nil && !f.isRegular() {
		err = unix.ESTALE
	}
	r := s.begin(f)
	r.name, r.err, r.isOpen = name, err, s.handles.open[q.File.Handle] != nil
	s.noteUse(name)
	return r
}

// fetchNow closes the readings.
func (s *server) fetchNow(ctx context.Context, questions []foldermsg.Fetch, readings []*reading) error {
	failure := s.copyIn(readings)
	if failure == nil {
		failure = s.secure(ctx, readings)
	}
	err := ctx.Err()
	for i, r := range readings {
		if err == nil {
			r.err = cmp.Or(r.err, ofStore(failure))
			err = s.answerFetch(ctx, questions[i], r)
		}
		r.close()
	}
	return err
}

func (s *server) answerFetch(ctx context.Context, q foldermsg.Fetch, r *reading) error {
	answer, err := foldermsg.Fetched{Question: q.Question}, r.err
	if err == nil {
		answer.Stat, err = s.describe(r.fd, "", r.status)
		s.findGaps(r)
		r.giveContent(&answer.Stat)
	}
	if err != nil && err != unix.ESTALE && err != unix.EACCES {
		answer.Note = fmt.Sprintf("%s could not be read for the job: %v", s.hostPath(q.File.Path), err)
	}
	if failure, is := err.(storeError); is {
		answer.Setback = s.setbackOf(failure)
		s.explainWait("waiting for the store to take %s: %v", s.hostPath(q.File.Path), failure)
	}
	answer.Errno = errnoOf(err)
	return cmp.Or(s.noteRestless(ctx), s.send(ctx, answer))
}

// largeFile is the size beyond which a file is copied while the server goes on with other jobs' work. So is any file of a
// sparse folder, whose many jobs each wait for one.
const largeFile = 16 << 20

type largeFetch struct {
	question foldermsg.Fetch
	program  foldermsg.FileID // in its place: see fetchProgram
	*reading
}

// close gives back the room that was taken for it.
func (l largeFetch) close() {
	l.reading.close()
	giveBack(readingCost)
}

// beginLargeFetch follows the taking of readingCost.
func (s *server) beginLargeFetch(ctx context.Context, l largeFetch) {
	contents, on, copied := s.config.Contents, s.systems.of(l.status), s.copied
	s.largeFetches++
	s.copying.Go(func() {
		l.err = l.copy(ctx, func(f *os.File) (image.Entry, error) { return contents.PutSecure(ctx, f) }, on)
		select {
		case copied <- l:
		case <-ctx.Done():
			l.close()
		}
	})
}

// endLargeFetch copies the file again if it has changed meanwhile, since the chip may have been told of that.
func (s *server) endLargeFetch(ctx context.Context, l largeFetch) error {
	defer l.close()
	s.largeFetches--
	now, err := s.systems.stat(l.fd, "")
	l.err = cmp.Or(l.err, err)
	if l.program != (foldermsg.FileID{}) {
		return s.endProgram(ctx, l, now.version == l.version)
	}
	if l.err == nil && now.version != l.version {
		return s.fetchNow(ctx, []foldermsg.Fetch{l.question}, []*reading{s.beginFetch(l.question)})
	}
	s.noteCopies([]*reading{l.reading})
	return s.answerFetch(ctx, l.question, l.reading)
}
