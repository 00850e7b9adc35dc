package syscalls

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sched"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// How a guest asks what its cores have.

func init() { declare(Syscall{Name: "riscv_hwprobe", Run: sysHwprobe}) }

// probesPerStep is how many pairs riscv_hwprobe answers before it lets the kernel do other work.
const probesPerStep = 1024

// probing is how far a riscv_hwprobe has got.
type probing struct {
	cores node.Set // those chosen, less any that lack what is wanted
	done  uint64   // pairs
}

var probingOf = stateOf[probing]()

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
	const whichCPUs, pairSize = 1, 16
	count, size, mask, flags, s := c.Args[1], c.Args[2], c.Args[3], c.Int(4), probingOf(c)
	if flags&^whichCPUs != 0 || flags == whichCPUs && (size == 0 || mask == 0) {
		return 0, abi.EINVAL
	}
	if s.done == 0 && (size != 0 || mask != 0) {
		// An empty set stands for all, when it is there to be filled.
		s.cores, err = c.loadCPUSet(mask, size)
		if err != nil && (err != abi.EINVAL || flags != whichCPUs) {
			return 0, err
		}
	}
	if s.done == 0 && len(s.cores) == 0 {
		s.cores = slices.Clone(c.Node.Everyone())
	}
	if s.done != 0 && c.Thread.Process.Dying() {
		return 0, abi.EINTR
	}
	if err := c.Mem.Flush(); err != nil {
		return 0, err
	}
	addr, pairs := c.Args[0]+s.done*pairSize, make([][2]int64, min(count-s.done, probesPerStep))
	if err := c.Load(addr, pairs); err != nil {
		return 0, err
	}
	chip := c.Node.Config.SeenWith(c.Thread.CPU)
	common := chip.Common(s.cores)
	for i, wanted := range pairs {
		if flags == whichCPUs {
			s.cores = slices.DeleteFunc(s.cores, func(id node.ID) bool { return !satisfies(chip.Cores[id].Extensions, wanted) })
		}
		if answer := probe(wanted[0], common); flags != whichCPUs || answer[0] < 0 {
			pairs[i] = answer
		}
	}
	c.Store(addr, pairs)
	s.done += uint64(len(pairs))
	if s.done < count {
		return 0, c.Task.WakeAt(c.Node.Now() + 1)
	}
	if flags == whichCPUs {
		bits := make([]byte, (c.Node.Kernels()+63)/64*8)
		for _, id := range s.cores {
			bits[id/8] |= 1 << (id % 8)
		}
		c.Mem.Write(mask, bits[:min(size, uint64(len(bits)))])
	}
	return 0, nil
}

// satisfies reports whether a core with some extensions answers a key with the value that is wanted.
func satisfies(has riscv.Extensions, wanted [2]int64) bool {
	answer := probe(wanted[0], has)
	if key := wanted[0]; key == probeBase || key == probeExtensions || key == probePerformance {
		answer[1] &= wanted[1] // these are sets
	}
	return answer == wanted && answer[0] >= 0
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
	const lengthShift, longestMask = 24, 16
	t, arg := c.Thread, c.Args[1]
	may := func(needs riscv.Extensions) bool { return sched.CanRequire(t, needs) }
	switch option := c.Int(0); {
	case option == abi.PR_RISCV_V_GET_CONTROL && may(riscv.V):
		return t.VectorControl.Get(), nil
	case option == abi.PR_RISCV_V_SET_CONTROL && may(riscv.V):
		return 0, t.VectorControl.Set(arg)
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
