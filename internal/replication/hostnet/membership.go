package hostnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// A host keeps the decrees that it has learned in a file, which only grows unless the host is found to be of a history that was given up. Its instances, its exchange and its
// clients all read that. A host that was added does not know its own place without them, so it keeps the file twice.
//
// Invariant: a host's folder has the decrees, or a mark which says that it has never had any. So one that has lost them can tell.

// memberships has the longest that this process has seen of each chip, which saves working the Layout out again.
var memberships = struct {
	sync.Mutex
	byChip map[[2]string]*knownMembership // by state and identity
}{byChip: map[[2]string]*knownMembership{}}

type knownMembership struct {
	*members.Membership
	files [2]fileStamp // as they were when they were last read
}

type fileStamp struct{ size, changed int64 }

func (c Chip) membershipFiles() [2]string {
	return [2]string{filepath.Join(c.State, "members.copy.json"), filepath.Join(c.State, "members.json")}
}

func (c Chip) noDecreesMark() string { return filepath.Join(c.State, "no-decrees") }

// takesDecrees reports whether the chip is one whose hosts can change.
func (c Chip) takesDecrees() bool { return len(c.Hosts) >= replica.LeastHosts && c.Identity != "" }

func readDecrees(path string) (decrees []members.Decree, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = hostfile.UnmarshalSummed(text, &decrees)
	}
	return decrees, err
}

// Membership is the one that c was made with: see Current.
func (c Chip) Membership() *members.Membership {
	if c.membership == nil {
		return members.Found(c.Layout())
	}
	return c.membership
}

// Current returns the chip as its hosts are now, as far as this host knows.
func (c Chip) Current() Chip { return c.Knowing(nil) }

// Knowing is Current for a process that has also heard of some decrees, which it then remembers.
func (c Chip) Knowing(decrees []members.Decree) Chip {
	if c = c.readdressed(); !c.takesDecrees() {
		return c
	}
	memberships.Lock()
	defer memberships.Unlock()
	known := memberships.byChip[[2]string{c.State, c.Identity}]
	if known == nil {
		known = &knownMembership{Membership: c.Membership()}
		memberships.byChip[[2]string{c.State, c.Identity}] = known
	}
	// What cannot be read leaves the host behind the others, which is as safe as being late.
	for i, path := range c.membershipFiles() {
		info, err := os.Stat(path)
		if err != nil {
			continue
		}
		if stamp := (fileStamp{info.Size(), info.ModTime().UnixNano()}); stamp != known.files[i] {
			if saved, err := readDecrees(path); err == nil {
				if !members.Agree(known.Decrees(), saved) {
					known.Membership = members.Found(c.firstLayout(known.Layout().Hosts))
				}
				known.Membership, known.files[i] = known.With(saved), stamp
			}
		}
	}
	known.Membership = known.With(decrees)
	if c.membership = known.Membership; known.Len() == 0 {
		return c
	}
	c.Hosts = append(slices.Clone(c.Hosts), make([]string, max(0, known.Hosts()-len(c.Hosts)))...)
	for host := range c.Hosts {
		c.Hosts[host] = cmp.Or(known.Wish(host).Address, c.Hosts[host])
		if move, moved := c.Moves[host]; moved && move.Holds(known.Membership, host) {
			c.Hosts[host] = move.Address
		}
	}
	if c.Here == Outside && c.Entry < len(c.Hosts) {
		c.Hosts[c.Entry] = cmp.Or(c.EntryAddress, c.Hosts[c.Entry])
	}
	return c
}

// A Move is an address that a host was given without a decree, After so many had been made.
type Move struct {
	Address string `json:"address"`
	After   int    `json:"after"`
}

// Holds reports that no later decree has given the host another.
func (m Move) Holds(r *members.Membership, host int) bool {
	return !slices.ContainsFunc(r.Decrees()[min(m.After, r.Len()):], func(d members.Decree) bool {
		return d.Wish.Host == host && d.Wish.Wanted
	})
}

// mostHosts and MostInstances bound what the chip may grow to, so that tables need never be made again.
func (c Chip) mostHosts() int {
	founders := c.Layout().Hosts
	if founders < replica.LeastHosts {
		return founders
	}
	return founders + members.MostInvited
}

func (c Chip) MostInstances() int { return c.Layout().InstancesWith(c.mostHosts()) }

// BeginMembership is for a folder that is about to become a host's, and has been given whatever decrees there are.
func BeginMembership(chip Chip) error {
	if !chip.takesDecrees() || chip.Membership().Len() > 0 {
		return nil
	}
	return hostfile.Write(chip.noDecreesMark(), nil)
}

// SaveMembership returns when the decrees are on the disk. Announce puts them in force.
func SaveMembership(chip Chip, decrees []members.Decree) error {
	text, err := json.Marshal(decrees)
	if err != nil {
		return err
	}
	for _, path := range chip.membershipFiles() {
		if err := hostfile.Write(path, hostfile.WithSum(text)); err != nil {
			return err
		}
	}
	_ = os.Remove(chip.noDecreesMark()) // the decrees count for more, and each start of the host saves them again
	return nil
}

// CheckMembership fails if the decrees are missing or damaged or cannot be read, and there is no good copy. Otherwise Current knows them from then on.
// It comes before a process opens seats or starts instances: one that began with an old Layout would take the seats of the later ones
// for new, and so an emptied disk for one that lacks nothing.
func CheckMembership(chip Chip) (damage error) {
	if _, err := os.Lstat(chip.noDecreesMark()); err != nil && chip.takesDecrees() { // first, since it goes only once they are there
		damage = fmt.Errorf("%s is missing, and so is its copy: restore it, or start this host with an empty folder (%w)", chip.membershipFiles()[1], err)
	}
	for _, path := range chip.membershipFiles() {
		switch decrees, err := readDecrees(path); {
		case err == nil:
			chip.Knowing(decrees)
			return nil
		case !errors.Is(err, fs.ErrNotExist):
			damage = fmt.Errorf("%s is damaged (%w), and has no good copy: restore it, or start this host with an empty folder", path, err)
		}
	}
	return damage
}

// ForgetMembership removes the decrees from the disk.
func ForgetMembership(chip Chip) (err error) {
	for _, path := range chip.membershipFiles() {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(err, os.RemoveAll(chip.noDecreesMark()))
}

// Advice is what a host tells its instances of the hosts, besides the membership.
type Advice struct {
	// Ailing hosts should run no kernels.
	Ailing []int
	// Shunned are those whose loss this host has voted for. It may have been decided, and a majority of the old members
	// must not go on meanwhile as if they were the chip.
	Shunned []int
}

func (c Chip) AdviceFile() string { return filepath.Join(c.State, "advice.json") }

// SaveAdvice replaces the advice. Announce puts it in force.
func SaveAdvice(chip Chip, a Advice) error { return ReplaceJSON(chip.AdviceFile(), a) }

// AskDecrees returns none if the host does not answer in time.
func (c Chip) AskDecrees(ctx context.Context, host int, patience time.Duration) (decrees []members.Decree) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := c.callHost(ctx, host, request{Membership: true})
	if err != nil {
		return nil
	}
	defer conn.Close()
	if conn.SetDeadline(time.Now().Add(patience)) != nil || readJSON(conn, &decrees) != nil {
		return nil
	}
	return decrees
}
