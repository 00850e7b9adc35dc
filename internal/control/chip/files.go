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

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Files keeps enough copies of a chip's images and job folders, and fetches what this host's store lacks.
type Files struct {
	rpcClient
	temporary bool // Chip.IsTemporary
	holding   *holding
	// givesUp has a fetch fail where it would wait for a host.
	givesUp bool
}

// cutLimit is how long a job waits for a second host. A kernel waits as long for a client.
const cutLimit = 2 * time.Minute

// Secure returns when trees that have been put in this host's store are as safe as a log entry that names them will be:
// synced if the durability asks for it, and in a second place unless the chip is temporary. That is other hosts' stores,
// or else the state folder.
func (f Files) Secure(ctx context.Context, trees ...image.Hash) error {
	if trees = slices.DeleteFunc(trees, func(h image.Hash) bool { return h == image.Hash{} }); len(trees) == 0 {
		return nil
	}
	f.hold().Trees(trees...)
	if f.IsOutside() {
		return outlastCut(ctx, func() error { return f.push(ctx, trees) })
	}
	return outlastCut(ctx, func() error { return f.secureHere(ctx, trees) })
}

// secureHere is one try at Secure, on a host.
func (f Files) secureHere(ctx context.Context, trees []image.Hash) error {
	if f.Durability == hostnet.Power {
		if err := f.Store.Sync(); err != nil {
			return err
		}
	}
	if f.temporary {
		return nil
	}
	apart, err := f.secureElsewhere(ctx, trees)
	if f.Fleeting { // its owner holds only what it has given it itself
		err = f.BeginClaim()
	}
	if err == nil {
		err = errors.Join(f.hold().Sync(), f.ClaimStore(trees...))
	}
	if apart || err != nil {
		return err
	}
	return f.Spare().Keep(f.Store, trees, f.Image)
}

// secureElsewhere has other hosts hold trees, if there are any. Whatever one host has noted, all must fetch (stock.go). So
// none notes a tree until enough have shown that they have room: that of a job which is refused would burden them for good.
func (f Files) secureElsewhere(ctx context.Context, trees []image.Hash) (apart bool, err error) {
	if len(f.Hosts) < 2 {
		return false, nil
	}
	if f.copiesWanted() > 2 { // or else the first that has room is enough
		if _, err := f.spread(ctx, bring, trees); err != nil {
			return false, err
		}
	}
	if apart, err = f.spread(ctx, pull, trees); err != nil {
		return false, err
	}
	return apart, f.NoteTrees(trees)
}

