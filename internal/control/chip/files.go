package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/instance"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// silenceLimit is how long a host may send nothing in the middle of a file, or of an RPC. Only tests change it.
var silenceLimit = 15 * time.Second

// cutLimit is how long a job waits for a second host. A kernel waits as long for a client.
const cutLimit = 2 * time.Minute

// Secure returns when trees that have been put in this host's store are as safe as a log entry that names them will be:
// synced if the durability asks for it, and in a second place unless the chip is temporary. That is other hosts' stores,
// or else the state folder.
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
	if c.IsTemporary() {
		return nil
	}
	apart, err := c.secureElsewhere(ctx, trees)
	if err == nil {
		err = c.claimStore(trees...)
	}
	if apart || err != nil {
		return err
	}
	return c.spare().Keep(c.Store, trees, c.Image)
}

// secureElsewhere has other hosts hold trees, if there are any. Whatever one host has noted, all must fetch (stock.go). So
// none notes a tree until enough have shown that they have room: that of a job which is refused would burden them for good.
func (c *Chip) secureElsewhere(ctx context.Context, trees []image.Hash) (apart bool, err error) {
	if len(c.Hosts) < 2 {
		return false, nil
	}
	if c.copiesWanted() > 2 { // or else the first that has room is enough
		if _, err := c.spread(ctx, bring, trees); err != nil {
			return false, err
		}
	}
	if apart, err = c.spread(ctx, pull, trees); err != nil {
		return false, err
	}
	return apart, c.noteTrees(trees)
}

// copiesWanted is enough for the failures that the chip bears, and half of all hosts: any majority that could go on without this host then has a copy.
func (c *Chip) copiesWanted() int { return max(c.Layout().Copies(), (len(c.Layout().Members())+1)/2) }

func (c *Chip) spare() store.Spare { return store.Spare(c.path("files")) }

// outlastCut tries again while hosts cannot be reached. They may come back, and until then nothing could be started anyway.
func outlastCut(ctx context.Context, try func() error) error {
	for began := time.Now(); ; time.Sleep(time.Second) {
		err := try()
		if !isUnreachable(err) || ctx.Err() != nil || time.Since(began) > cutLimit {
			return err
		}
	}
}

// spread offers trees to all other members. It fails unless there are the copies that are wanted.
// apart says that one is in another store than this host's.
func (c *Chip) spread(ctx context.Context, v verb, trees []image.Hash) (apart bool, err error) {
	type result struct {
		store string
		err   error
	}
	members, own := c.Layout().Members(), c.Store.Identity()
	wanted := c.copiesWanted()
	others := slices.DeleteFunc(slices.Clone(members), func(host int) bool { return host == c.Here })
	wanted -= len(members) - len(others)
	results := make(chan result, len(others))
	for _, host := range others {
		go func() {
			o, err := c.ask(ctx, host, rpc{Verb: v, Hashes: trees, From: c.Here})
			results <- result{o.Store, err}
		}()
	}
	// A host that is late gets each file when a kernel first wants it, which is slower but as safe.
	var enough <-chan time.Time
	var failures error
	began := time.Now()
	for range others {
		select {
		case <-enough:
			return apart, nil
		case r := <-results:
			if failures = errors.Join(failures, r.err); r.err != nil {
				continue
			}
			apart = apart || store.AreApart(r.store, own)
			if wanted--; wanted == 0 {
				enough = time.After(time.Second + 2*time.Since(began))
			}
		}
	}
	if wanted > 0 {
		return false, fmt.Errorf("too few other hosts could take a copy of the job's files, so it was not started: %w", failures)
	}
	return apart, nil
}

