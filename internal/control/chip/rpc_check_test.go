package chip

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"testing"

	"rookery/internal/control/controller"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/image"
)

// answerOf gives an RPC to a host that has a controller, as the administrator's or as a user's.
func answerOf(t *testing.T, c *Chip, e rpc, pass *hostnet.Pass) (o struct{ Error string }) {
	server := new(rpcServer)
	server.chip.Store(c)
	st, err := newController(c, "process", false, 0, func(string) {})
	check(t, err)
	server.controller.Store(st)
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		server.answer(t.Context(), far, pass)
	}()
	e.Identity = c.Instances().Identity
	go json.NewEncoder(near).Encode(e)
	check(t, json.NewDecoder(near).Decode(&o))
	return o
}

func TestAHostRefusesFalseNumbers(t *testing.T) {
	c, user := rpcServers(t, 3, 3)[0], &hostnet.Pass{Confirm: func() error { return nil }}
	falsehoods := []rpc{{IDs: make([]int, 1<<20)}, {Depth: controller.Verify + 1}, {Known: -1}, {Known: math.MinInt}}
	for _, number := range []int{-1, -2, math.MinInt, 1 << 20, math.MaxInt} {
		falsehoods = append(falsehoods, rpc{IDs: []int{number}}, rpc{From: number, Hashes: []image.Hash{{1}}})
	}
	for _, e := range falsehoods {
		for _, e.Verb = range []verb{feel, look, pull, keepFeeling, decide} {
			for _, pass := range []*hostnet.Pass{user, nil} {
				if answerOf(t, c, e, pass).Error == "" {
					t.Errorf("%.200s is answered", fmt.Sprintf("%+v", e))
				}
			}
		}
	}
	if answerOf(t, c, rpc{Verb: giveUp}, nil).Error == "" {
		t.Error("the chip is given up for no successor")
	}
	for _, e := range []rpc{{Verb: feel, Known: math.MaxInt}, {Verb: look, IDs: []int{2, 0}}} {
		if failure := answerOf(t, c, e, user).Error; failure != "" {
			t.Errorf("%+v: %s", e, failure)
		}
	}
}
