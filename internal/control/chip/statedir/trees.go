package statedir

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// UsesStore is the file by which the store knows the chip.
func (d *Dir) UsesStore() string { return d.Path("uses-store") }

// StoreClaim lists what the chip needs of the store.
func (d *Dir) StoreClaim() (store.Claim, error) { return d.Store.ClaimOf(d.UsesStore()) }

// BeginClaim is for a chip that needs nothing of the store yet, but its image and what is held.
func (d *Dir) BeginClaim() error {
	claim, err := d.StoreClaim()
	if err != nil {
		return err
	}
	return claim.Begin(d.Image)
}

// ClaimStore has the store keep what the chip claims while that exists, and its image and some trees while it may. The bare
// image can always be made again.
func (d *Dir) ClaimStore(trees ...image.Hash) error {
	trees = slices.DeleteFunc(slices.Concat(trees, []image.Hash{d.Image}), func(h image.Hash) bool { return h == d.Image && d.ImageName == "" })
	err := d.Store.NeededBy(d.UsesStore(), trees...)
	if err == nil && len(d.Hosts) > 1 { // a state that has no spares takes no copy along, wherever it is moved
		err = d.Store.KeepFor(d.UsesStore(), trees...)
	}
	return err
}

// NoteTrees records that this host holds trees for the chip.
func (d *Dir) NoteTrees(trees []image.Hash) error {
	err := os.MkdirAll(d.Path("trees"), 0o700)
	for _, tree := range trees {
		err = errors.Join(err, hostfile.Touch(filepath.Join(d.Path("trees"), hex.EncodeToString(tree[:]))))
	}
	return errors.Join(err, hostfile.SyncDir(d.Path("trees")), hostfile.SyncDir(d.State))
}

// NotedTrees is ReadNotes for one that comes back to what it has overlooked.
func (d *Dir) NotedTrees() []image.Hash {
	trees, _ := d.ReadNotes()
	return trees
}

// ReadNotes lists the trees in order.
func (d *Dir) ReadNotes() (trees []image.Hash, _ error) {
	entries, err := os.ReadDir(d.Path("trees"))
	if errors.Is(err, os.ErrNotExist) { // a host that has none has no such folder
		return nil, nil
	}
	for _, e := range entries {
		if b, err := hex.DecodeString(e.Name()); err == nil && len(b) == len(image.Hash{}) {
			trees = append(trees, image.Hash(b))
		}
	}
	return trees, err
}

func SumOfTrees(trees []image.Hash) image.Hash {
	var all []byte
	for _, tree := range trees {
		all = append(all, tree[:]...)
	}
	return image.Sum(all)
}

// SumOfNotes is zero if they cannot be read.
func (d *Dir) SumOfNotes() image.Hash {
	trees, err := d.ReadNotes()
	if err != nil {
		return image.Hash{}
	}
	return SumOfTrees(trees)
}

func (d *Dir) Spare() store.Spare { return store.Spare(d.Path("files")) }

func (d *Dir) RoomFile() string { return d.Path("room") }

// NoteRoom is for ForFolders, which otherwise takes the whole disk to have been free.
func (d *Dir) NoteRoom() {
	_ = os.WriteFile(d.RoomFile(), strconv.AppendUint(nil, d.Store.Room(), 10), 0o600)
}
