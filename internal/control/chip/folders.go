package chip

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"rookery/internal/codec"
	"rookery/internal/control/chip/process"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A SharedFolder is a folder of this machine's that the chip's jobs can be given.
type SharedFolder struct {
	Folder foldermsg.Folder
	// Mounts is as for folder.Share.
	Mounts int
	// Limits are those of the offer, and any that this process has added.
	Limits folder.Limits
	// Close says that this client has no more need of it, and whether its job has ended.
	Close func(finished bool)
}

// ShareFolder has an open directory served to the chip. The arguments are those of folder.Pool.Share, and dir must stay open until Close.
// The offer of a sparse folder need not have the FolderLimits, which cost a short job too much: its server adds them.
//
// On a host of a chip that stays up, that host's folder server does it, and goes on without this process for as long as a
// job has the folder. So does a background server from outside, or if the host's has other rights than this process.
// This process does it only if the job ends with it, or its host has been lost.
func (c *Chip) ShareFolder(ctx context.Context, dir *os.File, o folder.Offer, report func(folder.Report)) (SharedFolder, error) {
	o.Limits.Meet(dir, ownFolders{})
	shared, err := SharedFolder{}, errOtherAccount
	if !c.IsOutside() && !c.OwnerServes {
		shared, err = c.shareWithServer(ctx, &handover{chip: c, dir: dir, offer: o}, report)
	}
	if err == errOtherAccount && !c.IsTemporary() && !c.OwnerServes {
		shared, err = c.shareWithServer(ctx, &handover{chip: c, dir: dir, offer: o, background: true}, report)
	}
	if err == errOtherAccount || err == errHostLost {
		return c.shareItself(ctx, dir, o, report)
	}
	return shared, err
}

// shareItself has this process serve a folder.
func (c *Chip) shareItself(ctx context.Context, dir *os.File, o folder.Offer, report func(folder.Report)) (SharedFolder, error) {
	if o.Sparse != 0 {
		o.Limits.Add(c.FolderLimits())
	}
	pool, _ := ownPools.LoadOrStore(c.State, folder.NewPool(c.FolderConfig()))
	share, err := pool.(*folder.Pool).Share(ctx, dir, o, report)
	if err != nil {
		return SharedFolder{}, err
	}
	return SharedFolder{share.Folder, share.Mounts(), o.Limits, func(finished bool) {
		if finished {
			share.Finish()
		}
		share.Close()
	}}, nil
}

// ownPools has this process's *folder.Pool for each chip, by its state folder.
var ownPools sync.Map

// FolderConfig is for a server of the folders of this chip's jobs.
func (c *Chip) FolderConfig() folder.Config {
	config := folder.Config{Dial: c.dialGateway, Contents: contents{c.JobFiles(), c}, Own: ownFolders{}, Now: c.Instances().Clock}
	config.DatesChip, config.Clock = len(c.Hosts) < 2 && !c.IsOutside(), crc32.ChecksumIEEE([]byte(c.State))|1
	if config.Account = c.folderAccount(); !c.IsTemporary() {
		config.Ledgers, config.StartKeeper = c.ledgerFolder, c.startKeeper
		config.StartFileKeeper, config.FileKeeperCommand = (&folder.SharedKeepers{Launch: c.launchFileKeepers}).Start, process.FilesCommand
		config.IsDown = func() bool { return !c.IsOutside() && c.processes().IsDown() }
	}
	return config
}

// ledgerFolder does not depend on the environment or on the state folder, so that any server of this user's on this machine
// finds what the last one has done. Where another user has taken its name, or there is no /var/tmp, it is in the store.
func (c *Chip) ledgerFolder() (string, error) {
	dir := fmt.Sprint("/var/tmp/", ledgersPrefix, os.Geteuid())
	now := time.Now()
	if hostfile.MakePrivate(dir) != nil || os.Chtimes(dir, now, now) != nil {
		dir = filepath.Join(c.Store.Scratch(), "ledgers")
		if err := hostfile.MakePrivate(dir); err != nil {
			return "", err
		}
	}
	sweepLedgers.Do(func() { go removeAbandonedLedgers(dir) })
	return dir, nil
}

var sweepLedgers sync.Once

// abandoned is the age at which the files of a server that was killed are removed.
const abandoned = 30 * 24 * time.Hour

// removeAbandonedLedgers removes those of servers that were killed long ago, their folderRecords, and their lock keepers' sockets.
func removeAbandonedLedgers(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		stem, isLog := strings.CutSuffix(filepath.Join(dir, e.Name()), ".log")
		info, err := e.Info()
		if err != nil || time.Since(info.ModTime()) <= abandoned {
			continue
		}
		if strings.HasPrefix(e.Name(), recordPrefix) || strings.HasSuffix(e.Name(), folder.ReachSuffix) || e.Type() == os.ModeSocket {
			os.Remove(filepath.Join(dir, e.Name()))
		} else if isLog {
			os.Remove(stem + ".witness") // a link that a server has left by dying in an unlink or a link
			os.Remove(stem + ".term")
			os.Remove(stem + ".log")
		}
	}
}

// JobFiles is where the files go that are made or fetched for a job. Those of a temporary chip end with it.
func (c *Chip) JobFiles() store.ForFolders {
	if c.Fleeting {
		return store.ForFolders{Store: c.Store.Private(c.State), Unsynced: true}
	}
	return c.Files().ForFolders()
}

