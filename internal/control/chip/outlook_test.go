package chip

import (
	"os"
	"sync"
	"testing"
	"time"

	"rookery/internal/replication/instance"
)

// watchedHosts has three hosts, of which some answer, and no instance that runs.
func watchedHosts(t *testing.T, open int) []*Chip {
	return rpcServers(t, 3, open, func(c *Chip) { check(t, os.WriteFile(c.Path("chip.json"), nil, 0o600)) })
}

func TestOneLookServesEveryClient(t *testing.T) {
	host := watchedHosts(t, 3)[0]
	first := host.nextOutlook(t.Context(), outlook{}, nil)
	var clients sync.WaitGroup
	for i := range 40 {
		client := host
		if i%2 == 0 {
			client = outsider(t, host)
		}
		clients.Go(func() {
			o := client.nextOutlook(t.Context(), outlook{}, nil)
			if isHosts := o.At.Equal(first.At) || o.Turn > first.Turn; !isHosts && time.Since(first.At) < queryTimeout {
				t.Errorf("client %d has looked for itself", i)
			}
			if len(o.Holdup.Kernels) != 3 {
				t.Errorf("client %d sees %+v", i, o)
			}
		})
	}
	clients.Wait()
	last, err := host.readOutlook()
	if check(t, err); last.Turn-first.Turn > uint(time.Since(first.At)/surveyPeriod) {
		t.Errorf("the host has looked %d times", last.Turn)
	}
}

func TestALookThatWasNeverFinishedIsLeftToAnother(t *testing.T) {
	host := watchedHosts(t, 3)[0]
	for _, due := range []time.Duration{-time.Second, time.Hour} { // the second is from before the clock was set back
		host.writeOutlook(outlook{Due: time.Now().Add(due)})
		if o := host.nextOutlook(t.Context(), outlook{}, nil); !o.Holdup.Holds() {
			t.Errorf("with a look that is due in %v, a client sees %+v", due, o)
		}
	}
}

func TestAClientOutsideDoesNotGoByAHostThatReachesNoMajority(t *testing.T) {
	if o, ok := outsider(t, watchedHosts(t, 1)[0]).outlookOfHost(t.Context(), nil); ok {
		t.Errorf("it takes %+v", o)
	}
}

func TestAKernelThatWasNotHeardIsNotSaidToBeUnableToRun(t *testing.T) {
	s := Status{
		Kernels:   []KernelStatus{{ID: 0, State: instance.Waiting, Instance: -1}, {ID: 1, State: Leaderless}, {ID: 2, State: Leaderless}},
		Instances: []InstanceStatus{{ID: 0, State: instance.Up}, {ID: 1, State: Paused}, {ID: 2, State: Silent}},
	}
	for id := 1; id < 3; id++ {
		s.Kernels[id].isUnheard = mayRunUnheard([]int{id}, s.Instances)
	}
	const want = "kernels 0-1 cannot run, and kernels 2 do not answer (instances 1 are paused; instances 2 are silent; there is no majority, with 1 of 3)"
	if said := s.Holdup(nil).String(); said != want {
		t.Errorf("it says %q", said)
	}
}
