package check

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"rookery/internal/control/client"
	"rookery/internal/harness/check/wire"
	"rookery/internal/kernel/job/message"
)

// A job outlives its clients. Each one that attaches is owed the whole output once, and the last the job's status.

// desert runs one lasting job after another. Each has some clients that are dropped with no word to the chip, while the
// job has work to do and replies on their way, and then one that sees it to its end. Jobs that have a folder append to a log there.
func (r *run) desert(random *rand.Rand, folder string) {
	const mostDropped, rest = 4, 200 * time.Millisecond
	for first := true; first || !r.ending.Load(); first = false {
		result, err := client.Run(r.ctx, r.chip, client.Job{Args: []string{r.program}, Dir: folder, Lasting: true, Detach: true})
		if err != nil || result.ID == 0 {
			r.fail("a lasting job did not start: %s", describeEnd(result, err, ""))
		}
		r.exitIfOver()
		job := &desertedJob{run: r, id: result.ID, folder: folder}
		for range 1 + random.IntN(mostDropped) {
			job.attach(true)
			r.sleep(time.Duration(random.Int64N(int64(rest))))
		}
		job.attach(false)
		if folder != "" {
			job.checkLog()
		}
	}
}

// A desertedJob is an agent that only works, or only appends.
type desertedJob struct {
	run    *run
	id     message.JobID
	sent   int    // requests
	output []byte // the most that a client has had
	folder string // of the host, or ""
	logged []byte // what it has been asked to append
}

// nextRequests returns what the next client is to send.
func (j *desertedJob) nextRequests() []wire.Request {
	const spins, firstFree = 1 << 20, 3
	work := instruction(wire.Work, spins)
	if j.folder == "" {
		return []wire.Request{work, work, work}
	}
	requests := []wire.Request{request(sysOpenat, cwd, "log", syscall.O_WRONLY|syscall.O_CREAT|syscall.O_APPEND, 0o600)}
	for range 3 {
		record := bytesOf(j.run.unique())
		requests = append(requests, request(sysWrite, firstFree, record, wordSize), work)
		j.logged = append(j.logged, record...)
	}
	return append(requests, request(sysClose, firstFree))
}

// checkLog is for a job that has ended. It removes the log.
func (j *desertedJob) checkLog() {
	path := filepath.Join(j.folder, "log")
	log, _ := os.ReadFile(path) // a file that is missing fails the comparison
	j.run.look(bytes.Equal(log, j.logged), "lasting job %d has appended %x, and the host has %x", j.id, j.logged, log)
	j.run.try(os.Remove(path))
	j.run.expectEmpty(j.folder)
}

// attach gives the job a client, which sends a few requests. If it is to be dropped, that is at the first answer to
// them. They go in one piece, so all have reached the chip by then.
func (j *desertedJob) attach(drop bool) {
	ctx, cancel := context.WithCancel(j.run.ctx)
	defer cancel()
	replySize := binary.Size(wire.Reply{})
	out := &deserter{enough: (j.sent + 1) * replySize, leave: func() {}}
	var batch []byte
	for _, q := range j.nextRequests() {
		q.Number = uint64(j.sent)
		j.sent++
		batch, _ = binary.Append(batch, binary.LittleEndian, &q) // a Request has a fixed size
	}
	var stdin io.Reader = bytes.NewReader(batch)
	if drop {
		silence, end := io.Pipe()
		defer end.Close()
		stdin, out.leave = io.MultiReader(stdin, silence), cancel
	}
	var stderr strings.Builder
	result, err := client.Attach(ctx, j.run.chip, j.id, client.Job{Stdin: stdin, Stdout: out, Stderr: &stderr})
	j.run.exitIfOver()
	got := out.take()
	switch {
	case drop && ctx.Err() == nil, !drop && (err != nil || result.Status != 0 || len(result.Notes) > 0):
		j.run.fail("lasting job %d, attached again, ended: %s", j.id, describeEnd(result, err, stderr.String()))
	case !bytes.HasPrefix(got, j.output):
		j.run.fail("lasting job %d gave a client other output than the one before", j.id)
	case len(got) > j.sent*replySize, !drop && len(got) < j.sent*replySize:
		j.run.fail("lasting job %d gave %d bytes of output, and wrote %d", j.id, len(got), j.sent*replySize)
	}
	for i := range len(got) / replySize {
		var reply wire.Reply
		_, _ = binary.Decode(got[i*replySize:], binary.LittleEndian, &reply) // there are bytes enough
		if int(reply.Number) != i || int(reply.Serial) != i || reply.Damage != 0 {
			j.run.fail("lasting job %d is out of step with its clients, at reply %d", j.id, i)
		}
	}
	j.run.exitIfOver()
	j.output = got
}

// A deserter is the stdout of a client that leaves when it has had enough.
type deserter struct {
	enough int
	leave  func()

	mutex sync.Mutex // a Write may outlast a client that is dropped
	got   []byte
}

func (d *deserter) Write(p []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.got = append(d.got, p...)
	if len(d.got) >= d.enough {
		d.leave()
	}
	return len(p), nil
}

func (d *deserter) take() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return bytes.Clone(d.got)
}
