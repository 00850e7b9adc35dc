package hostnet

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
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

func (c Chip) FaultsFile() string { return filepath.Join(c.State, "faults.json") }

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
	err := ReplaceJSON(chip.FaultsFile(), f)
	if err == nil {
		Announce(chip)
	}
	return err
}

// ReplaceJSON writes a file that need not outlive a boot.
func ReplaceJSON(path string, v any) error {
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
	for id := TheExchange; id < chip.Size(); id++ {
		if !chip.IsLocal(id) {
			continue
		}
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			// One that is dead reads the file when it starts, and one that is paused finds this call.
			_, _ = chip.Ask(ctx, id, RoleFaults)
		})
	}
	wg.Wait()
}

// CurrentFaults returns the faults in force.
func CurrentFaults(chip Chip) (Faults, error) {
	var f Faults
	text, err := os.ReadFile(chip.FaultsFile())
	if os.IsNotExist(err) {
		return f, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	return f, err
}
