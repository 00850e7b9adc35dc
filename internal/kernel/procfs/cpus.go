package procfs

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/riscv"
)

// The files that describe the cores: /proc/cpuinfo, and their topology in /sys.
// The chip is one package and one NUMA node. Each core has one hardware thread, and each run of equal cores is a cluster.

const (
	cpus  = "devices/system/cpu/"
	nodes = "devices/system/node/"
)

var cpuFiles = slices.Concat(
	[]fixedFile{
		{cpus + "online", asList(allCPUs)},
		{cpus + "enabled", asList(allCPUs)},
		{cpus + "possible", asList(allCPUs)},
		{cpus + "present", asList(allCPUs)},
		{cpus + "offline", constant("")},
		{cpus + "isolated", constant("")},
		{cpus + "kernel_max", text(func(n *node.Node, _ int) string { return strconv.Itoa(n.Kernels() - 1) })},
		{cpus + "smt/active", constant("0")},
		{cpus + "smt/control", constant("notimplemented")},
		{cpus + "cpu#/online", constant("1")},
		{cpus + "cpu#/cpu_capacity", text(capacity)},
		{cpus + "cpu#/cpufreq/affected_cpus", asList(thisCPU)},
		{cpus + "cpu#/cpufreq/related_cpus", asList(thisCPU)},
		{cpus + "cpu#/cpufreq/cpuinfo_cur_freq", text(kilohertz)},
		{cpus + "cpu#/cpufreq/cpuinfo_max_freq", text(kilohertz)},
		{cpus + "cpu#/cpufreq/cpuinfo_min_freq", text(kilohertz)},
		{cpus + "cpu#/cpufreq/scaling_cur_freq", text(kilohertz)},
		{cpus + "cpu#/cpufreq/scaling_max_freq", text(kilohertz)},
		{cpus + "cpu#/cpufreq/scaling_min_freq", text(kilohertz)},
		{cpus + "cpu#/cpufreq/scaling_governor", constant("performance")},
		{cpus + "cpu#/topology/core_id", asList(thisCPU)},
		{cpus + "cpu#/topology/cluster_id", text(func(n *node.Node, cpu int) string { return strconv.Itoa(clusterIDs(n)[cpu]) })},
		{cpus + "cpu#/topology/physical_package_id", constant("0")},
		{nodes + "online", constant("0")},
		{nodes + "possible", constant("0")},
		{nodes + "has_cpu", constant("0")},
		{nodes + "has_memory", constant("0")},
		{nodes + "has_normal_memory", constant("0")},
		{nodes + "node0/cpulist", asList(allCPUs)},
		{nodes + "node0/cpumap", asMask(allCPUs)},
		{nodes + "node0/distance", constant("10")},
		{"kernel/address_bits", constant("64")},
		{"kernel/cpu_byteorder", constant("little")},
	},
	topologyFiles("core_cpus", thisCPU), topologyFiles("thread_siblings", thisCPU), topologyFiles("cluster_cpus", cluster),
	topologyFiles("package_cpus", allCPUs), topologyFiles("core_siblings", allCPUs),
	cacheFiles("index0", "Data"), cacheFiles("index1", "Instruction"),
)

var cpuLinks = []fixedLink{
	{cpus + "cpu#/node0", "../../node/node0"},
	{nodes + "node0/cpu#", "../../cpu/cpu#"},
	{"bus/cpu/devices/cpu#", "../../../" + cpus + "cpu#"},
	{"bus/node/devices/node0", "../../../" + nodes + "node0"},
}

// A cpuGroup gives the CPUs that have something in common with one.
type cpuGroup func(n *node.Node, cpu int) node.Set

func thisCPU(_ *node.Node, cpu int) node.Set { return node.Set{node.ID(cpu)} }

func allCPUs(n *node.Node, _ int) node.Set { return n.Everyone() }

func cluster(n *node.Node, cpu int) (members node.Set) {
	ids := clusterIDs(n)
	for other, id := range ids {
		if id == ids[cpu] {
			members = append(members, node.ID(other))
		}
	}
	return members
}

// clusterIDs returns the cluster of each core.
func clusterIDs(n *node.Node) []int {
	cores := n.Config.Cores
	ids := make([]int, len(cores))
	for i := 1; i < len(cores); i++ {
		ids[i] = ids[i-1]
		if a, b := cores[i-1], cores[i]; a.Type != b.Type || a.Hertz != b.Hertz || a.Extensions != b.Extensions {
			ids[i]++
		}
	}
	return ids
}

func asList(group cpuGroup) reader {
	return text(func(n *node.Node, cpu int) string { return cpuList(group(n, cpu)) })
}

func asMask(group cpuGroup) reader {
	return text(func(n *node.Node, cpu int) string { return cpuMask(group(n, cpu), n.Kernels()) })
}

