package kernel_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
)

// TestRepeatedRevokeWaitsForTheFirst wants no answer, not even that there is no such user, while a paused kernel has the key.
func TestRepeatedRevokeWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	const kernels, registrar = 6, 3
	guest, ann := compile(t, "testdata/queued.c"), message.User{Name: "ann"}
	eachSeed(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		admin, err := chip.Attach(registrar, sim.AnyInstance)
		if err != nil {
			return err
		}
		admin.Send(codec.Append(nil, message.AddUser{User: ann}))
		if _, err := admin.Recv(); err != nil {
			return err
		}
		chip.Pause(0)
		for range 2 {
			admin.Send(codec.Append(nil, message.RevokeUser{Name: ann.Name}))
		}
		for range 2 {
			if _, err := admin.Recv(); err != nil {
				return err
			}
			if !firstKernelIsTakenOver(chip) {
				return errors.New("a revoke was answered before kernel 0 could have heard of it")
			}
		}
		return checkKeyIsRefused(chip, kernels, ann)
	})
}

func firstKernelIsTakenOver(chip *sim.Chip) bool {
	for instance := 1; instance < chip.Layout().Instances(); instance++ {
		for _, k := range chip.Status(instance).Kernels {
			if k.ID == 0 {
				return true
			}
		}
	}
	return false
}

func checkKeyIsRefused(chip *sim.Chip, kernels int, user message.User) error {
	for kernel := range kernels {
		client, err := chip.Attach(kernel, sim.AnyInstance)
		if err != nil {
			return err
		}
		client.Send(codec.Append(nil, message.FromUser{User: user, Message: codec.Append(nil, message.HoldKey{})}))
		payload, err := client.Recv()
		if err != nil {
			return err
		}
		answer, _ := codec.Decode(payload)
		if refusal, _ := answer.(message.Refused); !strings.Contains(refusal.Reason, "revoked") {
			return fmt.Errorf("kernel %d answers a revoked key with %+v", kernel, answer)
		}
	}
	return nil
}
