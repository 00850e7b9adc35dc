package sim_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// Instance 2 is far behind, instance 1 is away, and the leader's checkpoint has rotted. The leader cannot take
// another without a commit, nor commit without sending this one.
func TestRottenCheckpointThatAQuorumNeeds(t *testing.T) {
	t.Parallel()
	rots := map[string]func([]byte) []byte{
		"flipped":   func(data []byte) []byte { data[0] ^= 1; return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	}
	absences := map[string]struct{ leave, back func(*sim.Chip) }{
		"one paused":    {func(c *sim.Chip) { c.Pause(1) }, func(c *sim.Chip) { c.Resume(1) }},
		"one restarted": {func(c *sim.Chip) { c.Kill(1) }, func(c *sim.Chip) { c.Restart(1) }},
		"two restarted": {func(c *sim.Chip) { c.Kill(1); c.Kill(2) }, func(c *sim.Chip) { c.Restart(1); c.Restart(2) }},
	}
	for how, rot := range rots {
		for who, absence := range absences {
			t.Run(how+", "+who, func(t *testing.T) {
				for seed := range seeds.Each(4) {
					s := begin(t, sim.Options{Kernels: 3, Seed: seed, MaxLog: 20_000})
					client := s.attach(0, 0)
					s.Cut(2)
					for range 20 {
						s.call(client, toy.Job{Cargo: make([]byte, 20_000)})
						s.must(s.RunFor(50 * time.Millisecond))
					}
					absence.leave(s.Chip)
					s.Damage(0, "k0.chain.", rot)
					s.Heal()
					client.Send(toy.Job{}.Encode())
					s.must(s.RunFor(10 * time.Second))
					absence.back(s.Chip)
					if count := s.answer(client); count != 21 {
						t.Errorf("seed %d: the kernel counts %d jobs of 21", seed, count)
					}
					s.must(s.RunUntil(s.Whole))
				}
			})
		}
	}
}

// A last record that was synced and confirmed ends in zeros, on the only two disks that have it. Neither may pass as torn.
func TestZeroedTailsOnTwoDisksAreRefused(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, MayHalt: true})
	s.Cut(2)
	s.call(s.attach(0, 0), toy.Job{Cargo: []byte("confirmed")})
	s.each(s.Kill)
	for id := range 2 {
		s.zeroTail(id)
	}
	s.Heal()
	s.each(s.Restart)
	s.must(s.RunUntil(func() bool { return strings.Contains(s.Status(0).Reason, "2 of its 3 disks are bad") }))
}

// zeroTail zeros the end of the last record of kernel 0's log on a disk. The blanks after it stay.
func (s *script) zeroTail(id int) { s.zeroTailBy(id, 12) }

func (s *script) zeroTailBy(id, zeros int) {
	const blank = "not yet written\n"
	s.Damage(id, "k0.log.", func(data []byte) []byte {
		end := len(data)
		for data[end-1] == blank[(end-1)%len(blank)] {
			end--
		}
		clear(data[end-zeros : end])
		return data
	})
}

// The leader's last entry reached nobody, so it was never confirmed. The backups' last is whole on the leader's
// disk. All three end in zeros, and nothing is lost: also if the power fails again before the recovery.
func TestZeroedTailsThatHideNothingAreRecovered(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		s := begin(t, sim.Options{Kernels: 3, Seed: seed})
		client := s.attach(0, 0)
		s.call(client, toy.Job{Cargo: []byte("confirmed")})
		s.must(s.RunFor(500 * time.Millisecond))
		s.Kill(1)
		s.Kill(2)
		client.Send(toy.Job{Cargo: []byte("not confirmed")}.Encode())
		s.must(s.RunFor(10 * time.Millisecond))
		s.Kill(0)
		s.each(s.zeroTail)
		for range seed % 2 {
			s.each(s.Restart)
			s.each(s.Kill)
		}
		s.each(s.Restart)
		if count := s.answer(client); count != 2 {
			t.Errorf("seed %d: the kernel counts %d jobs of 2", seed, count)
		}
		s.must(s.RunUntil(s.Whole))
	}
}

// A restart writes the log out again without its zeroed record, and must not forget what that may have held.
func TestZeroedTailsStayRefused(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, MayHalt: true})
	s.Cut(2)
	s.call(s.attach(0, 0), toy.Job{Cargo: []byte("confirmed")})
	s.each(s.Kill)
	s.Heal()
	for round := range 4 {
		if round%2 == 0 {
			s.zeroTail(0)
			s.zeroTail(1)
		}
		s.each(s.Restart)
		s.must(s.RunUntil(func() bool { return strings.Contains(s.Status(0).Reason, "2 of its 3 disks are bad") }))
		s.each(s.Kill)
	}
}

// Both keepers lose power while they write over their blanks. If either took that for damage, it and one bad disk would be two.
func TestAJournalOutlivesEveryTornWrite(t *testing.T) {
	tearJournals(t, 300, (*sim.Chip).LosePower)
}

// So too if the records are longer than the blanks that were ready for them.
func TestAJournalOutlivesATornWriteThatLengthensIt(t *testing.T) {
	tearJournals(t, 30_000, (*sim.Chip).LosePowerLeavingZeros)
}

func tearJournals(t *testing.T, lastWords int, losePower func(*sim.Chip, int)) {
	t.Parallel()
	for seed := range seeds.Each(160) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { // or all the chips would be kept to the end
			s := begin(t, sim.Options{Kernels: 8, Seed: seed})
			client, job := s.attach(0, 0), toy.Job{Cargo: bytes.Repeat([]byte("cargo"), 300)}
			for range 40 {
				s.call(client, job)
			}
			s.KillWhileWriting(keeperA)
			s.KillWhileWriting(keeperB)
			for range 12 {
				client.Send(toy.Job{Cargo: bytes.Repeat([]byte("cargo"), lastWords)}.Encode())
				s.must(s.RunFor(20 * time.Millisecond))
			}
			s.each(func(id int) { losePower(s.Chip, id) })
			s.each(s.Restart)
			for range 12 {
				s.answer(client)
			}
			s.expectCount(client, 53)
		})
	}
}

// The last record of both journals was confirmed, and has lost a sector. Blanks follow it, but it is not torn.
func TestDamageBeforeTheBlanksIsRefused(t *testing.T) {
	t.Parallel()
	const sector = 512
	s := begin(t, sim.Options{Kernels: 8, MayHalt: true})
	client := s.attach(0, 0)
	for range 40 {
		s.call(client, toy.Job{Cargo: bytes.Repeat([]byte("cargo"), 300)})
	}
	s.each(s.LosePower)
	for _, keeper := range []int{keeperA, keeperB} {
		s.Damage(keeper, "journal.", func(data []byte) []byte {
			blanks := bytes.Index(data, []byte("not yet written"))
			if blanks < 0 {
				t.Fatal("the journal has no blanks")
			}
			clear(data[blanks-sector : blanks])
			return data
		})
	}
	s.each(s.Restart)
	s.must(s.RunUntil(func() bool { return strings.Contains(s.Status(0).Reason, "2 of its 3 disks are bad") }))
}
