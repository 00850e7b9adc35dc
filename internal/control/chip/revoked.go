package chip

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/parallel"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// A backup from before a revocation has the key as a good one. So revoked keys are also recorded outside the chip's state, in the
// stores of a majority of the members, and for good. A store's record is *whole* once it has caught up with a quorum.
// spec/records is the model.
//
// Invariant: a host admits no key until it has heard the records of a quorum, and none that it has heard of. It has the kernels of
// any chip that it runs forget those of its own record.

func (c *Chip) revokedPath(key [32]byte) string {
	return filepath.Join(string(c.Store), "revoked", hex.EncodeToString(key[:]))
}

// WasRevoked reports whether this machine's store has recorded a public key. An error is no ground to forget a user.
func (c *Chip) WasRevoked(key [32]byte) (bool, error) {
	if hostfile.IsGone(c.revokedPath(key)) {
		return false, nil
	} else if _, err := os.Lstat(c.revokedPath(key)); err != nil {
		return false, fmt.Errorf("the record of revoked keys cannot be read: %w", err)
	}
	return true, nil
}

// A record is what a store has of revoked keys. The zero one could not be read.
type record struct {
	Keys            []image.Hash
	IsRead, IsWhole bool
}

// wholeMark is in the record's folder, so that it is lost with that.
func (c *Chip) wholeMark() string {
	return filepath.Join(string(c.Store), "revoked", fmt.Sprintf("whole-for-%.16s", image.Sum([]byte(c.Instances().Identity))))
}

func (c *Chip) readRecord() (r record) {
	mark := c.wholeMark()
	isWhole := hostfile.Exists(mark) // first, since it is made last
	entries, err := os.ReadDir(filepath.Dir(mark))
	if err != nil {
		return record{IsRead: errors.Is(err, fs.ErrNotExist)}
	}
	for _, e := range entries {
		var key image.Hash
		if key.UnmarshalText([]byte(e.Name())) == nil {
			r.Keys = append(r.Keys, key)
		}
	}
	return record{r.Keys, true, isWhole}
}

