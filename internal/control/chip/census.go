package chip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"rookery/internal/storage/sieve"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// A census finds which files of the store a chip still needs, so that the rest can be freed. Those are the files whose hashes occur in
// what its kernels know (replica.FileCensus), those that anybody holds (holding.go), and the files of any of them that is a tree.
// It needs every instance, and any fault ends it with nothing lost. spec/census is the model.
//
// Any host may take one. It talks to each host, and each host to its instances. A step begins when all have done the last.

type censusStep string

const (
	// listFiles has a host begin to review its claim, and tell what is in that.
	listFiles censusStep = "list"
	// saveFirst has the kernels saved, and listened to. A host also tells what is held.
	saveFirst censusStep = "save"
	// awaitFirst waits until all seats have those checkpoints, and sifts them meanwhile.
	awaitFirst censusStep = "await"
	// saveAgain is answered with all that has been found.
	saveAgain   censusStep = "save again"
	awaitSecond censusStep = "await again"
	// stopStocking keeps a host from fetching from another what it has itself just dropped.
	stopStocking censusStep = "stop stocking"
	// dropRest has a host and its instances give up all files but some.
	dropRest censusStep = "drop"

	// siftAsItIs and tellFound are the steps of findNeeds, which saves and drops nothing.
	siftAsItIs censusStep = "sift"
	tellFound  censusStep = "tell"

	// rest is no part of a census, and its caller's only step: see rest.go.
	rest censusStep = "rest"
)

// A censusMessage asks for a step, or answers that.
type censusMessage struct {
	Step censusStep `json:",omitempty"`
	// Version is that of the Layout, which must stay the same on all hosts.
	Version int         `json:",omitempty"`
	Files   store.Needs `json:",omitempty"`
	Found   sieve.Found `json:",omitempty"`
	// Checkpoints has an index for each kernel.
	Checkpoints map[int]uint64 `json:",omitempty"`
	// Freed is in bytes.
	Freed int64  `json:",omitempty"`
	Error string `json:",omitempty"`
}

// A party is a host or an instance, as one who asks it for steps sees it.
type party struct {
	name    string
	conn    net.Conn
	answers *json.Decoder
}

// meet waits until the other end of a connection is ready for steps. That is closed when ctx is done.
func meet(ctx context.Context, name string, conn net.Conn) (party, error) {
	context.AfterFunc(ctx, func() { conn.Close() })
	p := party{name, conn, json.NewDecoder(impatient{conn})}
	_, err := p.answer()
	return p, err
}

func (p party) answer() (m censusMessage, err error) {
	if err = p.answers.Decode(&m); err != nil {
		return m, fmt.Errorf("%s does not answer: %w", p.name, err)
	} else if m.Error != "" {
		return m, fmt.Errorf("%s: %s", p.name, m.Error)
	}
	return m, nil
}

