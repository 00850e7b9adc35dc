package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sched"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// How a guest asks what its cores have.

func init() { declare(Syscall{Name: "riscv_hwprobe", Run: sysHwprobe}) }

// mostProbes bounds the keys of one riscv_hwprobe.
const mostProbes = 256

// The keys of riscv_hwprobe.
const (
	probeVendor = iota
	probeArchitecture
	probeImplementation
	probeBase
	probeExtensions
	probePerformance
	probeZeroBlock
	probeHighestAddress
	probeTimeFrequency
	probeMisaligned
	probeMisalignedVectors
	_
	probeFlushBlock
)

// sysHwprobe tells what all the chosen cores have, or which of them have what the caller wants.
func sysHwprobe(c *Call) (_ uint64, err error) {
	const whichCPUs = 1
	flags, size, mask := c.Int(4), c.Args[2], c.Args[3]
	if flags&^whichCPUs != 0 || c.Args[1] > mostProbes || flags == whichCPUs && (size == 0 || mask == 0) {
		return 0, abi.EINVAL
	}
	var set node.Set
	if size != 0 || mask != 0 {
		// An empty set stands for all, when it is there to be filled.
		if set, err = c.loadCPUSet(mask, size); err != nil && (err != abi.EINVAL || flags != whichCPUs) {
			return 0, err
		}
	}
	pairs := make([][2]int64, c.Args[1])
	if err := c.Load(c.Args[0], pairs); err != nil {
		return 0, err
	}
	if flags == whichCPUs {
		c.Mem.Write(mask, coresThatHave(c.Node, set, pairs, size))
	}
	common := c.Node.Config.Common(set)
	for i := range pairs {
		if answer := probe(pairs[i][0], common); flags != whichCPUs || answer[0] < 0 {
			pairs[i] = answer
		}
	}
	c.Store(c.Args[0], pairs)
	return 0, nil
}

// coresThatHave returns the mask, of at most size bytes, of the cores in a set that answer as the pairs do.
func coresThatHave(n *node.Node, set node.Set, pairs [][2]int64, size uint64) []byte {
	mask := make([]byte, (n.Kernels()+63)/64*8)
	for id, core := range n.Config.Cores {
		fits := set == nil || set.Has(node.ID(id))
		for _, wanted := range pairs {
			has := probe(wanted[0], core.Extensions)
			if key := wanted[0]; key == probeBase || key == probeExtensions || key == probePerformance {
				has[1] &= wanted[1] // these are sets
			}
			fits = fits && has == wanted && has[0] >= 0
		}
		mask[id/8] |= byte(truth(fits)) << (id % 8)
	}
	return mask[:min(size, uint64(len(mask)))]
}

// everyCoreProbes is F and D, C, Zihintpause, Zca, Zcd, Zicntr, Zaamo and Zalrsc.
const everyCoreProbes = 3 | 1<<36 | 1<<43 | 1<<45 | 1<<50 | 3<<56

// probeBits has Linux's bit for each extension. V has five more, for its subsets.
var probeBits = [...]riscv.Extensions{
	2: riscv.V, 3: riscv.Zba, 4: riscv.Zbb, 5: riscv.Zbs, 6: riscv.Zicboz, 7: riscv.Zbc, 8: riscv.Zbkb, 16: riscv.Zkt,
	17: riscv.Zvbb, 19: riscv.Zvkb, 26: riscv.Zvkt, 27: riscv.Zfh, 28: riscv.Zfhmin, 29: riscv.Zihintntl, 30: riscv.Zvfh,
	31: riscv.Zvfhmin, 32: riscv.Zfa, 35: riscv.Zicond, 37: riscv.V, 38: riscv.V, 39: riscv.V, 40: riscv.V, 41: riscv.V,
	42: riscv.Zimop, 44: riscv.Zcb, 47: riscv.Zcmop, 48: riscv.Zawrs, 49: riscv.Supm, 51: riscv.Zihpm, 55: riscv.Zicbom, 60: riscv.Zicbop,
}

func probe(key int64, has riscv.Extensions) [2]int64 {
	const ima, fast, unsupported = 1, 3, 4
	with := func(e riscv.Extensions) int64 { return int64(truth(has&e != 0)) }
	var value int64
	switch key {
	case probeVendor, probeArchitecture, probeImplementation:
	case probeBase:
		value = ima
	case probeExtensions:
		value = everyCoreProbes
		for bit, e := range probeBits {
			value |= with(e) << bit
		}
	case probePerformance, probeMisaligned:
		value = fast
	case probeMisalignedVectors:
		value = [...]int64{unsupported, fast}[with(riscv.V)]
	case probeZeroBlock:
		value = riscv.CacheBlock * with(riscv.Zicboz)
	case probeFlushBlock:
		value = riscv.CacheBlock * with(riscv.Zicbom)
	case probeHighestAddress:
		value = vm.Top - 1
	case probeTimeFrequency:
		value = node.Second
	default:
		key = -1
	}
	return [2]int64{key, value}
}

// controlHardware does the options of prctl that concern vectors and pointer masking.
func controlHardware(c *Call) (uint64, error) {
	const vectorsOn, lengthShift, longestMask = 2, 24, 16
	t, arg := c.Thread, c.Args[1]
	may := func(needs riscv.Extensions) bool { return sched.CanRequire(t, needs) }
	switch option := c.Int(0); {
	case option == abi.PR_RISCV_V_GET_CONTROL && may(riscv.V):
		return vectorsOn, nil
	case option == abi.PR_RISCV_V_SET_CONTROL && may(riscv.V) && arg&^vectorsOn == 0:
		return 0, nil
	case [3]uint64(c.Args[2:]) != [3]uint64{} || !may(riscv.Supm):
	case option == abi.PR_GET_TAGGED_ADDR_CTRL && arg == 0:
		return uint64(t.Registers.IgnoredBits) << lengthShift, nil
	case option == abi.PR_SET_TAGGED_ADDR_CTRL && arg == 0:
		t.Registers.IgnoredBits = 0
		return 0, nil
	// The lowest bit asks for tags in the arguments of calls. It is refused, as by Linux with abi.tagged_addr_disabled.
	case option == abi.PR_SET_TAGGED_ADDR_CTRL && arg%(1<<lengthShift) == 0 && arg>>lengthShift <= longestMask:
		if t.Registers.IgnoredBits = 7; arg>>lengthShift > 7 {
			t.Registers.IgnoredBits = longestMask
		}
		sched.Require(t, riscv.Supm)
		return 0, nil
	}
	return 0, abi.EINVAL
}
