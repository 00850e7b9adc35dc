package caps

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestStateCanBeSaved(t *testing.T) {
	if err := codec.Check(); err != nil {
		t.Fatal(err)
	}
}

func (r *rig) requireRevoked(d descriptor) {
	r.t.Helper()
	load, stat := r.load(d.on, r.capOf(d)), r.apply(d.on, r.capOf(d), new(Stat))
	if r.Settle(); load.Err != abi.EKEYREVOKED || stat.Err != abi.EKEYREVOKED {
		r.t.Fatalf("%v: a load gives %v and a call gives %v, want EKEYREVOKED", d, load.Err, stat.Err)
	}
}

func TestLocalWorkSendsNothing(t *testing.T) {
	r := newRig(t, 4)
	root := r.open(2, new(testFile))
	child := r.derive(2, r.derive(2, root))
	r.mmap(child)
	r.finish(r.apply(2, r.capOf(root), new(Revoke)))
	r.requireRevoked(child)
	r.finish(r.exit(r.tables[2].Fork()))
	r.finish(r.exit(r.tables[2]))
	if sent := r.Nodes[2].Counters.Messages; sent != 0 {
		t.Errorf("sent %d messages", sent)
	}
}

// Kernels 1 to k each derive three capabilities and map them. Kernel 0 is the home.
func TestRevokeAsksEachHolderOnce(t *testing.T) {
	const kernels = 80
	for _, shape := range []string{"wide", "deep"} {
		for _, k := range []int{1, 4, 64} {
			for _, caller := range []node.ID{0, kernels - 1} {
				t.Run(fmt.Sprintf("%s/%d holders/from %d", shape, k, caller), func(t *testing.T) {
					r := newRig(t, kernels)
					root := r.open(0, new(testFile))
					want := nodetest.Traffic{Messages: 2 * k, Hops: 2, Hearers: node.Set{0}}
					var victims []descriptor
					for i, parent := 0, root; i < 3*k; i++ {
						child := r.derive(node.ID(1+i%k), parent)
						r.mmap(child)
						victims = append(victims, child)
						want.Hearers.Add(child.on)
						if shape == "deep" {
							parent = child
						}
					}
					if caller != 0 {
						want.Messages, want.Hops = 2*k+2, 4
						want.Hearers.Add(caller)
					}
					got := r.finish(r.apply(caller, r.capOf(root), new(Revoke)))
					if fmt.Sprint(got) != fmt.Sprint(want) {
						t.Errorf("the revoke took %+v, want %+v", got, want)
					}
					for _, victim := range victims {
						r.requireRevoked(victim)
					}
				})
			}
		}
	}
}

func TestHoldersOfMereDescriptorsHearNothing(t *testing.T) {
	r := newRig(t, 64)
	root := r.open(0, new(testFile))
	last := root
	for on := range node.ID(64) {
		last = r.derive(on, last)
	}
	if traffic := r.finish(r.apply(0, r.capOf(root), new(Revoke))); traffic.Messages != 0 {
		t.Errorf("the revoke took %+v", traffic)
	}
	r.requireRevoked(last)
}

func TestChainOf100000(t *testing.T) {
	const links = 100_000
	r := newRig(t, 1)
	file := new(testFile)
	chain := []descriptor{r.open(0, file)}
	for range links {
		chain = append(chain, r.derive(0, chain[len(chain)-1]))
	}
	if _, err := codec.Decode(codec.Append(nil, r.Nodes[0])); err != nil {
		t.Fatalf("the kernel cannot be saved and loaded: %v", err)
	}
	for i := 1; i < links; i += 2 {
		r.finish(r.close(0, r.tables[0], chain[i].fd))
	}
	r.finish(r.apply(0, r.capOf(chain[links/2]), new(Revoke)))
	r.finish(r.load(0, r.capOf(chain[links/2])))
	r.requireRevoked(chain[links/2+2])
	r.requireRevoked(chain[links])
	if r.finish(r.exit(r.tables[0])); file.closes != 1 {
		t.Errorf("the file was closed %d times", file.closes)
	}
	r.requireEmpty()
}

// A race has derives, maps, loads, blocked reads, closes and revokes in flight at once, and delivers
// their messages in any order. It keeps the plain tree of parents, to say what each revoke promised.
type race struct {
	*rig
	random  *rand.Rand
	members []*member
	pending []func() bool // each reports whether its call has ended, and then acts on that
}

type member struct {
	descriptor
	cap             Cap
	parent          *member
	closed, revoked bool // revoked: a revoke of an ancestor, begun after this was derived, has returned
	mapped          bool
}

