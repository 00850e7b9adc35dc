package fs

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

const ann, bob = 1001, 1002

func (p *Path) as(user uint32) *Path {
	p.caller.Credentials = cred.Login(cred.Owner{UID: user, GID: user}, nil)
	return p
}

// A directory's attributes are not granted while names are being made in it. Its mode is.
func TestAUserPaysOnceForADirectory(t *testing.T) {
	c := newChip(t, 16, []string{"usr/include/stdio.h"}, nil)
	c.costs(0, "reading from the image", 5, c.path("/usr/include/stdio.h").as(ann).reading())
	c.must(1, c.path("/tmp/d").mkdir())
	c.must(1, c.path("/tmp/d").editing(SetMode{Mode: 0o777}))
	c.must(5, c.path("/tmp/d/first").as(ann).writing(0, ""))
	c.costs(2, "creating", 5, c.path("/tmp/d/x").as(ann).writing(abi.O_EXCL, "x"))
	c.costs(2, "renaming", 5, c.path("/tmp/d/x").as(ann).renaming(c.path("/tmp/d/y").as(ann), 0))
	c.costs(2, "removing", 5, c.path("/tmp/d/y").as(ann).removing(false))
	c.costs(2, "shutting the directory", 1, c.path("/tmp/d").editing(SetMode{Mode: 0o700}))
	if _, err := c.try(5, c.path("/tmp/d/first").as(ann).reading()); err != abi.EACCES {
		t.Errorf("a kernel that was granted the old mode reads with %v", err)
	}
}

// Root renames a file of Bob's over one of Ann's, in a sticky directory, while she gets rid of hers.
func TestTheStickyBitHoldsWhileANameChangesHands(t *testing.T) {
	for seed := range uint64(300) {
		c, random := newChip(t, 4, nil, nil), rand.New(rand.NewPCG(seed, 0))
		c.must(1, c.path("/tmp/name").as(ann).creating())
		c.must(2, c.path("/tmp/next").as(bob).creating())
		remove := c.path("/tmp/name").as(ann).removing(false)
		if seed%2 == 1 {
			remove = c.path("/tmp/name").as(ann).renaming(c.path("/tmp/taken").as(ann), 0)
		}
		actions := []action{remove, c.path("/tmp/next").renaming(c.path("/tmp/name"), 0)}
		c.race(random, 4, func(int) (next action) {
			if len(actions) > 0 {
				next, actions = actions[0], actions[1:]
			}
			return next
		}, func(int, *nodetest.Call) {})
		if stat, err := c.try(0, step(c.path("/tmp/name").Stat)); err != nil || stat.(abi.Stat).UID != bob {
			t.Fatalf("seed %d: Ann has taken Bob's file away: %v", seed, err)
		}
	}
}

// Linux checks a directory's mode under the lock that chmod takes. So once Ann is shut out, her names stand still.
func TestNoNameChangesAfterTheChmodThatForbidsIt(t *testing.T) {
	for seed := range uint64(1000) {
		c, random := newChip(t, 5, nil, nil), rand.New(rand.NewPCG(seed, 0))
		for i, dir := range []string{"/tmp/d", "/tmp/e"} {
			c.must(node.ID(seed/5+uint64(i))%5, c.path(dir).mkdir())
			c.must(1, c.path(dir).editing(SetMode{Mode: 0o777}))
			c.must(2, c.path(dir+"/old").as(ann).creating())
		}
		if seed%2 == 0 {
			c.spread(c.directory("/tmp/d"))
			c.Settle()
		}
		hers := func(path string) *Path { return c.path("/tmp/" + path).as(ann) }
		race := []struct {
			change  action
			watched string
		}{
			{hers("d/new").creating(), "d/new"},
			{hers("d/old").removing(false), "d/old"},
			{hers("e/old").linking(hers("d/new")), "d/new"},
			{hers("e/old").renaming(hers("d/new"), 0), "d/new"},
			{hers("d/old").renaming(hers("e/new"), 0), "e/new"},
		}[seed%5]
		shut, look := c.path("/tmp/d").editing(SetMode{Mode: 0o755}), step(hers(race.watched).Stat)
		isShut, seen := false, error(nil)
		actions := []action{race.change, func(t *node.Task, ask *node.Ask) (_ any, err error) {
			if !isShut {
				if _, err := shut(t, ask); err != nil {
					return nil, err
				}
				isShut = true
			}
			_, seen = look(t, ask)
			return nil, seen
		}}
		c.race(random, 5, func(int) (next action) {
			if len(actions) > 0 {
				next, actions = actions[0], actions[1:]
			}
			return next
		}, func(int, *nodetest.Call) {})
		if _, last := c.try(0, step(hers(race.watched).Stat)); !isShut || last != seen {
			t.Errorf("seed %d: %s was %v after the chmod, and then %v", seed, race.watched, seen, last)
		}
	}
}

// Once a file in a sticky directory is Bob's, Ann's removal of it has happened or never will. Linux lets a stat slip in
// between, but not a listing, which takes the directory's lock.
func TestNoNameGoesAfterTheChownThatForbidsIt(t *testing.T) {
	for seed := range uint64(1000) {
		c, random := newChip(t, 5, nil, nil), rand.New(rand.NewPCG(seed, 0))
		hers := func(name string) *Path { return c.path("/tmp/" + name).as(ann) }
		c.must(node.ID(seed/5%5), hers("file").creating())
		c.must(node.ID(seed/5%5), hers("dir").mkdir())
		c.must(2, hers("other").creating())
		race := []struct {
			change  action
			watched string
		}{
			{hers("file").removing(false), "/tmp/file"},
			{hers("file").renaming(hers("new"), 0), "/tmp/file"},
			{hers("other").renaming(hers("file"), 0), "/tmp/file"},
			{hers("dir").removing(true), "/tmp/dir"},
			{hers("dir").renaming(hers("new"), 0), "/tmp/dir"},
		}[seed%5]
		give := c.path(race.watched).editing(SetOwner{Owner: cred.Owner{UID: bob, GID: bob}})
		look, given, seen := step(c.path(race.watched).Stat), false, false
		isBobs := func(stat any, err error) bool { return err == nil && stat.(abi.Stat).UID == bob }
		actions := []action{race.change, func(t *node.Task, ask *node.Ask) (any, error) {
			if !given {
				if _, err := give(t, ask); err != nil {
					return nil, err
				}
				given = true
			}
			stat, err := look(t, ask)
			seen = isBobs(stat, err)
			return nil, err
		}}
		c.race(random, 5, func(int) (next action) {
			if len(actions) > 0 {
				next, actions = actions[0], actions[1:]
			}
			return next
		}, func(int, *nodetest.Call) {})
		if seen && !isBobs(c.try(0, step(c.path(race.watched).Stat))) {
			t.Errorf("seed %d: %s was Bob's after the chown, and then Ann took it", seed, race.watched)
		}
	}
}
