package vm

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
)

// A crowd of kernels adds to one byte, each with one instruction, all at once.
func TestCrowdedPageStaysAtHome(t *testing.T) {
	crowdAPage(t, 32, 4)
}

// A few kernels take longer, since each must first have lost the page.
func TestACounterOfAFewKernelsStaysAtHome(t *testing.T) {
	crowdAPage(t, 6, 5)
}

func crowdAPage(t *testing.T, kernels node.ID, rushes int) {
	const amoadd = 0x00b6252f // amoadd.w a0, a1, (a2)
	r, data, code := newRig(t, int(kernels)), private(address(0, 0), 1), private(address(0, 1), 1)
	code.Prot |= riscv.Execute
	r.finish(r.change(0, Fill, data))
	r.finish(r.change(0, Fill, code))
	for i := range uint64(4) {
		r.finish(r.store(0, code.Start+i, byte(uint32(amoadd)>>(8*i))))
	}
	for on := range kernels {
		r.finish(r.load(on, code.Start))
	}
	add := func(on node.ID) *nodetest.Call {
		x, outing, registers := r.threads[on], Outing{}, riscv.Registers{PC: code.Start}
		registers.X[11], registers.X[12] = 1, data.Start
		return r.Start(on, func(t *node.Task, _ *node.Ask) (any, error) {
			x.task = t
			if done, err := x.RunRemoteAtomic(&outing, &registers, riscv.Trap{Access: riscv.Write, Addr: data.Start}); done || err != nil {
				return nil, err
			}
			word, err := x.Word(data.Start)
			if x.Unpin(); err == nil {
				word[0]++
				Of(t.Node).Idle()
			}
			return nil, err
		})
	}
	rush := func(want error) (hops int) {
		var calls []*nodetest.Call
		for on := node.ID(1); on < kernels; on++ {
			calls = append(calls, add(on))
		}
		hops = r.Settle().Hops
		for _, call := range calls {
			if !call.Done || call.Err != want {
				t.Fatalf("an add ended with %v, want %v", call.Err, want)
			}
		}
		return hops
	}
	first, last := rush(nil), 0
	for range rushes - 1 {
		last = rush(nil)
	}
	if first < int(kernels)-1 || last != 2 {
		t.Errorf("the first rush took %d hops and the last %d, want a chain and then 2", first, last)
	}
	sum := r.load(0, data.Start)
	if r.finish(sum); sum.Answer != byte(rushes*int(kernels-1)) {
		t.Errorf("the sum is %v, want %d", sum.Answer, rushes*int(kernels-1))
	}
	data.Prot = riscv.Read
	r.finish(r.change(0, Protect, data))
	rush(abi.EFAULT)
}
