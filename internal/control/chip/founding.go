package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// A host with an empty folder cannot tell whether the chip is new or the host is a replacement. Its
// instances may vote at once only in the first case. So each `rookery host` draws a random name for
// itself. The first host founds the chip when every other has answered that it knows of none, and
// records the names that answered. The others adopt that record from whoever has it.
//
// Invariant: a host starts instances only after it has written the record, and they are First only in
// the very process that the record names. So no two processes are ever First for one instance, and a
// chip of which any host remembers anything is never founded again.

// greeting is what a host says of itself.
type greeting struct {
	Process     string
	Here        int
	Description config.Description
	// The image is the chip's, or before there are Founders the one that this host was given.
	Founders  []string
	ImageName string
	Image     image.Hash
	Decrees   []members.Decree
	// HostMemory is that of each of the Founders, or before there are any that of this host.
	HostMemory []config.Bytes
	// Booted is the chip's, or before there are Founders the time by this host's clock.
	Booted int64
	Filed  map[string]string
	Moves  map[int]hostnet.Move
	// Mixed says that a backup has been copied over its folder, or that it cannot tell (starts.go).
	Mixed bool
	// JobBase is the chip's, or before there are Founders the one that this host was given.
	JobBase uint64
	// Succession is the last that the host had recorded when it started. Unfilled is its IsUnfilled.
	Succession Succession `json:",omitzero"`
	Unfilled   bool
	// Archive is the sum of the one that this host was given for a new chip. Filler is the Process that gives the chip its own.
	Archive, Filler string
	// Weights are the chip's first. They come from the Cores of each founder.
	Weights replica.Weights
	Cores   int
	// FounderCores has those of all.
	FounderCores []int
	// Down says that it has been taken down, and is about to end.
	Down bool
	// HasTurn says that it is about to roll, or does (roll.go).
	HasTurn bool `json:",omitempty"`
	// Drained says that a command drains the whole chip, and has reached this host (drain.go).
	Drained bool `json:",omitempty"`
	// GivesUp says that a `give-up` is at work in its folder (succession.go).
	GivesUp bool `json:",omitempty"`
	// Record is its store's, of revoked keys.
	Record record
}

const greetingTimeout = 3 * time.Second

// found waits until there is a record, and returns a greeting that has it.
func (o *rpcServer) found(ctx context.Context, waiting func(string)) (record greeting, err error) {
	c := o.chip.Load()
	stopped := wait.Until(ctx, func() bool {
		var heard []greeting
		var silent []string
		if c.processes().IsDown() {
			err = errTakenDown
			return true
		}
		if heard, silent, err = o.greetAll(ctx); err != nil {
			return true
		}
		if founded := slices.DeleteFunc(slices.Clone(heard), func(g greeting) bool { return g.Founders == nil }); len(founded) > 0 {
			record, _ = mostAgreed(founded)
		} else if len(silent) == 0 && c.Here == 0 && haveOtherArchives(heard) {
			err = errors.New("the hosts have been given different archives with --from: give that to one host, or the same to all")
			return true
		} else if len(silent) == 0 && c.Here == 0 {
			if record = newRecord(heard); !c.succeeds {
				err = c.CheckSpread()
			}
		} else if len(silent) > 0 {
			waiting("waiting for " + strings.Join(silent, "; "))
		}
		return record.Founders != nil
	})
	return record, cmp.Or(stopped, err)
}

// newRecord takes the image of the first host that was given one. The chip boots at the median of the hosts' clocks.
func newRecord(all []greeting) (record greeting) {
	byClock := slices.SortedFunc(slices.Values(all), func(a, b greeting) int { return cmp.Compare(a.Booted, b.Booted) })
	record.Booted = byClock[(len(all)-1)/2].Booted
	sizes := map[int]members.Vitals{}
	for host, g := range all {
		sizes[host] = members.Vitals{Cores: g.Cores}
		record.Description, record.Founders = all[0].Description, append(record.Founders, g.Process)
		record.HostMemory = append(record.HostMemory, g.HostMemory...)
		record.FounderCores = append(record.FounderCores, g.Cores)
		record.JobBase = max(record.JobBase, g.JobBase)
		if record.Filler == "" && g.Archive != "" {
			record.Filler = g.Process
		}
		record.Unfilled = record.Unfilled || g.Unfilled || g.Archive != ""
		if record.ImageName == "" {
			record.ImageName, record.Image = g.ImageName, g.Image
		}
	}
	record.Description.SharesRoot = slices.ContainsFunc(all, func(g greeting) bool { return g.Description.SharesRoot })
	record.Weights = members.Weigh(sizes, "")
	return record
}

// greetAll returns each host's greeting, or the zero one, and why those are missing. It fails on a host
// with which this one could never make a chip.
func (o *rpcServer) greetAll(ctx context.Context) (heard []greeting, silent []string, err error) {
	c := o.chip.Load()
	heard, errs, r := make([]greeting, len(c.Hosts)), make([]error, len(c.Hosts)), c.Membership()
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	_ = parallel.Each(len(c.Hosts), len(c.Hosts), func(host int) error {
		answer := outcome{Greeting: o.greeting()}
		if host != c.Here && !r.Concerns(host) { // its machine may serve another chip by now
			answer, errs[host] = outcome{}, fmt.Errorf("host %s has been removed", c.Hosts[host].Name)
		} else if host != c.Here {
			answer, errs[host] = c.ask(ctx, host, rpc{Verb: greet})
		}
		if o.succession.ends(answer.Greeting.Founders) {
			answer, errs[host] = outcome{}, fmt.Errorf("host %s, which still runs the chip that was given up", c.Hosts[host].Name)
		}
		heard[host] = answer.Greeting
		return nil
	})
	if i := slices.IndexFunc(heard, func(g greeting) bool { return g.Succession.ends(c.Founders) }); i >= 0 {
		return nil, nil, cmp.Or(c.heed(heard[i]), errTakenDown)
	}
	backed := false // by another host, of the chip that this one is in or asks for
	strangers := 0
	for host, g := range heard {
		switch {
		case host == c.Here || g.Founders == nil:
		case c.quarrel("", g, errs[host]) == nil:
			backed = true
		default:
			strangers++
		}
	}
	// The machine of a lost host may serve another chip by now. So one that resumes gives way only to most of the others.
	backed = backed || c.Founders != nil && 2*strangers <= len(heard)-1
	for host, g := range heard {
		quarrel := c.quarrel(c.Hosts[host].Name, g, errs[host])
		// One of the two must go, and it should be the newcomer: never a host that others rely on.
		if quarrel != nil && !backed && (g.Founders != nil || host == 0 && c.Founders == nil) {
			return nil, nil, quarrel
		}
		if err := cmp.Or(quarrel, errs[host]); err != nil {
			heard[host], silent = greeting{}, append(silent, err.Error())
		}
	}
	return heard, silent, nil
}

// quarrel returns why a host, which gave a greeting or an error, could never be in one chip with this.
func (c *Chip) quarrel(name string, g greeting, err error) error {
	switch {
	case errors.Is(err, hostnet.ErrRefused):
		return err
	case err != nil:
	case !g.Description.SameButForHosts(c.Description) || g.Founders == nil && !config.SameNames(g.Description.Hosts, c.Hosts):
		return fmt.Errorf("host %s describes another chip: give every host the same chip file and flags", name)
	case g.Founders != nil && c.Founders != nil && !slices.Equal(g.Founders, c.Founders):
		return fmt.Errorf("%s holds another chip than host %s runs: use an empty folder to join that one", c.State, name)
	}
	return nil
}
