package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"slices"
	"strings"
	"time"

	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/instance"
)

// silenceLimit is how long a host may send nothing in the middle of a file.
const silenceLimit = 15 * time.Second

// cutLimit is how long a job waits for a second host. A kernel waits as long for a client.
const cutLimit = 2 * time.Minute

// Secure returns when trees that have been put in this host's store are as safe as a log entry that
// names them will be: synced if the durability asks for it, and on a second host if there is one.
func (c *Chip) Secure(ctx context.Context, trees ...image.Hash) error {
	if trees = slices.DeleteFunc(trees, func(h image.Hash) bool { return h == image.Hash{} }); len(trees) == 0 {
		return nil
	}
	if c.IsOutside() {
		return outlastCut(ctx, func() error { return c.push(ctx, trees) })
	}
	return outlastCut(ctx, func() error { return c.secureHere(ctx, trees) })
}

// secureHere is one try at Secure, on a host.
func (c *Chip) secureHere(ctx context.Context, trees []image.Hash) error {
	if c.Durability == instance.Power {
		if err := c.Store.Sync(); err != nil {
			return err
		}
	}
	if len(c.Hosts) < 2 {
		return nil
	}
	if err := c.noteTrees(trees); err != nil {
		return err
	}
	return c.spread(ctx, trees)
}

// outlastCut tries again while hosts cannot be reached. They may come back, and until then nothing could be started anyway.
func outlastCut(ctx context.Context, try func() error) error {
	for began := time.Now(); ; time.Sleep(time.Second) {
		err := try()
		if !isUnreachable(err) || ctx.Err() != nil || time.Since(began) > cutLimit {
			return err
		}
	}
}

// spread offers trees to all other hosts, and fails if none has taken them.
func (c *Chip) spread(ctx context.Context, trees []image.Hash) error {
	others := c.others(c.Here)
	results := make(chan error, len(others))
	for _, host := range others {
		go func() {
			_, err := c.ask(ctx, host, errand{Verb: pull, Hashes: trees, From: c.Here})
			results <- err
		}()
	}
	// A host that is late gets each file when a kernel first wants it, which is slower but as safe.
	var enough <-chan time.Time
	var failures error
	began := time.Now()
	for range others {
		select {
		case <-enough:
			return nil
		case err := <-results:
			if failures = errors.Join(failures, err); err == nil && enough == nil {
				enough = time.After(time.Second + 2*time.Since(began))
			}
		}
	}
	if enough == nil {
		return fmt.Errorf("no other host could take a copy of the job's files, so it was not started: %w", failures)
	}
	return nil
}

// others lists the other members from first on and round, and first itself even if it is none.
func (c *Chip) others(first int) (hosts []int) {
	r := c.roster()
	for i := range r.Hosts() {
		if host := (first + i) % r.Hosts(); host != c.Here && (host == first || r.Layout().IsMember(host)) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// pullTrees brings trees, with all their files, into this host's store.
func (c *Chip) pullTrees(ctx context.Context, trees []image.Hash, from int) error {
	for _, tree := range trees {
		if err := c.pullTree(ctx, tree, from); err != nil {
			return err
		}
	}
	if err := c.Store.Sync(); err != nil {
		return err
	}
	return c.noteTrees(trees)
}

func (c *Chip) pullTree(ctx context.Context, tree image.Hash, from int) error {
	if err := c.pullFiles(ctx, []image.Hash{tree}, from); err != nil {
		return err
	}
	contents, err := c.Store.Contents(tree)
	if err != nil {
		return err
	}
	return c.pullFiles(ctx, contents, from)
}

// pullFiles asks one host after another, starting at from, for what is still missing.
func (c *Chip) pullFiles(ctx context.Context, files []image.Hash, from int) (failures error) {
	files = c.Store.Lacking(files)
	for _, host := range c.others(from) {
		if len(files) == 0 {
			break
		}
		failures = errors.Join(failures, c.call(ctx, host, errand{Verb: send, Hashes: files}, func(conn net.Conn) error {
			return c.Store.Receive(impatient{conn}, files)
		}))
		files = c.Store.Lacking(files)
	}
	if len(files) == 0 {
		return nil
	}
	return cmp.Or(failures, fmt.Errorf("%w %v", errNoCopy, files[0]))
}

var errNoCopy = errors.New("no host has file")

// impatient gives up on a host that has stopped sending.
type impatient struct{ net.Conn }

func (r impatient) Read(b []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(silenceLimit)) // if it fails, so does the read
	return r.Conn.Read(b)
}

// Disk returns a new view of the chip's files, which gets from the other hosts those that this one lacks.
func (c *Chip) Disk() *store.Disk {
	disk := c.Store.Disk()
	if len(c.Hosts) > 1 || c.IsOutside() {
		disk.Fetch = c.fetch
	}
	return disk
}

// fetch brings in a file that a kernel wants now. It waits for as long as a host that may have it
// cannot be reached, since a kernel has no way to do without.
func (c *Chip) fetch(h image.Hash) error {
	if _, err := store.Open(string(c.Store)); err != nil { // it may have been removed with the host's folder
		return err
	}
	defer instance.Await("")
	for {
		err := c.pullFiles(context.Background(), []image.Hash{h}, max(c.Here, c.entry))
		if !isUnreachable(err) {
			return err
		}
		log.Printf("waiting for file %v: %v", h, err)
		instance.Await(fmt.Sprintf("file %v, which no host that answers has: %s", h, strings.ReplaceAll(err.Error(), "\n", "; ")))
		time.Sleep(time.Second)
	}
}

// BringImage makes sure that this machine's store has all of the chip's image.
func (c *Chip) BringImage(ctx context.Context) error {
	return c.pullTree(ctx, c.Image, max(c.Here, c.entry))
}