// askAll has all parties do a step, and adds up their answers. If one fails, it hangs up on all.
func askAll(parties []party, step censusMessage) (sum censusMessage, failure error) {
	sum = censusMessage{Files: store.Needs{}, Found: sieve.Found{}, Checkpoints: map[int]uint64{}}
	question, err := json.Marshal(step)
	if err != nil {
		return sum, err
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range parties {
		asking.Go(func() {
			go p.conn.Write(question) // a failure shows in the answer
			m, err := p.answer()
			mu.Lock()
			defer mu.Unlock()
			sum.Files.Add(m.Files)
			maps.Copy(sum.Found, m.Found)
			maps.Copy(sum.Checkpoints, m.Checkpoints)
			if sum.Freed += m.Freed; err != nil && failure == nil {
				for _, other := range parties {
					other.conn.Close()
				}
				failure = err
			}
		})
	}
	asking.Wait()
	return sum, failure
}

// takePart is the other end. It returns when the caller has hung up, which also ends a step's context, or when a step has failed.
func takePart(ctx context.Context, conn io.ReadWriter, do func(context.Context, censusMessage) (censusMessage, error)) {
	ctx, cancel := context.WithTimeout(ctx, censusLimit)
	defer cancel()
	steps := make(chan censusMessage, 1)
	go func() {
		defer cancel()
		for questions := json.NewDecoder(conn); ; {
			var step censusMessage
			if questions.Decode(&step) != nil || len(steps) > 0 {
				return
			}
			steps <- step
		}
	}()
	for answer := (censusMessage{}); json.NewEncoder(conn).Encode(answer) == nil && answer.Error == ""; {
		select {
		case <-ctx.Done():
			return
		case step := <-steps:
			stop := showLife(conn, nil)
			var err error
			if answer, err = do(ctx, step); err != nil {
				answer = censusMessage{Error: err.Error()}
			}
			stop()
		}
	}
}

// censusLimit is how long a census may take.
const censusLimit = 5 * time.Minute

// FreeUnneeded takes a census, and returns how many bytes that has freed in the stores of all hosts.
func (c *Chip) FreeUnneeded(ctx context.Context) (freed int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	layout := c.Layout()
	var hosts []party
	do := func(step censusMessage, of []party) (sum censusMessage) {
		if step.Version = layout.Version(); err == nil {
			sum, err = askAll(of, step)
		}
		return sum
	}
	files := store.Needs{}
	for _, host := range c.censusHosts() { // in order, so that of two censuses one gets them all
		p, failure := c.callForCensus(ctx, host)
		if failure != nil {
			return 0, failure
		}
		if files.Add(do(censusMessage{Step: listFiles}, []party{p}).Files); err != nil {
			return 0, err
		}
		hosts = append(hosts, p)
	}
	first := do(censusMessage{Step: saveFirst, Files: files}, hosts)
	do(censusMessage{Step: awaitFirst, Checkpoints: first.Checkpoints}, hosts)
	second := do(censusMessage{Step: saveAgain}, hosts)
	do(censusMessage{Step: awaitSecond, Checkpoints: second.Checkpoints}, hosts)
	do(censusMessage{Step: stopStocking}, hosts)
	needed := files.Where(second.Found.Has)
	needed.Add(first.Files)
	freed = do(censusMessage{Step: dropRest, Files: needed}, hosts).Freed
	return freed, err
}

func (c *Chip) censusHosts() []int {
	if len(c.Hosts) == 0 {
		return []int{c.Here}
	}
	return c.Layout().Members()
}

func (c *Chip) callForCensus(ctx context.Context, host int) (party, error) {
	if len(c.Hosts) == 0 {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			c.takePartAsHost(ctx, far)
		}()
		return meet(ctx, "the census", near)
	}
	conns, failed := make(chan net.Conn, 1), make(chan error, 1)
	go func() {
		failed <- c.peers().call(ctx, host, rpc{Verb: census}, func(conn net.Conn) error {
			conns <- conn
			<-ctx.Done()
			return nil
		})
	}()
	select {
	case conn := <-conns:
		return meet(ctx, "host "+c.HostName(host), conn)
	case err := <-failed:
		return party{}, errors.Join(err, ctx.Err())
	}
}

// keepFreeing takes a census whenever one is due, and keeps the store within its bounds.
func (c *Chip) keepFreeing(ctx context.Context) {
	// Unless files come very fast or the disk is short, censuses take at most one part in restShare of the time.
	const lookEvery, trimEvery, restShare = 3 * time.Second, 10 * time.Minute, 20
	tally := c.newTally()
	failures, trimmed, rested := 0, time.Now(), time.Now()
	for pause := lookEvery; wait.Sleep(ctx, pause) && c.IsDescribed(); {
		if pause = lookEvery; time.Since(trimmed) > trimEvery {
			if trimmed = time.Now(); c.Store.TakeTrimTurn() {
				c.Store.TrimInTurn()
			}
		}
		claim, err := c.StoreClaim()
		if err != nil || errors.Is(tally.Merge(claim), store.ErrUnderReview) || !c.isCensusDue(claim, &tally, time.Now().After(rested)) {
			continue
		}
		began := time.Now()
		if freed, err := c.FreeUnneeded(ctx); err != nil {
			log.Printf("nothing can be freed in the store just now: %v", err)
			pause += rand.N(lookEvery << failures)
			failures = min(failures+1, 6)
		} else {
			log.Printf("a census has freed %d MiB in %v", freed>>20, time.Since(began).Round(time.Millisecond))
			failures, rested = 0, began.Add(restShare*time.Since(began))
		}
	}
}

func (c *Chip) newTally() store.Tally { return store.Tally{Image: c.Image, GrewAt: time.Now()} }

// isCensusDue weighs what one might free against its cost, which is two checkpoints of each kernel.
func (c *Chip) isCensusDue(claim store.Claim, tally *store.Tally, isRested bool) bool {
	const (
		leastGrowth, growthPerKernel = 64 << 20, 8 << 20
		// Less than that is still worth a census once nothing more has come for a while. What the last one kept is looked at again too.
		worthwhile, quiet, again = 8 << 20, time.Minute, time.Hour
	)
	counted, kept := claim.LastCount()
	growth, isQuiet := tally.Weight-kept, time.Since(tally.GrewAt) > quiet
	enough := max(leastGrowth, kept/4, int64(c.Kernels())*growthPerKernel)
	switch {
	case growth >= max(worthwhile, min(4*enough, int64(c.Store.Room()/4))):
		return true
	case !isRested || !claim.IsKnown():
		return isRested && isQuiet
	}
	return growth >= enough || isQuiet && growth >= enough/8 || tally.Weight >= worthwhile && time.Since(counted) > again
}
