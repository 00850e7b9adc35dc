package chip

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
// Invariant: a host admits no key that its store has recorded, and has the kernels of any chip that it runs forget it.

func (c *Chip) revokedPath(key [32]byte) string {
	return filepath.Join(string(c.Store), "revoked", hex.EncodeToString(key[:]))
}

// WasRevoked reports whether this machine's store has recorded a public key.
func (c *Chip) WasRevoked(key [32]byte) bool { return !hostfile.IsGone(c.revokedPath(key)) }

func (c *Chip) recordRevokedHere(key [32]byte) error {
	if err := os.MkdirAll(filepath.Dir(c.revokedPath(key)), 0o700); err != nil {
		return err
	}
	return errors.Join(hostfile.Write(c.revokedPath(key), nil), hostfile.SyncDir(string(c.Store)))
}

// RecordRevoked records a public key on this machine, and on each host that answers. It fails if that is no host.
func (c *Chip) RecordRevoked(ctx context.Context, key [32]byte) error {
	here, hosts := c.recordRevokedHere(key), c.Layout().Members()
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
		if err == nil && c.WasRevoked(u.PublicKey) {
			say(fmt.Sprintf("the key of the user %s has been revoked before, and is revoked again", u.Name))
			_, err = ask(message.RevokeUser{Name: u.Name})
		}
	}
	return err
}