// others lists the other members from first on and round, and first itself even if it is none.
func (c *Chip) others(first int) (hosts []int) {
	r := c.membership()
	for i := range r.Hosts() {
		if host := (first + i) % r.Hosts(); host != c.Here && (host == first || r.Layout().IsMember(host)) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// pullTrees brings trees, and holds them.
func (c *Chip) pullTrees(ctx context.Context, trees []image.Hash, from int) error {
	if err := c.bringTrees(ctx, trees, from); err != nil {
		return err
	}
	return c.holdTrees(trees)
}

// bringTrees brings trees, with all their files, into this host's store.
func (c *Chip) bringTrees(ctx context.Context, trees []image.Hash, from int) error {
	var into store.Receiver = c.ForFolders()
	if slices.Contains(trees, c.Image) {
		into = c.Store
	}
	if err := c.pullFiles(ctx, into, trees, c.others(from)); err != nil {
		return err
	}
	files, err := c.Store.Files(trees...)
	if err != nil {
		return err
	}
	return c.pullFiles(ctx, into, files, c.others(from))
}

// holdTrees answers for trees that have come into the store.
func (c *Chip) holdTrees(trees []image.Hash) error {
	if err := errors.Join(c.Store.Sync(), c.claimStore(trees...)); err != nil {
		return err
	}
	return c.noteTrees(trees)
}

// ForFolders is the store, for the folders of jobs. It leaves the logs as much as they may have set aside: a quarter of the room
// that the disk had when this host's instances were started. Guests leave that free too, so they do not bar a small folder.
func (c *Chip) ForFolders() store.ForFolders {
	const mostReserved = 128 << 20
	if c.IsOutside() || c.IsTemporary() { // there are no logs here, or there is no later job
		return store.ForFolders{Store: c.Store}
	}
	var disk unix.Statfs_t
	_ = unix.Statfs(string(c.Store), &disk) // or else nothing is reserved
	had := disk.Blocks * uint64(disk.Bsize)
	text, _ := os.ReadFile(c.roomFile())
	if noted, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		had = min(had, noted)
	}
	return store.ForFolders{Store: c.Store, Reserved: min(had/4, mostReserved)}
}

func (c *Chip) roomFile() string { return c.path("room") }

// noteRoom is for ForFolders, which otherwise takes the whole disk to have been free.
func (c *Chip) noteRoom() {
	_ = os.WriteFile(c.roomFile(), strconv.AppendUint(nil, c.Store.Room(), 10), 0o600)
}

func (c *Chip) pullTree(ctx context.Context, tree image.Hash, from int) error {
	return c.bringTrees(ctx, []image.Hash{tree}, from)
}

// pullFiles looks among the spares, and then asks one host after another, for what is still missing.
func (c *Chip) pullFiles(ctx context.Context, into store.Receiver, files []image.Hash, hosts []int) (failures error) {
	files = into.Lacking(files)
	if err := c.spare().Restore(into, files); errors.Is(err, store.ErrCannotKeep) {
		return err
	} else if errors.Is(err, store.ErrUnreadable) { // then there may be a copy
		failures = err
	}
	for _, host := range answeringFirst(hosts) {
		if files = into.Lacking(files); len(files) == 0 {
			break
		}
		var received error
		err := c.call(ctx, host, rpc{Verb: send, Hashes: files}, func(conn net.Conn) error {
			received = into.Receive(impatient{conn}, files)
			return received
		})
		if errors.Is(received, store.ErrCannotKeep) { // which is no fault of that host's
			return received
		}
		failures = errors.Join(failures, err)
	}
	if files = into.Lacking(files); len(files) == 0 {
		return nil
	}
	return cmp.Or(failures, fmt.Errorf("%w %v", errNoCopy, files[0]))
}

// sendFiles answers pullFiles.
func (c *Chip) sendFiles(w io.Writer, files []image.Hash) error {
	// The caller sees what is missing, and takes that for lost.
	if err := c.spare().Restore(c.Store, c.Store.Lacking(files)); errors.Is(err, store.ErrUnreadable) {
		return err
	}
	return c.Store.Send(w, files)
}

var errNoCopy = errors.New("there is no other copy of file")

// impatient gives up on a host that has stopped sending.
type impatient struct{ net.Conn }

func (r impatient) Read(b []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(silenceLimit)) // if it fails, so does the read
	return r.Conn.Read(b)
}

