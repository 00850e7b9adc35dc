package instance

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// Faults is the state of the network between instances, and of the hosts' clocks. The zero value is healthy.
// Clients reach every instance regardless, unless no way is left between their host and its own.
type Faults struct {
	// Cuts lists sets of instances. Traffic between a member of a set and a non-member is dropped.
	Cuts [][]int `json:"cuts,omitempty"`
	// Mute lists instances that hear the others but are not heard: a one-way cut.
	Mute []int `json:"mute,omitempty"`
	// Links are broken between two instances, and HostLinks between two hosts, by their places in Hosts.
	Links     []Link `json:"links,omitempty"`
	HostLinks []Link `json:"host_links,omitempty"`
	// Delay is added to every message.
	Delay time.Duration `json:"delay,omitempty"`
	// Skew is added to the clock of each host, by its place in Hosts. A chip with no Hosts is on host 0.
	Skew map[int]time.Duration `json:"skew,omitempty"`
}

// Link is one direction between two instances, or two hosts.
type Link struct {
	From int `json:"from"`
	To   int `json:"to"`
}

func (c Chip) faultsFile() string { return filepath.Join(c.State, "faults.json") }

// SetFaults replaces the faults in force, for instances that run now and for those that start or
// wake later. It returns when all that answer have applied them.
func SetFaults(chip Chip, f Faults) error {
	errs := make([]error, len(chip.Hosts)+1)
	var wg sync.WaitGroup
	for host := range chip.Hosts {
		if host != chip.Here {
			wg.Go(func() {
				conn, err := chip.callHost(context.Background(), host, request{Faults: &f})
				if errs[host] = err; err == nil {
					conn.Close()
				}
			})
		}
	}
	if chip.Here != Outside {
		errs[len(chip.Hosts)] = setLocalFaults(chip, f)
	}
	wg.Wait()
	return errors.Join(errs...)
}

func setLocalFaults(chip Chip, f Faults) error {
	text, err := json.Marshal(f)
	if err != nil {
		return err
	}
	next, err := os.CreateTemp(chip.State, "faults.*")
	if err != nil {
		return err
	}
	_, err = next.Write(text)
	if err = errors.Join(err, next.Close()); err == nil {
		err = os.Rename(next.Name(), chip.faultsFile())
	}
	if err != nil {
		os.Remove(next.Name())
		return err
	}
	var wg sync.WaitGroup
	for id := theExchange; id < chip.Size(); id++ {
		if !chip.IsLocal(id) {
			continue
		}
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			// One that is dead reads the file when it starts, and one that is paused finds this call.
			_, _ = chip.ask(ctx, id, roleFaults)
		})
	}
	wg.Wait()
	return nil
}

// CurrentFaults returns the faults in force.
func CurrentFaults(chip Chip) (Faults, error) {
	var f Faults
	text, err := os.ReadFile(chip.faultsFile())
	if os.IsNotExist(err) {
		return f, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	return f, err
}

// filter is the faults as one instance applies them, to what it sends and to what it receives.
type filter struct {
	Delay, skew     time.Duration
	cutOff, isMuted []bool // by instance; nil on a healthy network
	broken          []Link
}

func (f *filter) passes(from, to int) bool {
	return f.cutOff == nil || !f.isMuted[from] && !f.cutOff[from] && !f.cutOff[to] && !slices.Contains(f.broken, Link{from, to})
}

func (n *network) loadFaults() {
	faults, err := CurrentFaults(n.cfg.Chip)
	if err != nil {
		log.Printf("cannot read %s, so the faults stay as they were: %v", n.cfg.Chip.faultsFile(), err)
		return
	}
	n.filter = filter{Delay: faults.Delay, skew: faults.Skew[n.cfg.Chip.Here], broken: faults.Links}
	if len(faults.Cuts)+len(faults.Mute)+len(faults.Links) == 0 {
		return
	}
	for id := range n.cfg.Chip.Size() {
		parts := func(set []int) bool { return slices.Contains(set, id) != slices.Contains(set, n.cfg.ID) }
		n.filter.cutOff = append(n.filter.cutOff, slices.ContainsFunc(faults.Cuts, parts))
		n.filter.isMuted = append(n.filter.isMuted, slices.Contains(faults.Mute, id))
	}
}