// contents implements folder.Contents.
type contents struct {
	store.ForFolders
	chip *Chip
}

func (c contents) ForServer() folder.Contents {
	holding := c.chip.Holding()
	return contents{holding.JobFiles(), holding}
}

func (c contents) IsHolding() bool           { return c.Hold.Name() != "" }
func (c contents) CutHold() (release func()) { return c.chip.cutHold() }

func (c contents) PutSecure(ctx context.Context, f *os.File) (e image.Entry, err error) {
	secured := false
	if len(c.chip.Hosts) == 0 && !c.chip.Fleeting {
		e, secured, err = c.PutTwice(f, c.chip.Spare())
	} else {
		e, err = c.PutOne(f)
	}
	if err != nil || secured || e.Size == 0 {
		return e, err
	}
	return e, c.Secure(ctx, []image.Entry{e})
}

// Secure puts the files in trees if there are several hosts, since trees are what those keep track of.
func (c contents) Secure(ctx context.Context, files []image.Entry) error {
	if c.chip.Fleeting {
		return nil
	}
	if len(c.chip.Hosts) == 0 {
		return c.secureOnOneHost(files)
	}
	trees, err := c.PutLists(files)
	if err != nil {
		return err
	}
	// A job that runs would take a failure for its file's own, so no cut is too long for it.
	for {
		chip := c.chip
		if chip.hasLostOwnHost() {
			chip = new(*c.chip)
			chip.Here, chip.Entry = hostnet.Outside, c.chip.Here
		}
		if err := chip.Files().Secure(ctx, trees...); !isUnreachable(err) || ctx.Err() != nil {
			return err
		}
	}
}

// spareTurn keeps this process's fetches from meeting at the spare's own lock, which is tried only every 33 ms.
var spareTurn sync.Mutex

func (c contents) secureOnOneHost(files []image.Entry) error {
	hashes := make([]image.Hash, len(files))
	for i, f := range files {
		hashes[i] = f.Content
	}
	synced := make(chan error, 1)
	go func() { synced <- errors.Join(c.Hold.Sync(), c.Sync()) }()
	spareTurn.Lock()
	err := c.chip.Spare().KeepUsed(c.Store, hashes)
	spareTurn.Unlock()
	return errors.Join(err, <-synced)
}

// gatewayLink implements folder.Link.
type gatewayLink struct{ *instance.Attachment }

func (c *Chip) dialGateway(ctx context.Context, account foldermsg.Account) (folder.Link, error) {
	a, err := instance.Attach(ctx, c.Instances(), account.Gateway(c.Kernels()), instance.AnyInstance)
	if err != nil {
		return nil, err
	}
	if err := c.CheckSame(); err != nil {
		a.Close()
		return nil, err
	}
	return gatewayLink{a}, nil
}

func (l gatewayLink) Send(ctx context.Context, messages ...any) error {
	payloads := make([][]byte, len(messages))
	for i, m := range messages {
		payloads[i] = codec.Append(nil, m)
	}
	return asFolderError(l.SendAll(ctx, payloads...))
}

func (l gatewayLink) Receive(ctx context.Context) (any, error) {
	message, err := node.ReadAsClient(func() ([]byte, error) { return l.Recv(ctx) })
	if change, is := message.(foldermsg.Change); is {
		message = change.Unpacked()
	}
	return message, asFolderError(err)
}

func (l gatewayLink) Close() error {
	now, cancel := context.WithCancel(context.Background())
	cancel()
	var err error
	for err == nil { // Attachment.Close does not tell of an expiry
		_, err = l.Recv(now)
	}
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(err, l.Attachment.Close())
}

func asFolderError(err error) error {
	if errors.Is(err, instance.ErrExpired) {
		return folder.ErrExpired
	}
	return err
}

// folderAccount is this user's, adjusted so that its gateway is one of the fastest cores, where jobs are anchored.
func (c *Chip) folderAccount() foldermsg.Account {
	fastest := c.Fastest()
	if c.IsTemporary() {
		return foldermsg.Account(fastest[0]) // the first to start
	}
	own := folder.OwnAccount()
	return own - foldermsg.Account(own.Gateway(c.Kernels())) + foldermsg.Account(fastest[own%foldermsg.Account(len(fastest))])
}

// FolderGateway is the kernel that is home to the files of this user's folders.
func (c *Chip) FolderGateway() int { return c.folderAccount().Gateway(c.Kernels()) }

// RootAccount is the one that has this process's root as a sparse folder. Each root has its own, and so has each set of mounts.
func (c *Chip) RootAccount() foldermsg.Account {
	which := foldermsg.Account(crc32.ChecksumIEEE(ownRoot())) + 1
	own, kernels := c.folderAccount(), foldermsg.Account(c.Kernels())
	return (own/kernels/2+which)*kernels + own%kernels
}

// ownRoot tells this process's root and mount namespace from all others that exist now.
func ownRoot() []byte {
	var root syscall.Stat_t
	_ = syscall.Stat("/", &root)                  // or else it cannot be served either
	mounts, _ := os.Readlink("/proc/self/ns/mnt") // likewise
	return fmt.Append(nil, mounts, root.Dev, root.Ino)
}
