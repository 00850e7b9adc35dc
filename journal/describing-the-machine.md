# Describing the machine

**The problem.** `/proc` and `/sys` had what libc and `ps` needed, with zeros for the rest. `lscpu` saw no cores, Open MPI started nothing, `vmstat` and `lslocks` failed, and a program that believed `/proc/cpuinfo` died on a little core.

**The reference** was Debian's Linux 6.12 for riscv64 under qemu-system with four harts, and the tools themselves in a Debian 13 image, on 8 and on 130 kernels. That machine's harts were equal, so the rule for mixed ones was not seen on it.

**The rule.** A figure is true or absent. An empty table is right only where the chip has no such things. [docs/proc.md](../docs/proc.md) has the result.

| question | choice | the other option |
|---|---|---|
| `AT_HWCAP` on a mixed chip | what all cores have | by affinity, as before: it disagreed with `riscv_hwprobe`, and affinity can change |
| clocks in the vDSO | left out | a stub could only make the call, after a jump more |
| the sizes of caches | left out | any number would be invented |
| a kernel's CPU time, faults and switches | taken from its threads' counts when somebody asks | a second count in each trap |
| a silent kernel in `meminfo` and its like | its last figures, as in `sysinfo` | to wait, as before: `make -l` and `free` hung for a kernel that they had nothing to do with |
| `cmdline` | read from the process's memory | the copy from `exec` misses a title that a server sets |
| traffic in `RTM_GETLINK` | only where the request could have declined it, as `ip -s` | always: `getifaddrs` would ask every kernel |
| `VmPeak` | left out | mappings change on several kernels with no message, so a peak needs a history like that of resident pages, in the quick path of `mmap` |
| `Pss` of files' pages | counted in full, and said so | exact: each read would walk every process on every kernel |

**What the tools found in our first version.**
- With each core's type in `uarch`, `lscpu -p` numbered the cores of each type from 0, so eight cores had six numbers. The type now has a line of its own.
- `ss` listed each TCP socket again as MPTCP, whose protocol number is 262 and comes in an attribute. Its low byte is TCP's.
- psutil's `net_if_stats` takes `EOPNOTSUPP` from `SIOCETHTOOL`, and not `ENOTTY`.
- In the simulator, `/proc/locks` had a wrong inode for a memory file that had moved with its process.
