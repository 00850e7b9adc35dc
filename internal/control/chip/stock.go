package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// A job's files go to every host that answers at the time (files.go), which may be just half of them. So each host notes the
// trees that it holds for the chip, and keeps fetching those that only others have noted, and whatever its store has lost.
//
// Invariant: a host's instances are shown as up only while it is stocked. That is, since it started and since the members
// last changed, it has heard from every other member, and got all that they had. So a host that is taken away while all
// are up never has the only copy of a folder. One that is leaving with a disk that hangs counts as lost: it has no copy to give.

// stockedFile has the version of the Layout for which the host is stocked, or else why it is not.
func (f Files) stockedFile() string { return f.Path("stocked") }

// unstocked is empty if this host is stocked, and otherwise says why it is not.
func (f Files) unstocked() string {
	if len(f.Hosts) < 2 {
		return ""
	}
	const fetching = "its host has yet to get all of the jobs' folders"
	text, _ := os.ReadFile(f.stockedFile())
	switch version, err := strconv.Atoi(string(text)); {
	case err != nil && len(text) > 0:
		return fetching + ": " + string(text)
	case err != nil || version != f.Layout().Version() || !f.Store.Has(f.Image): // an emptied store shows at once
		return fetching
	}
	return ""
}

// stock fetches the trees that the other members have and this host lacks. It fails if one could not be reached.
// apart says that one of them has another store.
func (f Files) stock(ctx context.Context) (apart bool, failures error) {
	return f.stockFrom(ctx, f.Others(f.Here))
}

// restock is stock for a host that is stocked. It makes no call to those whose heartbeats show the same trees.
func (c *Chip) restock(ctx context.Context, st *controller.Controller) (apart bool, failures error) {
	sum, identity := c.SumOfNotes(), c.Store.Identity()
	var unlike []int
	for _, host := range c.Others(c.Here) {
		if p, recent := st.Heard(host); sum != (image.Hash{}) && recent && p.Trees == sum {
			apart = apart || store.AreApart(p.Store, identity)
		} else {
			unlike = append(unlike, host)
		}
	}
	theyAre, failures := c.Files().stockFrom(ctx, unlike)
	return apart || theyAre, failures
}

func (f Files) stockFrom(ctx context.Context, hosts []int) (apart bool, failures error) {
	stocking.RLock()
	defer stocking.RUnlock()
	f.holding = &holding{Hold: f.Store.HoldFor(f.UsesStore())}
	defer f.hold().Release()
	for _, host := range hosts {
		if f.isLeavingHung(ctx, host) {
			continue
		}
		have := f.NotedTrees()
		asking, cancel := context.WithTimeout(ctx, hostTimeout)
		o, err := f.askRPCServer(asking, host, rpc{Verb: listTrees, Hashes: []image.Hash{statedir.SumOfTrees(have)}})
		cancel()
		apart = apart || err == nil && store.AreApart(o.Store, f.Store.Identity())
		lacking := slices.DeleteFunc(o.Trees, func(tree image.Hash) bool {
			_, found := slices.BinarySearchFunc(have, tree, func(a, b image.Hash) int { return slices.Compare(a[:], b[:]) })
			return found
		})
		for some := range slices.Chunk(lacking, treesAtOnce) {
			err = cmp.Or(err, f.stockTrees(ctx, some, host))
		}
		failures = errors.Join(failures, err)
	}
	return apart, failures
}

// stocking is read-locked by whoever fetches the trees that other hosts have noted.
var stocking sync.RWMutex

// stopStocking lasts until ctx is done, but not for long. If a tree comes back all the same, the next census drops it.
func (c *Chip) stopStocking(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if wait.Until(brief, stocking.TryLock) == nil {
		resume := sync.OnceFunc(stocking.Unlock)
		context.AfterFunc(ctx, resume)
		time.AfterFunc(5*time.Second, resume)
	}
}

// treesAtOnce share their calls and syncs. A live folder makes a tree whenever a job reads something new, so a chip soon has thousands.
const treesAtOnce = 512

// stockTrees fetches trees and holds them. If any fails, it gets the others without it.
func (f Files) stockTrees(ctx context.Context, trees []image.Hash, from int) error {
	switch err := f.bringTrees(ctx, trees, from); {
	case err != nil && len(trees) > 1 && ctx.Err() == nil:
		half := len(trees) / 2
		return cmp.Or(f.stockTrees(ctx, trees[:half], from), f.stockTrees(ctx, trees[half:], from))
	case err != nil && !errors.Is(err, errNoCopy) || ctx.Err() != nil:
		return cmp.Or(err, ctx.Err())
	}
	return f.holdTrees(trees) // what nobody has cannot be waited for, and the rest of its tree must still be kept
}