// recorders lists the members, and the hosts that are to be taken in.
func (c *Chip) recorders() (hosts []int) {
	r := c.Membership()
	for host := range r.Hosts() {
		if r.Concerns(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// heardRecords has those of some hosts.
type heardRecords map[int]record

// hear asks the recorders whose records it lacks, or may be about to become whole. Once it has a quorum, it waits only a little for the rest.
func (c *Chip) hear(ctx context.Context, heard heardRecords) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		host      int
		greetings []greeting
	}
	hosts := slices.DeleteFunc(c.recorders(), func(host int) bool { return heard[host].IsWhole })
	answers, patience, isLate := make(chan answer, len(hosts)), time.After(keyPatience/3), false // the rest of that is for the kernels
	for _, host := range hosts {
		go func() { answers <- answer{host, c.peers().greetings(ctx, []int{host})} }()
	}
	for left := len(hosts); left > 0 && !(isLate && c.isQuorum(heard)); {
		select {
		case <-patience:
			isLate = true
		case a := <-answers:
			if left--; len(a.greetings) > 0 {
				heard[a.host] = a.greetings[0].Record
			}
		}
	}
}

func (heard heardRecords) keys() (keys []image.Hash) {
	for _, r := range heard {
		keys = append(keys, r.Keys...)
	}
	return keys
}

// isQuorum reports whether the records have every key that was revoked, as far as any recorder still has that.
func (c *Chip) isQuorum(heard heardRecords) bool {
	return c.lead(func(host int) bool { return heard[host].IsWhole }) >= 0 || // half of the members meet any majority
		!slices.ContainsFunc(c.recorders(), func(host int) bool { return !heard[host].IsRead })
}

// lead is by how many the members that pass a test outnumber the rest.
func (c *Chip) lead(passes func(member int) bool) int {
	members := c.Layout().Members()
	return len(members) - 2*len(slices.DeleteFunc(slices.Clone(members), passes))
}

// keepRecordWhole has this host catch up whenever it starts, the members change, or its store has been emptied.
func (c *Chip) keepRecordWhole(ctx context.Context) {
	const shortest, longest = time.Second, 30 * time.Second
	decrees, wasMarked := -1, true
	for pause := shortest; ctx.Err() == nil; wait.Sleep(ctx, pause) {
		now, isMarked := c.Membership().Len(), hostfile.Exists(c.wholeMark())
		switch isDue := now != decrees || !isMarked && !wasMarked; { // not at once, since the rest of the store may be on its way out
		case !isDue:
		case c.catchUpRecord(ctx):
			decrees, pause, isMarked = now, shortest, true
		default:
			pause = min(2*pause, longest)
		}
		wasMarked = isMarked
	}
}

// catchUpRecord tries once.
func (c *Chip) catchUpRecord(ctx context.Context) (done bool) {
	own, heard := c.readRecord(), heardRecords{}
	if !own.IsRead || !store.IsStore(string(c.Store)) {
		return false
	}
	c.hear(ctx, heard)
	for _, key := range heard.keys() {
		if !slices.Contains(own.Keys, key) && c.recordRevokedHere(key) != nil {
			return false
		}
		own.Keys = append(own.Keys, key)
	}
	return c.isQuorum(heard) && (own.IsWhole || c.addToRecord(c.wholeMark()) == nil)
}

func (c *Chip) recordRevokedHere(key [32]byte) error { return c.addToRecord(c.revokedPath(key)) }

func (c *Chip) addToRecord(path string) error {
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(hostfile.Write(path, nil), hostfile.SyncDir(string(c.Store)))
}

// RecordRevoked records a public key on this machine, and on each host that answers. It waits until those are a majority.
func (c *Chip) RecordRevoked(ctx context.Context, key [32]byte) error {
	if here := c.recordRevokedHere(key); len(c.Hosts) == 0 {
		return here
	}
	var mu sync.Mutex
	answers := map[int]error{} // of those that have answered
	for ctx.Err() == nil {
		hosts := slices.DeleteFunc(c.recorders(), func(host int) bool { _, has := answers[host]; return has })
		_ = parallel.Each(len(hosts), max(1, len(hosts)), func(i int) error {
			asking, cancel := context.WithTimeout(ctx, hostTimeout)
			defer cancel()
			if _, err := c.ask(asking, hosts[i], rpc{Verb: revoked, Hashes: []image.Hash{key}}); err == nil || !isUnreachable(err) && asking.Err() == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[hosts[i]] = err
			}
			return nil
		})
		if c.lead(func(host int) bool { err, has := answers[host]; return has && err == nil }) > 0 {
			return nil
		} else if c.lead(func(host int) bool { _, has := answers[host]; return has }) > 0 {
			return fmt.Errorf("too few hosts could record that, so a backup might bring the key back: %w", errors.Join(slices.Collect(maps.Values(answers))...))
		}
		wait.Sleep(ctx, controller.HeartbeatEvery)
	}
	return context.Cause(ctx)
}

// revokeAgain is for a chip that has just started, and may have come from a backup.
func (c *Chip) revokeAgain(ctx context.Context, say func(string)) error {
	if r := c.readRecord(); r.IsRead && len(r.Keys) == 0 {
		return nil
	}
	a, err := instance.Attach(ctx, c.Instances(), 0, instance.AnyInstance)
	if err != nil {
		return err
	}
	defer a.Close()
	ask := func(request any) (message.Users, error) {
		_ = a.Send(ctx, codec.Append(nil, request)) // whatever fails that also fails the answer
		m, err := node.ReadAsClient(func() ([]byte, error) { return a.Recv(ctx) })
		users, _ := m.(message.Users) // another host may have revoked the user first
		return users, err
	}
	users, err := ask(message.ListUsers{})
	for _, u := range users.List {
		isRevoked := false
		if err == nil {
			isRevoked, err = c.WasRevoked(u.PublicKey)
		}
		if isRevoked {
			say(fmt.Sprintf("the key of the user %s has been revoked before, and is revoked again", u.Name))
			_, err = ask(message.RevokeUser{Name: u.Name})
		}
	}
	return err
}
