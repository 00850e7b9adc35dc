# Debuggers, sanitizers and sandboxes

A trial as a compiler team found that gdb and strace did not work in a guest, that a clean AddressSanitizer program ended with 1, and that ThreadSanitizer could not start.
Options below were weighed on paper unless they have figures. No model in spec/ was written for tracing: 400 seeds of the simulator, with faults, stand in for one.

## Where a trace lives
| option | why not |
|---|---|
| At the job's anchor, which never moves | `wait` covers children and tracees at once, so every wait of a tracer would ask two kernels |
| At the tracee's home | Stops belong to threads, which may be anywhere |
| **With the thread, and a record at the tracer's home** | chosen |

A stopped thread does not move, and waits for the answer to its news, so no numbering is needed. Requests go by way of the tracer's home. Sent straight to the thread, a `PTRACE_CONT` could overtake the news of the stop, and `wait` would then report a stop that was over.
An untraced thread carries one nil pointer.

LeakSanitizer's tracer is a process with `CLONE_VM`, `CLONE_FS` and `CLONE_FILES`. A copy of the table would have satisfied it, but that is pretending. Processes that share memory already share a home, so the table got a count of sharers.

`strace -c` of Debian 13 dies in `strlen(NULL)` as it prints its summary. The first guess was a fault of ours. gdb in the guest shows it at call 258, `riscv_hwprobe`, for which it seems to have no name. It was not tried on Linux.

## Other jobs' descriptors
Closing `/proc/PID/fd` to other jobs would have stopped `rookery check`, whose agents are jobs that derive capabilities from each other. Passing them over sockets would have changed a fault test's workload. So an owner can offer its descriptors with a `prctl` that no Linux program makes.

## The layout
Arena 0 had 64 GiB, with the stack at 52 GiB, which ThreadSanitizer took for 37 bits.

| option | why not |
|---|---|
| Sv48 | AddressSanitizer's shadow assumes Sv39, and the translator's windows could not cover the stack |
| A layout for each program, by its ELF headers | Detection misses static and preloaded runtimes |
| Sv39 with all arenas of 256 GiB | Threads on far kernels would need windows four times as wide |
| **Sv39, with only arena 0 of 256 GiB** | chosen. The narrowest window grew to match |

Linux puts a position-independent program at two thirds of Sv39. That leaves no gap of 128 GiB, which a sanitized program could map here before. So it is at 4.3 GiB, which ThreadSanitizer also accepts. Go's race detector was thought to need Sv48, and takes Sv39 too.

## rseq
A pass through the kernel at each switch would have cost every glibc program. Instead a switch reads one word, and only if the thread's last instruction was no system call.

| 4,999 moves among 8 kernels | messages before | after | pages before | after |
|---|--:|--:|--:|--:|
| a whole process | 15,020 | 15,020 | 104,979 | 104,979 |
| one thread of two | 23,948 | 23,928 | 4,390 | 8,763 |

A thread that moves alone now touches its thread-local page, which follows in the same batch as its stack. Times were too noisy to tell apart: 1.3 and 1.7 s before, 0.9 and 1.9 s after.

All the changes together, one run each on 8 cores: a quarter of the day took 7.26 µs of CPU a change before and 7.30 after. 2,000 runs of `/bin/true` from bash took 0.75 s before and 0.76 s after, at best of three. None was timed by itself.

## seccomp
`golang.org/x/net/bpf` runs the filters. It loads words in network order, and lacks negation, so the input is swapped and a negation becomes a multiplication. Quick paths decline for a thread with a filter or a tracer.

## The host's gdb
It keeps its own halt of a whole process, and does not use `ptrace`, since a tracer is a guest process, and gdb is a client. Thread-local storage is found through the symbol that glibc has for libthread_db.
The first attach found no libraries: gdb asks for `/lib/...`, and mappings are named `/usr/lib/...`. They are now matched by inode.