// isLeavingHung takes the host's own word. One that is only silent may have what nobody else has, and is waited for until it is lost.
func (f Files) isLeavingHung(ctx context.Context, host int) bool {
	r := f.Membership()
	if r.Wish(host).Wanted {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	o, err := f.askRPCServer(ctx, host, rpc{Verb: feel, Known: r.Len()})
	return err == nil && o.Heartbeat.Vitals.Disk >= diskHangs
}

// stockUp is stock, and fails too while the host is not stocked for another reason.
func (f Files) stockUp(ctx context.Context) error {
	if _, err := f.stock(ctx); err != nil {
		return err
	}
	if why := f.unstocked(); why != "" {
		return errors.New(why)
	}
	return nil
}

// stockAll has every other member do so, before one leaves. What is fetched in the time allowed is kept for the next try.
func (c *Chip) stockAll(ctx context.Context, leaving int) error {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(c.Layout().Members(), func(host int) bool { return host == leaving })
	return parallel.Each(len(hosts), len(hosts), func(i int) error {
		_, err := c.ask(ctx, hosts[i], rpc{Verb: stock})
		return err
	})
}

// An inventory compares the store with the notes, which outlive it.
type inventory struct {
	chip *Chip
	// files are those of the noted trees, and listed the trees whose index has been read for that.
	files, listed map[image.Hash]bool
	// lost are those that no member had when they were last asked for.
	lost map[image.Hash]bool
	// spared are the trees of which this process has made spares.
	spared map[image.Hash]bool
	// whole is when the store last had them all.
	whole time.Time
}

// forgetIfDropped begins again if a census has taken away any of the notes.
func (v *inventory) forgetIfDropped(noted []image.Hash) (dropped bool) {
	known := 0
	for _, tree := range noted {
		if _, is := v.listed[tree]; is {
			known++
		}
	}
	if dropped = known < len(v.listed); dropped {
		clear(v.files)
		clear(v.listed)
		clear(v.spared)
	}
	return dropped
}

// missing lists what the store lacks. It fails if there may be more.
func (v *inventory) missing() ([]image.Hash, error) {
	began, changed := time.Now(), v.chip.Store.ChangedSince(v.whole)
	trees, doubt := v.chip.ReadNotes()
	v.forgetIfDropped(trees)
	for _, tree := range trees {
		if v.listed[tree] {
			continue
		}
		contents, err := v.chip.Store.Contents(tree)
		if v.listed[tree], changed = err == nil, true; errors.Is(err, store.ErrUnreadable) {
			doubt = err
		}
		for _, h := range append(contents, tree) {
			v.files[h] = true
		}
	}
	if !changed {
		return nil, doubt
	}
	missing := v.chip.Store.Lacking(slices.Collect(maps.Keys(v.files)))
	if v.whole = began; len(missing) > 0 {
		if v.whole = (time.Time{}); v.forgetIfDropped(v.chip.NotedTrees()) {
			return v.missing()
		}
	}
	return missing, doubt
}

// refill fetches what is missing. It calls alarm first, unless all of that is known to be lost.
func (v *inventory) refill(ctx context.Context, alarm func()) error {
	const cleanerTime = 2 * time.Second // whoever is emptying the store would stumble over what comes back
	c := v.chip
	for again := false; ; again = true { // an index that has come names more files
		missing, doubt := v.missing()
		news := slices.ContainsFunc(missing, func(h image.Hash) bool { return !v.lost[h] })
		if !news && (again || len(missing) == 0) {
			return doubt
		}
		if news {
			alarm()
		}
		if news && !again {
			wait.Sleep(ctx, cleanerTime)
			missing, _ = v.missing() // the last look tells
		}
		if _, err := store.Open(string(c.Store)); err != nil { // it may have gone altogether
			return fmt.Errorf("%w: %w", store.ErrCannotKeep, err)
		}
		err := c.Files().pullFiles(ctx, c.Store, missing, c.Others(c.Here))
		if err != nil && !errors.Is(err, errNoCopy) {
			return err
		}
		if err != nil && news && !c.Store.IsWhole(c.Image) && c.Store.Remake(c.ImageName, c.Image) {
			continue
		}
		if err != nil && news {
			log.Printf("a job's folder is not whole any more: %v", err)
		}
		clear(v.lost)
		for _, h := range c.Store.Lacking(missing) {
			v.lost[h] = true
		}
		if err := errors.Join(c.Store.Sync(), c.ClaimStore(c.NotedTrees()...)); err != nil {
			return err
		}
	}
}

// keepSpares lets a backup of the state folder do without the files that the store will have freed by the time that it is put back.
// A host whose store all the others share cannot do without them. That is one copy, and the host that made a job's spares may be gone.
func (v *inventory) keepSpares() error {
	c := v.chip
	trees := slices.DeleteFunc(c.NotedTrees(), func(tree image.Hash) bool { return v.spared[tree] || len(v.lost) > 0 && !c.Store.IsWhole(tree) })
	if len(trees) == 0 {
		return nil
	}
	if err := c.Spare().Keep(c.Store, trees, c.Image); err != nil {
		return err
	}
	for _, tree := range trees {
		v.spared[tree] = true
	}
	return nil
}

// finishSpares is for a host that stops, and may be backed up next. It does not wait for a disk that hangs.
func (c *Chip) finishSpares() {
	done := make(chan error, 1)
	go func() { done <- c.Spare().Keep(c.Store, c.NotedTrees(), c.Image) }()
	select {
	case <-done:
	case <-time.After(3 * time.Second):
	}
}

// keepStocked begins when the host has the image, and a supervisor. After each round it tells the controller, if there is one, whether the host is stocked,
// and what has failed. It is not stocked before it is marked (controller/history.go).
func (c *Chip) keepStocked(ctx context.Context, st *controller.Controller) {
	const (
		lookEvery = 100 * time.Millisecond
		// A round is this long after the last, if that has left the host stocked, and if not.
		routine, again = 3 * time.Second, 250 * time.Millisecond
		// restShare keeps the rounds of a large store from taking much of the host's time.
		restShare = 20
	)
	v := &inventory{chip: c, files: map[image.Hash]bool{}, listed: map[image.Hash]bool{}, lost: map[image.Hash]bool{}, spared: map[image.Hash]bool{}}
	written := ""
	write := func(text string) {
		if text == written {
			return
		}
		if written = text; replaceFile(c.Files().stockedFile(), text) != nil {
			written = ""
		}
	}
	for stocked := -1; ctx.Err() == nil; {
		version, began := c.Layout().Version(), time.Now()
		err := v.refill(ctx, func() { stocked = -1; write("") })
		rest := max(routine, min(restShare*time.Since(began), time.Minute))
		stock := c.Files().stock
		if st != nil && stocked == version {
			stock = func(ctx context.Context) (bool, error) { return c.restock(ctx, st) }
		}
		apart, missed := stock(ctx)
		if err = errors.Join(err, missed, st.CheckMarked()); err == nil && !apart {
			err = v.keepSpares()
		} else if err == nil {
			_ = v.keepSpares() // the next round tries again
		}
		switch {
		case err == nil:
			stocked = version
		case errors.Is(err, store.ErrCannotKeep):
			stocked = -1
		case stocked != version:
			rest = again
		}
		if stocked == version {
			write(strconv.Itoa(version))
		} else {
			write(strings.ReplaceAll(err.Error(), "\n", "; "))
		}
		c.noteStock(st, stocked == version, err)
		hadImage := c.Store.Has(c.Image)
		for ended := time.Now(); time.Since(ended) < rest && c.Layout().Version() == version && c.Store.Has(c.Image) == hadImage && wait.Sleep(ctx, lookEvery); {
		}
	}
}

// replaceFile shows a reader the old text or the new. If it cannot be written, there is neither.
func replaceFile(path, text string) error {
	err := os.WriteFile(path+".new", []byte(text), 0o600)
	if err != nil {
		return errors.Join(err, hostfile.Remove(path))
	}
	return os.Rename(path+".new", path)
}

// noteStock is told of each round of keepStocked. There is no controller on fewer than three hosts.
func (c *Chip) noteStock(st *controller.Controller, stocked bool, err error) {
	if !errors.Is(err, store.ErrCannotKeep) {
		err = nil
	}
	if st != nil {
		st.NoteStock(stocked, c.SumOfNotes(), c.Store.Identity(), err)
	}
}
