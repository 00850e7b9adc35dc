package chip

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rookery/internal/control/controller"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
)

// Hosts whose decrees have parted ways (members/history.go) greet each other, and do nothing else together.

// mostAgreed returns the greeting whose decrees agree with those of the most, and how many they are. Of equals it takes the one that has most decrees.
func mostAgreed(heard []greeting) (best greeting, backers int) {
	for _, g := range heard {
		count := 0
		for _, other := range heard {
			if members.Agree(g.Decrees, other.Decrees) {
				count++
			}
		}
		// A short list may agree with two that have parted ways.
		longest := !slices.ContainsFunc(heard, func(other greeting) bool {
			return len(other.Decrees) > len(g.Decrees) && members.Agree(g.Decrees, other.Decrees)
		})
		if longest && (count > backers || count == backers && len(g.Decrees) > len(best.Decrees)) {
			best, backers = g, count
		}
	}
	return best, backers
}

// outvoted is why a host stops when most of its own members have gone on in another history. It has their decrees.
type outvoted []members.Decree

func (outvoted) Error() string { return "this host is of a history that was given up" }

// checkHistory returns an outvoted, or nil.
func (c *Chip) checkHistory(ctx context.Context, st *controller.Controller) error {
	r := c.Membership()
	most := len(r.Layout().Members())/2 + 1
	estranged := st.Estranged(r.Layout())
	if len(estranged) < most {
		return nil
	}
	heard := slices.DeleteFunc(c.peers().greetings(ctx, estranged), func(g greeting) bool { return members.Agree(g.Decrees, r.Decrees()) })
	if theirs, backers := mostAgreed(heard); backers >= most {
		return outvoted(theirs.Decrees)
	}
	return nil
}

// giveWay has a host that has stopped take the others' decrees. Its instances' disks are then for wal/lineage.go to judge. But if
// it has seen seats move that have not moved for the others, nobody can, and it leaves all as it is.
func (c *Chip) giveWay(theirs outvoted) error {
	if !c.Membership().IsCoveredBy(theirs) {
		return fmt.Errorf("the chip has been put back to a backup, and %s is of the history that was given up, so this host stops: "+
			"to have it join, start it with an empty folder, and run `rookery hosts add %s ADDRESS` if it is no member", c.State, c.HostName(c.Here))
	}
	if err := errors.Join(hostfile.Remove(c.voteFile()), hostfile.SyncDir(c.State)); err != nil {
		return err
	}
	return hostnet.SaveMembership(c.Instances(), theirs)
}
