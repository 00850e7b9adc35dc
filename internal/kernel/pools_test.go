package kernel_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// onTwoHosts runs a guest on two pools of two kernels each. meanwhile may send new pools.
func onTwoHosts(t *testing.T, share uint64, args string, meanwhile func(*sim.Chip, func(message.Regroup)) error) {
	onTwoHostsAfter(t, nil, share, args, meanwhile)
}

// onTwoHostsAfter first gives the chip other pools, unless they are nil.
func onTwoHostsAfter(t *testing.T, first *message.Regroup, share uint64, args string, meanwhile func(*sim.Chip, func(message.Regroup)) error) {
	const kernels = 4
	guest := compile(t, "testdata/greed.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Pool, config.Cores[id].Share = id/2, share
	}
	eachSeed(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config)})
		defer chip.Close()
		steward, err := chip.Attach(0, sim.AnyInstance)
		if err == nil && first != nil {
			steward.Send(codec.Append(nil, *first))
			err = chip.RunFor(time.Second)
		}
		if err != nil {
			return err
		}
		finish, err := start(chip, strings.Fields(args)...)
		if err == nil && meanwhile != nil {
			err = meanwhile(chip, func(pools message.Regroup) { steward.Send(codec.Append(nil, pools)) })
		}
		if err := errors.Join(err, finish(), chip.RunFor(5*time.Second)); err != nil {
			return err
		}
		for _, n := range nodesOf(chip, kernels) {
			if debt := vm.Of(n).Debt(); debt != 0 {
				return fmt.Errorf("kernel %d is left with a debt of %d", n.ID, debt)
			}
		}
		return nil
	})
}

func TestAMoveToAFullHostIsRefused(t *testing.T) {
	t.Parallel()
	onTwoHosts(t, 4<<20, "move_in 5", nil)
}

// The margins that the founders' shares call for would take all of the new pool.
func TestASmallNewHostHasSmallMargins(t *testing.T) {
	t.Parallel()
	const large, small = 64 << 20, 6 << 20
	onTwoHostsAfter(t, &message.Regroup{Of: []int{2, 2, 1, 1}, Shares: []uint64{small, small, large, large}}, large, "use 8", nil)
}

func TestAHostThatFilesHaveOverdrawnRunsSmallProcesses(t *testing.T) {
	t.Parallel()
	onTwoHosts(t, 4<<20, "draw_in 5", func(chip *sim.Chip, regroup func(message.Regroup)) error {
		err := chip.RunFor(2 * time.Second)
		regroup(message.Regroup{Of: []int{0, 0, 1, 1}, Shares: []uint64{5 << 18, 5 << 18, 4 << 20, 4 << 20}})
		return err
	})
}

// A pool is not full for pages that can go back to another, or be dropped.
func TestPagesOfAnotherHostMakeWay(t *testing.T) {
	t.Parallel()
	for _, args := range []string{"sent_in 5", "draw_back 5", "move_to_copies 3"} {
		t.Run(args, func(t *testing.T) { onTwoHosts(t, 4<<20, args, nil) })
	}
}

// Two pools of 12 MiB become one: for good, while their guests want no more than before, and for a while, in which one grows.
func TestALostHostKillsNothing(t *testing.T) {
	t.Parallel()
	const share = 6 << 20
	apart := message.Regroup{Of: []int{0, 0, 1, 1}, Shares: []uint64{share, share, share, share}}
	merged := message.Regroup{Of: []int{0, 0, 0, 0}, Shares: []uint64{share / 2, share / 2, share / 2, share / 2}}
	t.Run("steady", func(t *testing.T) {
		onTwoHosts(t, share, "steady 6", func(chip *sim.Chip, regroup func(message.Regroup)) error {
			err := chip.RunFor(2 * time.Second)
			regroup(merged)
			return err
		})
	})
	t.Run("for newcomers", func(t *testing.T) {
		onTwoHosts(t, share, "newcomers 7", func(chip *sim.Chip, regroup func(message.Regroup)) error {
			err := chip.RunFor(2 * time.Second)
			regroup(merged)
			return err
		})
	})
	t.Run("growing", func(t *testing.T) {
		onTwoHosts(t, share, "grow_meanwhile 5", func(chip *sim.Chip, regroup func(message.Regroup)) error {
			err := chip.RunFor(2 * time.Second)
			regroup(merged)
			err = errors.Join(err, chip.RunFor(3*time.Second))
			regroup(apart)
			return err
		})
	})
}

// Both cases have other pools for a while.
func TestPoolsThatComeBack(t *testing.T) {
	t.Parallel()
	const share = 6 << 20
	apart := message.Regroup{Of: []int{0, 0, 1, 1}, Shares: []uint64{share, share, share, share}}
	merged := message.Regroup{Of: []int{0, 0, 0, 0}, Shares: []uint64{share / 4, share / 4, share / 4, share / 4}}
	for _, args := range []string{"grow_on_less 9", "grow_afterwards 7"} {
		t.Run(args, func(t *testing.T) {
			onTwoHosts(t, share, args, func(chip *sim.Chip, regroup func(message.Regroup)) error {
				err := chip.RunFor(2 * time.Second)
				regroup(merged)
				err = errors.Join(err, chip.RunFor(3*time.Second))
				regroup(apart)
				return err
			})
		})
	}
}
