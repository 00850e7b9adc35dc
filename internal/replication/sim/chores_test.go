package sim_test

import (
	"slices"
	"testing"
	"time"

	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

func TestAPacedKernelsSecondBackupKeepsUpWithoutWakingIt(t *testing.T) {
	t.Parallel()
	const kernels, jobs, nap = 8, 100, 50 * time.Millisecond
	chip := sim.New(sim.Options{Kernels: kernels, Seed: 1, Unsynced: true, Factory: func(id int, send machine.Send) machine.Machine {
		atLeisure := func(to machine.Peer, payload []byte) { send(to, slices.Insert(payload, 0, 0)) }
		return hurrying{toy.Factory(kernels, false)(id, atLeisure), true}
	}})
	defer chip.Close()
	kernel := 0
	for slices.Index(chip.Layout().Seats(kernel), kernels) == 2 { // the first keeper also answers for the majority
		kernel++
	}
	second := chip.Layout().Seats(kernel)[2]
	client, err := chip.Attach(kernel, sim.AnyInstance)
	if err != nil {
		t.Fatal(err)
	}
	for id := range jobs {
		client.Send(toy.Job{ID: uint64(id), Hops: 1000, Sleep: int64(nap)}.Encode())
	}
	if err := client.Close(); err != nil { // or its pokes would have the backups probe
		t.Fatal(err)
	}
	var urgent, mail [2]int
	for i, pause := range []time.Duration{time.Second, 2 * time.Second} {
		if err := chip.RunFor(pause); err != nil {
			t.Fatal(err)
		}
		urgent[i], mail[i] = chip.FramesOn(replica.Urgent, second, kernel), chip.FramesOn(replica.Mail, second, kernel)
	}
	if woken, told := urgent[1]-urgent[0], mail[1]-mail[0]; woken > 0 || told < 8 {
		t.Errorf("in two seconds it has woken the leader %d times, and has sent %d acknowledgements as mail", woken, told)
	}
}
