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

// Faults is the state of the network between instances, and of the hosts' clocks and disks. The zero value is healthy.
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
	// SlowDisks adds to each sync on a host, and FullDisks lists those on which instances find no room.
	SlowDisks map[int]time.Duration `json:"slow_disks,omitempty"`
	FullDisks []int                 `json:"full_disks,omitempty"`
	// SlowNetworks adds to the round trips between a host and the others.
	SlowNetworks map[int]time.Duration `json:"slow_networks,omitempty"`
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
		if host != chip.Here && chip.Membership().Concerns(host) {
			wg.Go(func() {
				conn, err := chip.callHost(context.Background(), host, request{Faults: &f})
				if err == nil {
					conn.Close()
				} else if chip.Layout().IsMember(host) {
					errs[host] = err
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
	err := replaceJSON(chip.faultsFile(), f)
	if err == nil {
		Announce(chip)
	}
	return err
}

// replaceJSON writes a file that need not outlive a boot.
func replaceJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	next, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = next.Write(text)
	if err = errors.Join(err, next.Close()); err == nil {
		err = os.Rename(next.Name(), path)
	}
	if err != nil {
		os.Remove(next.Name())
	}
	return err
}

// Announce has this host's instances and its exchange read the faults, the membership and the advice again. It returns when all
// that answer have.
func Announce(chip Chip) {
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
	n.loadMembership()
	faults, err := CurrentFaults(n.cfg.Chip)
	if err != nil {
		log.Printf("cannot read %s, so the faults stay as they were: %v", n.cfg.Chip.faultsFile(), err)
		return
	}
	n.filter = filter{Delay: faults.Delay, skew: faults.Skew[n.cfg.Chip.Here], broken: faults.Links}
	injected.load(faults, n.cfg.Chip)
	if len(faults.Cuts)+len(faults.Mute)+len(faults.Links)+len(n.advice.Shunned) == 0 {
		return
	}
	for id := range n.cfg.Chip.mostInstances() {
		parts := func(set []int) bool { return slices.Contains(set, id) != slices.Contains(set, n.cfg.ID) }
		shunned := slices.Contains(n.advice.Shunned, n.cfg.Chip.HostOf(id))
		n.filter.cutOff = append(n.filter.cutOff, shunned || slices.ContainsFunc(faults.Cuts, parts))
		n.filter.isMuted = append(n.filter.isMuted, slices.Contains(faults.Mute, id))
	}
}