func (r *race) then(call *nodetest.Call, act func()) {
	r.pending = append(r.pending, func() bool {
		if call.Done {
			act()
		}
		return call.Done
	})
}

func (r *race) begin() {
	m, on := r.members[r.random.IntN(len(r.members))], node.ID(r.random.IntN(len(r.Nodes)))
	switch pick := r.random.IntN(10); {
	case pick < 3:
		call := r.apply(on, m.cap, Derive{Rights: AllRights})
		r.then(call, func() {
			if ticket, ok := call.Answer.(Ticket); ok {
				r.members = append(r.members, &member{descriptor: descriptor{on, r.tables[on].Add(ticket, 0)}, cap: ticket.Cap, parent: m})
			}
		})
	case pick < 5:
		call := r.apply(on, m.cap, new(mapping))
		r.then(call, func() {
			if call.Err == nil && m.cap.Derived {
				m.mapped = true
				r.t.Cleanup(func() { m.cap.Release(r.Nodes[on]) })
			}
		})
	case pick < 7 && m.mapped:
		r.use(m, r.load(on, m.cap))
	case pick == 7 && m.parent != nil:
		r.use(m, r.apply(on, m.cap, &Read{Size: 1}))
	case pick == 8 && m.parent != nil && !m.closed:
		m.closed = true
		r.then(r.close(m.on, r.tables[m.on], m.fd), func() {})
	case pick == 9:
		r.revoke(on, m)
	}
}

func (r *race) use(m *member, call *nodetest.Call) {
	late := m.revoked
	r.then(call, func() {
		if late && call.Err == nil {
			r.t.Fatalf("%v was used after its revoke had returned", m.cap)
		}
	})
}

func (r *race) revoke(on node.ID, m *member) {
	var victims []*member
	for _, other := range r.members {
		for above := other.parent; above != nil; above = above.parent {
			if above == m {
				victims = append(victims, other)
			}
		}
	}
	call := r.apply(on, m.cap, new(Revoke))
	r.then(call, func() {
		for _, victim := range victims {
			victim.revoked = victim.revoked || call.Err == nil
		}
	})
}

func (r *race) check() {
	r.pending = slices.DeleteFunc(r.pending, func(ended func() bool) bool { return ended() })
	for _, m := range r.members {
		for _, n := range r.Nodes {
			if m.revoked && m.mapped && m.cap.Check(n, nil) == nil {
				r.t.Fatalf("kernel %d can use %v after its revoke has returned", n.ID, m.cap)
			}
		}
	}
}

func TestNoRightOutlivesItsRevoke(t *testing.T) {
	usual := 1000
	if testing.Short() {
		usual = 100
	}
	for seed := range seeds.Each(usual) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			file := new(testFile)
			r := &race{rig: newRig(t, 4), random: rand.New(rand.NewPCG(seed, 0))}
			root := r.open(0, file)
			r.members = []*member{{descriptor: root, cap: r.capOf(root)}}
			t.Cleanup(func() { // after the mappings have gone
				for _, table := range r.tables {
					r.finish(r.exit(table))
				}
				if r.requireEmpty(); file.closes != 1 {
					t.Errorf("the file was closed %d times", file.closes)
				}
			})
			for range 400 {
				if r.random.IntN(5) < 2 || !r.DeliverAny(r.random) {
					r.begin()
				}
				r.check()
			}
			r.Settle()
			r.check()
			r.revoke(1, r.members[0])
			r.Settle()
			if r.check(); len(r.pending) > 0 || file.closes != 0 {
				t.Fatalf("%d calls never ended, and the file was closed %d times", len(r.pending), file.closes)
			}
		})
	}
}

func BenchmarkDeriveUseRevokeClose(b *testing.B) {
	r := newRig(b, 1)
	root, table, t := r.open(0, new(testFile)), r.tables[0], r.Nodes[0].NewTask()
	b.ReportAllocs()
	for b.Loop() {
		var asks [5]node.Ask
		ticket, _ := Do[Ticket](t, &asks[0], table, root.fd, Derive{Rights: MayRead})
		fds, _ := table.Install(t, &asks[1], 1024, false, ticket)
		_, _ = Do[abi.Stat](t, &asks[2], table, fds[0], new(Stat))
		_, _ = Do[any](t, &asks[3], table, root.fd, new(Revoke))
		if count, _ := table.Close(t, &asks[4], fds[0], fds[0]); count != 1 {
			b.Fatal("the descriptor was not closed")
		}
	}
}
