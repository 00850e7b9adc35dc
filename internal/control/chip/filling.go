package chip

import (
	"context"
	"errors"
	"slices"
	"time"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// A chip on hosts that is to begin with an archive runs before it has that. Until then it is unfilled, and only the handle that fills it
// can give it work. spec/filling is the model.
//
// Invariant: a host that has been told that the chip is unfilled has the mark on its disk before it names the Founders to anybody. So
// one that names them and has no mark shows that the chip has been filled.

var errUnfilled = errors.New("this chip has yet to get its files: wait for `rookery host --from` or `rookery give-up`. " +
	"If `give-up` was interrupted, run it again; if `host --from` was, start every host again with an empty folder")

// IsUnfilled reports whether the chip has yet to get an archive, or what was saved of one that was given up.
func (c *Chip) IsUnfilled() bool {
	return c.entryUnfilled || len(c.Hosts) > 0 && !c.IsOutside() && hostfile.Exists(c.Path(statedir.UnfilledFile))
}

// markUnfilled is for a host that has just learnt of the chip.
func (c *Chip) markUnfilled(is bool) error {
	if is {
		return hostfile.Write(c.Path(statedir.UnfilledFile), nil)
	}
	return errors.Join(hostfile.Remove(c.Path(statedir.UnfilledFile)), hostfile.SyncDir(c.State))
}

// anyMember reports whether the greeting of some host of this chip shows something.
func (c *Chip) anyMember(ctx context.Context, shows func(greeting) bool) bool {
	return slices.ContainsFunc(c.peers().greetings(ctx, c.Layout().Members()), shows)
}

// IsFilledAnywhere reports whether Filled has reached some host.
func (c *Chip) IsFilledAnywhere(ctx context.Context) bool {
	return c.anyMember(ctx, func(g greeting) bool { return !g.Unfilled })
}

// Filled lets every client use the chip. A host that it does not reach learns of it from one that it does.
func (c *Chip) Filled(ctx context.Context) error {
	hosts := c.Layout().Members()
	return parallel.Each(len(hosts), len(hosts), func(i int) error {
		_, err := c.ask(ctx, hosts[i], rpc{Verb: filled})
		return err
	})
}

const fillingLookEvery = 200 * time.Millisecond

// awaitFilled is for the host itself.
func (c *Chip) awaitFilled(ctx context.Context, say func(string)) error {
	if c.IsUnfilled() {
		say("the chip has yet to get its files, and takes no job until then")
	}
	for c.IsUnfilled() {
		if c.IsFilledAnywhere(ctx) {
			err := c.Exclusively(func() error { return c.markUnfilled(c.isGivenUp()) }) // then the mark is the next chip's
			if err != nil {
				return err
			}
		}
		if c.IsUnfilled() && !wait.Sleep(ctx, fillingLookEvery) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// AwaitFiller returns once the chip is filled, or no host is at work on that.
func (c *Chip) AwaitFiller(ctx context.Context) error {
	for c.IsUnfilled() && c.anyMember(ctx, func(g greeting) bool { return g.Filler == g.Process || !g.Unfilled }) {
		if !wait.Sleep(ctx, fillingLookEvery) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// haveOtherArchives reports whether two hosts differ in what a new chip is to begin with.
func haveOtherArchives(all []greeting) bool {
	given := slices.DeleteFunc(slices.Clone(all), func(g greeting) bool { return g.Archive == "" })
	return slices.ContainsFunc(given, func(g greeting) bool { return g.Archive != given[0].Archive })
}
