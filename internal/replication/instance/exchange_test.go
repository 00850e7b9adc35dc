package instance_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
)

// An idle group sends nothing, so only the exchanges can tell the backups that its leader has died.
func TestDeathIsNoticedFromAnotherHost(t *testing.T) {
	c, stops := startHosts(t, 9, 3)
	c.awaitWhole()
	awaitStandIn := func(kernel int) {
		for seats := (replica.Layout{Kernels: 9, Hosts: 3}).Seats(kernel); ; seats[1], seats[2] = seats[2], seats[1] {
			status, err := instance.Query(c.ctx, c.Chip, seats[1])
			c.must(err)
			for _, k := range status.Kernels {
				if k.ID == kernel {
					return
				}
			}
		}
	}
	for _, kernel := range []int{1, 4} { // so that the backups have heard from them
		a := c.attach(kernel, kernel)
		_, err := call(c.ctx, a, toy.Job{})
		c.must(errors.Join(err, a.Close()))
	}
	time.Sleep(time.Second) // for the leaders to say that they will be quiet
	c.kill(1)
	awaitStandIn(1)
	stops[1]() // the exchange goes, and takes no leave for instance 4
	awaitStandIn(4)
}

func TestAHostsFilesDoNotGrowWithPairsOfInstances(t *testing.T) {
	const kernels, hosts = 30, 3
	openFiles := func() int {
		entries, _ := os.ReadDir("/proc/self/fd")
		return len(entries)
	}
	before := openFiles()
	c, _ := startHosts(t, kernels, hosts)
	c.awaitWhole()
	_, err := call(c.ctx, c.attach(0, 0), toy.Job{Hops: 2000})
	c.must(err)
	// This process is all the hosts, and also has a handle on each instance.
	if opened, most := openFiles()-before, kernels*4+hosts*hosts*6+20; opened > most {
		t.Errorf("the hosts have %d files open, and should need no more than %d", opened, most)
	}
}
