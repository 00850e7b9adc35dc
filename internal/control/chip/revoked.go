package chip

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/parallel"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A backup from before a revocation has the key as a good one. So revoked keys are also recorded outside the chip's state, in the
// store of each host, and for good.
//
// Invariant: a host admits no key that its store has recorded, or that of a host which answers. It has the kernels of any chip that it runs forget those of its own.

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

func (c *Chip) revokedKeys() []string {
	keys, _ := fs.Glob(os.DirFS(filepath.Dir(c.revokedPath([32]byte{}))), "*")
	return keys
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

// revokedElsewhere is for a host that was away at the time, or whose store is new or damaged. It asks the recorders that are not
// among the heard, and adds those that answer.
func (c *Chip) revokedElsewhere(ctx context.Context, heard map[int]bool) (keys []string) {
	ctx, cancel := context.WithTimeout(ctx, keyPatience/3) // the rest is for the kernels
	defer cancel()
	var mu sync.Mutex
	hosts := slices.DeleteFunc(c.recorders(), func(host int) bool { return heard[host] })
	_ = parallel.Each(len(hosts), max(1, len(hosts)), func(i int) error {
		for _, g := range c.peers().greetings(ctx, hosts[i:i+1]) {
			mu.Lock()
			keys, heard[hosts[i]] = append(keys, g.Revoked...), true
			mu.Unlock()
		}
		return nil
	})
	return keys
}

func (c *Chip) recordRevokedHere(key [32]byte) error {
	if err := os.MkdirAll(filepath.Dir(c.revokedPath(key)), 0o700); err != nil {
		return err
	}
	return errors.Join(hostfile.Write(c.revokedPath(key), nil), hostfile.SyncDir(string(c.Store)))
}

// RecordRevoked records a public key on this machine, and on each host that answers. It fails if that is no host.
func (c *Chip) RecordRevoked(ctx context.Context, key [32]byte) error {
	here, hosts := c.recordRevokedHere(key), c.recorders()
	if len(c.Hosts) == 0 {
		return here
	}
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	errs := make([]error, len(hosts))
	_ = parallel.Each(len(hosts), len(hosts), func(i int) error {
		_, errs[i] = c.ask(ctx, hosts[i], rpc{Verb: revoked, Hashes: []image.Hash{key}})
		return nil
	})
	for _, err := range errs {
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("no host could record that, so a backup would bring the key back: %w", errors.Join(errs...))
}

// revokeAgain is for a chip that has just started, and may have come from a backup.
func (c *Chip) revokeAgain(ctx context.Context, say func(string)) error {
	if hostfile.IsGone(filepath.Dir(c.revokedPath([32]byte{}))) {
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