// copiesWanted is enough for the failures that the chip bears, and half of all hosts: any majority that could go on without this host then has a copy.
func (f Files) copiesWanted() int { return max(f.Layout().Copies(), (len(f.Layout().Members())+1)/2) }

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
func (f Files) spread(ctx context.Context, v verb, trees []image.Hash) (apart bool, err error) {
	type result struct {
		store string
		err   error
	}
	members, own := f.Layout().Members(), f.Store.Identity()
	wanted := f.copiesWanted()
	others := slices.DeleteFunc(slices.Clone(members), func(host int) bool { return host == f.Here })
	wanted -= len(members) - len(others)
	results := make(chan result, len(others))
	for _, host := range others {
		holder := f.holderAt(host)
		go func() {
			o, err := f.askRPCServer(ctx, host, rpc{Verb: v, Hashes: trees, From: f.Here, Holder: holder})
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

// pullTrees brings trees, and holds them.
func (f Files) pullTrees(ctx context.Context, trees []image.Hash, from int) error {
	if err := f.bringTrees(ctx, trees, from); err != nil {
		return err
	}
	return f.holdTrees(trees)
}

// bringTrees brings trees, with all their files, into this host's store.
func (f Files) bringTrees(ctx context.Context, trees []image.Hash, from int) error {
	var into store.Receiver = f.ForFolders()
	if slices.Contains(trees, f.Image) {
		into = f.Store
	}
	f.hold().Files(trees...)
	if err := f.pullFiles(ctx, into, trees, f.Others(from)); err != nil {
		return err
	}
	f.hold().Trees(trees...)
	files, err := f.Store.Files(trees...)
	if err != nil {
		return err
	}
	return f.pullFiles(ctx, into, files, f.Others(from))
}

// holdTrees answers for trees that have come into the store.
func (f Files) holdTrees(trees []image.Hash) error {
	if err := errors.Join(f.Store.Sync(), f.hold().Sync(), f.ClaimStore(trees...)); err != nil {
		return err
	}
	return f.NoteTrees(trees)
}

// ForFolders is the store, for the folders of jobs. It leaves the logs as much as they may have set aside: a quarter of the room
// that the disk had when this host's instances were started. Guests leave that free too, so they do not bar a small folder.
func (f Files) ForFolders() store.ForFolders {
	const mostReserved = 128 << 20
	if f.IsOutside() || f.temporary { // there are no logs here, or there is no later job
		return store.ForFolders{Store: f.Store, Hold: f.hold()}
	}
	var disk unix.Statfs_t
	_ = unix.Statfs(string(f.Store), &disk) // or else nothing is reserved
	had := hostfile.BytesIn(&disk, disk.Blocks)
	text, _ := os.ReadFile(f.RoomFile())
	if noted, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		had = min(had, noted)
	}
	return store.ForFolders{Store: f.Store, Reserved: min(had/4, mostReserved), Hold: f.hold()}
}

func (f Files) pullTree(ctx context.Context, tree image.Hash, from int) error {
	return f.bringTrees(ctx, []image.Hash{tree}, from)
}

// pullFiles looks among the spares, and then asks one host after another, for what is still missing.
func (f Files) pullFiles(ctx context.Context, into store.Receiver, files []image.Hash, hosts []int) (failures error) {
	files = into.Lacking(files)
	if err := f.Spare().Restore(into, files); errors.Is(err, store.ErrCannotKeep) {
		return err
	} else if errors.Is(err, store.ErrUnreadable) { // then there may be a copy
		failures = err
	}
	for _, host := range answeringFirst(hosts) {
		if files = into.Lacking(files); len(files) == 0 {
			break
		}
		var received error
		_, mends := into.(store.Mender)
		err := f.call(ctx, host, rpc{Verb: send, Hashes: files, OnlySound: mends}, func(conn net.Conn) error {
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
func (f Files) sendFiles(w io.Writer, files []image.Hash, onlySound bool) error {
	// The caller sees what is missing, and takes that for lost.
	if err := f.Spare().Restore(f.Store, f.Store.Lacking(files)); errors.Is(err, store.ErrUnreadable) {
		return err
	}
	if onlySound {
		return f.Store.SendSound(w, files)
	}
	return f.Store.Send(w, files)
}

var errNoCopy = errors.New("there is no other copy of file")

// Disk returns a new view of the chip's files, which finds another copy of any that this host's store lacks.
func (f Files) Disk() *store.Disk { return f.diskOf(noInstance) }

// impatientDisk is Disk for one who waits neither for a host nor for an instance.
func (f Files) impatientDisk() *store.Disk {
	f.givesUp = true
	disk := f.Disk()
	disk.GivesUp = true
	return disk
}

func (f Files) diskOf(id int) *store.Disk {
	disk := f.Store.Disk()
	if f.Fleeting {
		disk.Private = f.Store.Private(f.State)
	}
	disk.Fetch = func(h image.Hash, into store.Receiver) error {
		err := f.fetch(h, into)
		if errors.Is(err, errNoCopy) || errors.Is(err, store.ErrUnreadable) {
			return f.fetchFromInstances(h, into, id)
		}
		return err
	}
	return disk
}

// sources lists the hosts that may have a file: the members, and after them those that were lost and may come back.
func (f Files) sources() []int {
	r, hosts := f.Membership(), f.Others(max(f.Here, f.Entry))
	for host := range r.Hosts() {
		if host != f.Here && r.Concerns(host) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// fetch brings in a file that a kernel wants now. It waits for as long as a host that may have it
// cannot be reached, since a kernel has no way to do without.
func (f Files) fetch(h image.Hash, into store.Receiver) error {
	defer instance.Await("")
	for {
		here := f.Store.CopyTo(into, []image.Hash{h}) // it may have been unreadable only for a moment
		err := f.pullFiles(context.Background(), into, []image.Hash{h}, f.sources())
		if !isUnreachable(err) || f.givesUp {
			return err
		}
		err = errors.Join(here, err)
		log.Printf("waiting for file %v: %v", h, err)
		instance.Await(fmt.Sprintf("file %v, which no host that answers has: %s", h, strings.ReplaceAll(err.Error(), "\n", "; ")))
		time.Sleep(time.Second)
	}
}

// push is Secure from outside. It sends one host the files that it lacks, and has that one secure them.
func (f Files) push(ctx context.Context, trees []image.Hash) error {
	files, err := f.Store.Files(trees...)
	if err != nil {
		return err
	}
	return f.onAnyHost(func(host int) error {
		holder := f.leaseFrom(host)
		o, err := f.askRPCServer(ctx, host, rpc{Verb: lacks, Hashes: files, Holder: holder})
		if err == nil && len(o.Lacking) > 0 {
			_, err = f.askWith(ctx, host, rpc{Verb: receive, Hashes: o.Lacking}, func(conn net.Conn) error { return f.Store.Send(conn, o.Lacking) })
		}
		if err == nil {
			_, err = f.askRPCServer(ctx, host, rpc{Verb: secure, Hashes: trees, Holder: holder})
		}
		return err
	})
}

// receiveFiles keeps the files that follow an RPC, and the end of its line.
func (f Files) receiveFiles(rest io.Reader, files []image.Hash) error {
	if _, err := io.CopyN(io.Discard, rest, 1); err != nil {
		return err
	}
	return f.ForFolders().Receive(rest, files)
}
