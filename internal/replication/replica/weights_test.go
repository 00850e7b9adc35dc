package replica

import (
	"math/rand/v2"
	"testing"
)

// On the last three hosts nothing can move, so what they get must be right.
func TestUnequalHostsComeDownToThreeThatBearALoss(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 400 {
		kernels, weights := []int{8, 9, 10, 12, 17, 32, 64}[random.IntN(7)], make([]int, 7)
		for host := range weights {
			weights[host] = 1 << random.IntN(4)
		}
		l := Layout{Kernels: kernels, Hosts: 3 + random.IntN(4), Failures: 1}.Weighted(WeightsOf(weights))
		if l.lopsided() {
			t.Fatalf("%d kernels on %v of %v begin lopsided", kernels, l.Members(), weights)
		}
		for range 12 {
			change := Change{Kind: []ChangeKind{Lose, PlanRemove, PlanAdd}[random.IntN(3)], Host: random.IntN(len(weights))}
			if !l.Allows(change) {
				continue
			}
			if l = settled(t, changed(t, l, change)); l.Bears() < 1 || l.lopsided() {
				t.Fatalf("after %+v, hosts %v of %v have %v kernels", change, l.Members(), weights, kernelsByHost(l))
			}
		}
	}
}
