package members

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"rookery/internal/replication/replica"
)

// withCopy returns the cluster as it looks from a machine that has been started with a copy of a host's folder.
func (c cluster) withCopy(host int) cluster {
	_, folder := c[host].look()
	c = slices.Clone(c)
	c[host] = &machine{misses: true}
	c[host].start(host, &folder, false)
	return c
}

// reaching answers at once, but for the hosts that are not listed.
func (c cluster) reaching(hosts ...int) Ask {
	return func(_ context.Context, host int, req Request) (Answer, error) {
		if !slices.Contains(hosts, host) {
			return Answer{}, errors.New("it is cut off")
		}
		acceptor, _ := c[host].look()
		return acceptor.Answer(req), nil
	}
}

func (c cluster) recallFrom(t *testing.T, host int, others ...int) {
	t.Helper()
	acceptor, _ := c[host].look()
	answers, claim := map[int]Answer{}, acceptor.Claim()
	for _, other := range others {
		answers[other], _ = c.reaching(other)(t.Context(), other, claim)
	}
	if err := acceptor.Recall(answers); err != nil {
		t.Fatal(err)
	}
}

func (c cluster) decide(t *testing.T, r *Membership, name string, hosts ...int) *Membership {
	p := Proposer{Ask: c.reaching(hosts...), round: 9}
	r, _ = p.Propose(t.Context(), r, Decree{Wish: Wish{Name: name}})
	return r
}

// A copy of host 0's folder is started beside it, and recalls. Then the original reaches only host 1, and the copy only host 2.
func TestACopyOfAHostDoesNotVoteBesideIt(t *testing.T) {
	for _, between := range []string{"nothing", "a restart", "a decree"} {
		c, r := newCluster(3, 3)
		beside := c.withCopy(0)
		beside.recallFrom(t, 0, 1, 2)
		switch between {
		case "a restart":
			c[1].start(1, nil, false)
			c.recallFrom(t, 1, 0, 2)
		case "a decree":
			r = c.decide(t, r, "earlier", 1, 2)
		}
		byCopy, byOriginal := beside.decide(t, r, "copy", 0, 2), c.decide(t, r, "original", 0, 1)
		if byCopy.Len() == r.Len() || byOriginal.Len() > r.Len() {
			t.Fatalf("after %s the copy has the decrees %v, and the original %v", between, byCopy.Decrees(), byOriginal.Decrees())
		}
		// The copy is stopped, and the original gets its vote back.
		if err := c[0].acceptor.Learn(byCopy.Decrees()); err != nil {
			t.Fatal(err)
		}
		c.recallFrom(t, 0, 1, 2)
		if later := c.decide(t, byCopy, "later", 0, 1); later.Len() == byCopy.Len() {
			t.Errorf("after %s the original has no vote", between)
		}
	}
}

// Two processes of one host live on side by side while hosts come and go. Each proposer and each host reaches one of them.
func TestNoTwoDecreesTakeOnePlaceBesideACopy(t *testing.T) {
	for run := range 10 {
		synctest.Test(t, func(t *testing.T) {
			c, founding := newCluster(3+run%2, 5)
			views := []cluster{c, c.withCopy(0)}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var all sync.WaitGroup
			var mu sync.Mutex
			var made []Decree
			for i := range 2 * len(c) {
				view, host, p, r := views[i%2], i/2, Proposer{Ask: views[i%2].ask}, founding
				all.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(rand.N(40 * time.Second)) {
						view.recall(ctx, host)
						kinds := []replica.ChangeKind{replica.Lose, replica.PlanAdd, replica.Finish}
						d := Decree{Change: replica.Change{Kind: kinds[rand.IntN(len(kinds))], Host: 1 + rand.IntN(len(c)-1)}}
						if !r.Layout().Allows(d.Change) {
							d = Decree{Wish: Wish{Name: fmt.Sprint(rand.Int())}}
						}
						r, _ = p.Propose(ctx, r, d)
						mu.Lock()
						if common := min(len(made), r.Len()); !slices.Equal(made[:common], r.Decrees()[:common]) {
							t.Errorf("decrees differ within the first %d", common)
							cancel()
						} else if r.Len() > common {
							made = r.Decrees()
						}
						mu.Unlock()
					}
				})
			}
			all.Wait()
			time.Sleep(time.Minute)
			if len(made) < 10 {
				t.Errorf("only %d decrees were made", len(made))
			}
		})
	}
}