func topologyFiles(name string, group cpuGroup) []fixedFile {
	path := cpus + "cpu#/topology/" + name
	return []fixedFile{{path, asMask(group)}, {path + "_list", asList(group)}}
}

// cacheFiles describes a first-level cache. Only the size of its blocks is modelled, and Linux too leaves out the files
// for what it does not know.
func cacheFiles(index, kind string) []fixedFile {
	dir := cpus + "cpu#/cache/" + index + "/"
	return []fixedFile{
		{dir + "level", constant("1")},
		{dir + "type", constant(kind)},
		{dir + "coherency_line_size", number(riscv.CacheBlock)},
		{dir + "shared_cpu_map", asMask(thisCPU)},
		{dir + "shared_cpu_list", asList(thisCPU)},
	}
}

// cpuList writes a set as ranges, such as "0-3,8".
func cpuList(set node.Set) string {
	var ranges []string
	for first, last := 0, 0; first < len(set); first = last + 1 {
		for last = first; last+1 < len(set) && set[last+1] == set[last]+1; last++ {
		}
		ranges = append(ranges, fmt.Sprint(set[first]))
		if last > first {
			ranges[len(ranges)-1] += fmt.Sprint("-", set[last])
		}
	}
	return strings.Join(ranges, ",")
}

// cpuMask writes a set in as many hexadecimal digits as a chip of so many CPUs needs, with a comma before every eight.
func cpuMask(set node.Set, count int) string {
	digits := make([]byte, (count+3)/4)
	for _, cpu := range set {
		digits[cpu/4] |= 1 << (cpu % 4)
	}
	var mask []byte
	for i, digit := range slices.Backward(digits) {
		mask = strconv.AppendUint(mask, uint64(digit), 16)
		if i%8 == 0 && i > 0 {
			mask = append(mask, ',')
		}
	}
	return string(mask)
}

func kilohertz(n *node.Node, cpu int) string { return fmt.Sprint(n.Config.Cores[cpu].Hertz / 1000) }

// capacity is a core's speed, where the fastest has 1024.
func capacity(n *node.Node, cpu int) string {
	fastest := slices.MaxFunc(n.Config.Cores, func(a, b node.Core) int { return cmp.Compare(a.Hertz, b.Hertz) })
	return fmt.Sprint(max(1, 1024*n.Config.Cores[cpu].Hertz/max(1, fastest.Hertz)))
}

// cpuinfo has, as Linux's does, what all cores share in "isa" and each core's own extensions in "hart isa".
// The three ids are 0, which RISC-V defines as "not implemented". riscv_hwprobe gives the same.
// All cores have one "uarch", or else lscpu would number those of each type from 0, and scripts would count too few.
func cpuinfo(t *node.Task, q *fs.Query, _ int) (string, error) {
	const block = "processor\t: %d\nhart\t\t: %[1]d\nisa\t\t: %s\nmmu\t\t: sv48\nuarch\t\t: rookery,core\n" +
		"mvendorid\t: 0x0\nmarchid\t\t: 0x0\nmimpid\t\t: 0x0\nhart isa\t: %s\ncore type\t: %s\ncpu MHz\t\t: %d\n"
	chip := t.Node.Config.SeenWith(proc.Of(t.Node).CPUOf(q.PID))
	shortest := slices.MinFunc(chip.Cores, func(a, b node.Core) int { return cmp.Compare(a.Extensions.VLEN(), b.Extensions.VLEN()) })
	common := isaString(chip.Common(nil).WithVLEN(shortest.Extensions.VLEN()))
	var blocks []string
	var own string
	for id, core := range chip.Cores {
		if id == 0 || core.Extensions != chip.Cores[id-1].Extensions {
			own = isaString(core.Extensions)
		}
		blocks = append(blocks, fmt.Sprintf(block, id, common, own, core.Type, core.Hertz/1e6))
	}
	return strings.Join(blocks, "\n") + "\n", nil
}

// isaString names the extensions in RISC-V's canonical order, with those that every core has and the subsets of V.
func isaString(has riscv.Extensions) string {
	letters := "rv64imafdc"
	names := append(strings.Fields("zicntr zicsr zifencei zihintpause zaamo zalrsc zca zcd"), (has &^ riscv.V).Names()...)
	if has&riscv.V != 0 {
		letters += "v"
		names = append(names, "zve32f", "zve32x", "zve64d", "zve64f", "zve64x", fmt.Sprintf("zvl%db", has.VLEN()))
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(category(a), category(b)), cmp.Compare(a, b)) })
	return letters + "_" + strings.Join(names, "_")
}

// category ranks an extension: those that begin with z go by their second letter, and the others follow.
func category(name string) int {
	const order = "imafdqlcbkjtpvh"
	if name[0] != 'z' {
		return len(order)
	}
	return strings.IndexByte(order, name[1])
}
