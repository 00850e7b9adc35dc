package instance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"rookery/internal/replication/hostnet"
)

// CPUProfile is the name of the profile that takes time. The others are runtime/pprof's, such as "goroutine".
const CPUProfile = "profile"

type profileRequest struct {
	Name     string
	Duration time.Duration
}

type profileAnswer struct {
	Data    []byte
	Failure string
}

// Profile returns one of Go's profiles of instance id, as `go tool pprof` reads it. Only CPUProfile uses duration.
func Profile(ctx context.Context, chip hostnet.Chip, id int, name string, duration time.Duration) ([]byte, error) {
	request, err := json.Marshal(profileRequest{name, duration})
	if err != nil {
		return nil, err
	}
	frame, err := chip.Ask(ctx, id, hostnet.RoleProfile, request)
	if err != nil {
		return nil, err
	}
	var answer profileAnswer
	if err = json.Unmarshal(frame, &answer); answer.Failure != "" {
		err = fmt.Errorf("instance %d: %s", id, answer.Failure)
	}
	return answer.Data, err
}

// stopSamplingHeap undoes a cost that merely linking runtime/pprof brings, unless the user has asked for it.
// Sampling gains a profile of the heap, and is off because every instance would pay for it while nobody looks; how much was not
// measured. Set GODEBUG=memprofilerate=524288 to find where an instance's memory goes. See journal/looking-in.md.
func stopSamplingHeap() {
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = 0
	}
}

func (n *network) serveProfile(c *conn, frame []byte) {
	var request profileRequest
	if json.Unmarshal(frame, &request) != nil {
		n.drop(c)
		return
	}
	n.answerAside(c, func(caller *os.File) []byte {
		var data bytes.Buffer
		var answer profileAnswer
		if err := request.take(&data, caller); err != nil {
			answer.Failure = err.Error()
		}
		answer.Data = data.Bytes()
		text, _ := json.Marshal(answer)
		return text
	})
}

func (r profileRequest) take(data *bytes.Buffer, caller *os.File) error {
	switch profile := pprof.Lookup(r.Name); {
	case r.Name == CPUProfile:
		if err := pprof.StartCPUProfile(data); err != nil {
			return fmt.Errorf("%w: wait for that profile to end", err)
		}
		defer pprof.StopCPUProfile()
		if err := caller.SetReadDeadline(time.Now().Add(r.Duration)); err != nil {
			return err
		}
		_, _ = caller.Read(make([]byte, 1)) // until the time is up or the caller leaves
		return nil
	case r.Name == "goroutine":
		return profile.WriteTo(data, 0)
	case r.Name != "heap" && r.Name != "allocs":
		return fmt.Errorf("there is no profile %q: ask for profile, goroutine, heap or allocs", r.Name)
	case runtime.MemProfileRate == 0:
		return errors.New("its heap is not sampled: bring the chip up with GODEBUG=memprofilerate=524288")
	default:
		runtime.GC()
		return profile.WriteTo(data, 0)
	}
}
