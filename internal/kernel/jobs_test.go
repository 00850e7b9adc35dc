package kernel_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
)

func tell(client *sim.Client, m any) { client.Send(codec.Append(nil, m)) }

func hear(client *sim.Client) (any, error) {
	payload, err := client.Recv()
	if err != nil {
		return nil, err
	}
	m, err := codec.Decode(payload)
	if _, asked := m.(message.AwaitOutput); asked { // at once, so that the job may get ahead of its output
		tell(client, message.OutputWritten{})
	}
	return m, err
}

// ask opens a conversation with kernel 0, and returns the first answer.
func ask(chip *sim.Chip, request any) (*sim.Client, any, error) {
	client, err := chip.Attach(0, sim.AnyInstance)
	if err != nil {
		return nil, nil, err
	}
	tell(client, request)
	answer, err := hear(client)
	return client, answer, err
}

// haul is all that one client has had of a job.
type haul struct {
	output  []byte
	offsets [message.Streams]int64
	status  int
	done    bool
}

// follow acts as the job's client for at most so many messages.
func (h *haul) follow(client *sim.Client, messages int) error {
	for ; messages > 0 && !h.done; messages-- {
		m, err := hear(client)
		switch m := m.(type) {
		case nil:
			return err
		case message.Refused:
			return errors.New(m.Reason)
		case message.Credit:
			tell(client, message.Data{Stream: message.Stdin, Bytes: []byte("word\n")})
		case message.Data:
			h.output = append(h.output, m.Bytes...)
			h.offsets[m.Stream] += int64(len(m.Bytes))
			tell(client, message.Credit{Stream: m.Stream, Bytes: len(m.Bytes), Offset: h.offsets[m.Stream]})
		case message.Exited:
			h.status = m.Status()
		case message.Done:
			h.done = true
		}
	}
	return nil
}

// Clients die at random places, also after the job's last word, while instances fail. Each is given the same from the start.
func TestAJobOutlivesClientsAndInstances(t *testing.T) {
	t.Parallel()
	const kernels, lines = 3, 600
	guest := compile(t, "testdata/talker.c")
	var want strings.Builder
	for line := range lines {
		fmt.Fprintf(&want, "%0*d\n", 1+line%7*1000, line)
	}
	eachSeed(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0), Lossy: seed%2 == 0})
		defer chip.Close()
		random := rand.New(rand.NewPCG(seed, 1))
		folder, err := serveFolder(chip)
		if err != nil {
			return err
		}
		client, _, err := ask(chip, guest.withFolder(message.Start{Args: []string{"/guest", fmt.Sprint(lines)}, Lasting: true, Detached: seed%3 == 0}))
		if err != nil {
			return err
		}
		attach := message.Attach{Job: message.JobOf(client.Peer(), 0, kernels), InOrder: true}
		chip.Chaos(3 * time.Second)
		for whole := 0; whole < 2; {
			client.Die()
			if err := chip.RunFor(time.Duration(random.IntN(3000>>random.IntN(8))) * time.Millisecond); err != nil {
				return err
			}
			var answer any
			client, answer, err = ask(chip, attach)
			if _, attached := answer.(message.Attached); !attached {
				return fmt.Errorf("the answer is %+v (%v)", answer, err)
			}
			var h haul
			if err := h.follow(client, random.IntN(2*lines)); err != nil {
				return err
			}
			if !strings.HasPrefix(want.String(), string(h.output)) || h.done && (len(h.output) != want.Len() || string(folder.read("said")) != "word\n" || h.status != 7) {
				return fmt.Errorf("got %d bytes of %d, the file %q and status %d", len(h.output), want.Len(), folder.read("said"), h.status)
			}
			if h.done {
				whole++
			}
		}
		tell(client, message.Collected{})
		if err := client.Close(); err != nil {
			return err
		}
		_, answer, err := ask(chip, attach)
		if refusal, refused := answer.(message.Refused); !refused || refusal.NeverRan {
			return fmt.Errorf("after the job was collected, the answer is %+v (%v)", answer, err)
		}
		return nil
	})
}