// Disk returns a new view of the chip's files, which finds another copy of any that this host's store lacks.
func (c *Chip) Disk() *store.Disk { return c.diskOf(noInstance) }

func (c *Chip) diskOf(id int) *store.Disk {
	disk := c.Store.Disk()
	if c.Fleeting {
		disk.Private = c.Store.Private(c.State)
	}
	disk.Fetch = func(h image.Hash, into store.Receiver) error {
		err := c.fetch(h, into)
		if errors.Is(err, errNoCopy) || errors.Is(err, store.ErrUnreadable) {
			return c.fetchFromInstances(h, into, id)
		}
		return err
	}
	return disk
}

// sources lists the hosts that may have a file: the members, and after them those that were lost and may come back.
func (c *Chip) sources() []int {
	r, hosts := c.membership(), c.others(max(c.Here, c.entry))
	for host := range r.Hosts() {
		if host != c.Here && r.Concerns(host) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// fetch brings in a file that a kernel wants now. It waits for as long as a host that may have it
// cannot be reached, since a kernel has no way to do without.
func (c *Chip) fetch(h image.Hash, into store.Receiver) error {
	defer instance.Await("")
	for {
		here := c.Store.CopyTo(into, []image.Hash{h}) // it may have been unreadable only for a moment
		err := c.pullFiles(context.Background(), into, []image.Hash{h}, c.sources())
		if !isUnreachable(err) {
			return err
		}
		err = errors.Join(here, err)
		log.Printf("waiting for file %v: %v", h, err)
		instance.Await(fmt.Sprintf("file %v, which no host that answers has: %s", h, strings.ReplaceAll(err.Error(), "\n", "; ")))
		time.Sleep(time.Second)
	}
}

// imageReceipt has the time at which the store last had all of the image.
func (c *Chip) imageReceipt() string { return c.path("image-whole") }

// CheckImageIsWhole fails if the store has lost any of the image and cannot make it again, since a kernel would halt for that. Where
// there are other hosts, it fails only if they all say that they have lost it too.
func (c *Chip) CheckImageIsWhole() error {
	if c.IsOutside() {
		return c.askAboutImage()
	} else if c.IsTemporary() {
		return nil
	}
	receipt, began := c.imageReceipt(), time.Now()
	if info, err := os.Stat(receipt); err == nil && info.ModTime().Before(began) && !c.Store.ChangedSince(info.ModTime()) {
		return nil
	}
	if _, err := store.Open(string(c.Store)); err != nil { // which makes one that has gone
		return err
	}
	whole := c.Store.IsWhole(c.Image)
	if !whole && len(c.Hosts) > 1 && !errors.Is(c.BringImage(context.Background(), c.Image), errNoCopy) {
		return nil
	}
	if !whole && !c.Store.Remake(c.ImageName, c.Image) {
		return fmt.Errorf("the store %s has lost all or part of the chip's image %q: restore the store, or import the same image again", c.Store, c.ImageName)
	}
	if touch(receipt) != nil || os.Chtimes(receipt, began, began) != nil {
		os.Remove(receipt) // it only saves time
	}
	return nil
}

// remakeImage is for a replay, which would otherwise stop for want of an image that `up` would have made again.
// If that cannot be done, the replay finds the files elsewhere, or says which it lacks.
func (c *Chip) remakeImage() {
	if _, err := store.Open(string(c.Store)); err == nil && !c.IsOutside() && !c.Store.IsWhole(c.Image) {
		c.Store.Remake(c.ImageName, c.Image)
	}
}

// BringImage makes sure that this machine's store has all of the chip's image, or of a job's.
func (c *Chip) BringImage(ctx context.Context, tree image.Hash) error {
	return c.pullTree(ctx, tree, max(c.Here, c.entry))
}
