package chip

import (
	"errors"
	"os"
	"slices"

	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
)

// The record of a new chip may name a process that ends before it has heard of that. Its successor cannot be First, but its folder is no
// replacement either: it lacks nothing. So a folder keeps the names of its processes until one has joined a chip, and before any instance starts.

func (c *Chip) candidaciesDir() string { return c.Path("processes/candidacies") }

func (c *Chip) candidacy(process string) string { return c.candidaciesDir() + "/" + process }

// noteCandidacy comes before the process greets anybody.
func (c *Chip) noteCandidacy(process string) error {
	if c.Founders != nil {
		return nil
	}
	if err := os.MkdirAll(c.candidaciesDir(), 0o700); err != nil {
		return err
	}
	return errors.Join(hostfile.Write(c.candidacy(process), nil), hostfile.SyncDir(c.Path("processes")), hostfile.SyncDir(c.State))
}

// createShare is create for a host. If a founder had this folder, its empty disks and its first vote are marked as whole first.
func (c *Chip) createShare() error {
	wasHere := func(process string) bool { return process != "" && hostfile.Exists(c.candidacy(process)) }
	if r := c.Membership(); slices.ContainsFunc(c.Founders, wasHere) && r.Layout().Version() == 0 {
		if err := errors.Join(instance.MarkUnborn(c.Instances()), stateFolder{c}.WriteVote(members.Vote{Number: r.Len()})); err != nil {
			return err
		}
	}
	if err := c.create(); err != nil || !hostfile.Exists(c.candidaciesDir()) {
		return err
	}
	return errors.Join(os.RemoveAll(c.candidaciesDir()), hostfile.SyncDir(c.Path("processes")))
}