// A backup may have a client's very attachment. The client must not go on with what it has had of the history that was given up.
func TestAJobIsResumedOnlyFromWhatItHasDone(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 1, Seed: 1, Factory: compile(t, "testdata/talker.c").factory(1, 0)})
	defer chip.Close()
	first, _, err := ask(chip, message.Start{Args: []string{"/guest", "2"}, Lasting: true})
	if err := errors.Join(err, chip.RunFor(time.Second)); err != nil {
		t.Fatal(err)
	}
	resumes := func(stdout string, m message.Attach) bool {
		m.Job, m.Resumes = message.JobOf(first.Peer(), 0, 1), first.Peer()
		m.Output[message.Stdout], m.Sums[message.Stdout] = int64(len(stdout)), message.Sum(0).With([]byte(stdout))
		_, answer, err := ask(chip, m)
		if refusal, refused := answer.(message.Refused); err != nil || refused && !strings.Contains(refusal.Reason, "backup") {
			t.Fatalf("the answer is %+v (%v)", answer, err)
		}
		greeting, attached := answer.(message.Attached)
		if attached && greeting.Sums != m.Sums {
			t.Errorf("after %d bytes the sums are %v, and not %v", len(stdout), greeting.Sums, m.Sums)
		}
		return attached
	}
	written := fmt.Sprintf("0\n%01001d\n", 1) // it now waits for input
	for what, wrong := range map[string]bool{
		"none of the output":  !resumes("", message.Attach{}),
		"some of it":          !resumes(written[:5], message.Attach{}),
		"all of it":           !resumes(written, message.Attach{}),
		"other output":        resumes("1\n", message.Attach{}),
		"more output":         resumes(written+"2\n", message.Attach{}),
		"an end":              resumes(written, message.Attach{Exited: &message.Exited{Code: 7}}),
		"input that was lost": resumes(written, message.Attach{InputGone: 1}),
	} {
		if wrong {
			t.Errorf("a client that has had %s gets the wrong answer", what)
		}
	}
}

// The request of a client that was stopped may never have come. It may ask again though later jobs have been discarded, but never for one that ran.
func TestOnlyAJobThatNeverRanMayBeAskedForAgain(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 1, Seed: 1, Factory: compile(t, "testdata/talker.c").factory(1, 0)})
	defer chip.Close()
	answerTo := func(request any) (message.JobID, any) {
		client, answer, err := ask(chip, request)
		if err := errors.Join(err, client.Close()); err != nil {
			t.Fatal(err)
		}
		return message.JobOf(client.Peer(), 0, 1), answer
	}
	neverRan := func(id message.JobID) bool {
		_, answer := answerTo(message.Attach{Job: id})
		refusal, refused := answer.(message.Refused)
		if !refused {
			t.Fatalf("the answer for job %d is %+v", id, answer)
		}
		return refusal.NeverRan
	}
	unborn, _ := answerTo(message.Kill{})
	var ran []message.JobID
	for range 150 { // in pairs, the later first, and more than are remembered one by one
		start := message.Start{Args: []string{"/guest", "0"}, Lasting: true, Detached: true}
		first, _ := answerTo(start)
		second, _ := answerTo(start)
		for _, id := range []message.JobID{second, first} {
			answerTo(message.Kill{Job: id, Discard: true})
		}
		if ran = append(ran, first, second); len(ran) <= 200 && !neverRan(unborn) {
			t.Fatalf("after %d other jobs, one that never came may not be asked for again", len(ran))
		}
	}
	if i := slices.IndexFunc(ran, neverRan); i >= 0 {
		t.Errorf("job %d has run, and may be asked for again", ran[i])
	}
	if neverRan(unborn) {
		t.Error("the rest of n297 is gone: take it out of the README's known issues")
	} else {
		t.Log("fails as expected (n297): after 300 other jobs, one that never came is refused")
	}
}

// No finished job is dropped to make room. The new one is refused.
func TestFinishedJobsAreBounded(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/talker.c")
	chip := sim.New(sim.Options{Kernels: 1, Seed: 1, Factory: guest.factory(1, 0)})
	defer chip.Close()
	answerTo := func(request any) (message.JobID, any) {
		client, answer, err := ask(chip, request)
		if err := errors.Join(err, client.Close()); err != nil {
			t.Fatal(err)
		}
		return message.JobOf(client.Peer(), 0, 1), answer
	}
	start := message.Start{Args: []string{"/guest", "0"}, Lasting: true, Detached: true}
	var ids []message.JobID
	for range message.MostFinished {
		id, _ := answerTo(start)
		if _, answer := answerTo(message.Kill{Job: id}); answer != (message.Killed{}) {
			t.Fatalf("the answer to killing job %d is %+v", id, answer)
		}
		ids = append(ids, id)
	}
	unborn, answer := answerTo(start)
	if refusal, _ := answer.(message.Refused); !strings.Contains(refusal.Reason, "256 finished jobs") {
		t.Fatalf("the answer to one job too many is %+v", answer)
	}
	if _, answer := answerTo(message.Kill{Job: ids[0], Discard: true}); answer != (message.Killed{Already: true}) {
		t.Fatalf("the answer to discarding the oldest is %+v", answer)
	}
	// A client that never heard an answer may start its job again only if that cannot have run.
	for id, neverRan := range map[message.JobID]bool{ids[0]: false, unborn: true} {
		_, answer := answerTo(message.Attach{Job: id})
		if refusal, refused := answer.(message.Refused); !refused || refusal.NeverRan != neverRan {
			t.Errorf("the answer for job %d is %+v", id, answer)
		}
	}
	if _, answer := answerTo(start); !reflect.DeepEqual(answer, message.Attached{Lookahead: message.Lookahead{Marks: []message.Mark{{}}}}) {
		t.Errorf("with room again, the answer is %+v", answer)
	}
}
