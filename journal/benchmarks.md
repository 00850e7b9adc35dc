# How the workloads are timed

## The problem
A kernel is deterministic, so a guest's clock is the host's *as logged*: it jumps at each log entry, and between entries creeps at a
rate too low to outrun real time. A guest that timed itself would see a private `munmap` take next to nothing, and would never see the
time that its kernel spent waiting for a host core. Both errors flatter us.

## Rates
A workload prints a line when a phase is ready and another when it is done, and waits for an answer each time. `rookery bench` reads
its own clock and the chip's counters at those points. That adds two trips through the client to a phase of some seconds, and leaves
out the making of threads and processes.

## Waits
Three ways were weighed. Only the last was built.

| | why not |
|---|---|
| the guest's clock | see above |
| the instance samples calls at entry and return | it cannot know when a call was *due*, so a thread that has fallen behind would look fast. It also cannot tell a private unmap from one that 64 kernels touched, nor follow a call that returns on another kernel |
| the guest brackets a random sample with a `stamp` call | two more calls for each sample, and one call outside the Linux ABI |

To the kernel, `stamp` does nothing and returns 0. The instance, if a benchmark started it, appends the arguments and the host's time
to a file of its own, so no kernel's state depends on it. A replay stamps again, later, and the earliest stamp counts. At an offered
rate there is no first stamp: the guest passes the time at which the call was due, which is a time on the host's clock.

## The peer
qemu-user runs in the same image, at the same paths, with the same environment, so outputs can be compared byte for byte. Two runs of
`build` under it, in images fetched separately, gave identical files. Logs are left out, since they hold dates.

Hosts differ more than expected. On the 32-core VM of these runs, shared with light work, qemu-user 7.2 took 48.3 and 47.0 s (1,378 and
1,396 s of CPU) where [the first measurements](job-and-target.md) had 30.5 s. It also started 48 `/bin/true` a second where they had
72, which is the same ratio. So a figure means something only beside the peer's from the same run, and `bench` runs both.

## `day`
- 2 million changes a second cannot each have a timer. A thread wakes for a burst of about 32, all due at the same moment, and each
  wait runs from that moment. That is harsher than spacing them evenly.
- The busiest process makes 9% of all changes. Its threads share a descriptor table, trade regions between kernels, and use folders
  that all processes share; that is where most cross-kernel changes came from, before [descriptors were delegated](changing-alone.md).
- Processes with threads on 64 kernels do not fork. At their share it would be hundreds of 64-kernel snapshots a second, which no real
  program does. The others fork more, so that the mix is kept.
