# Starting, finding and ending a chip's processes

## The problem

A chip must outlive its supervisor and its clients, `status` must answer while instances are paused or dead, and `run` must
leave nothing behind even after SIGKILL. The obvious design, a daemon that owns the processes and answers on a socket, fails the
first: every command would then depend on the one process that is allowed to die.

## The state folder is the only authority

- **Who is instance 7?** It holds an `fcntl` lock on its own file, and `F_GETLK` gives the holder's pid. A pid file goes stale
  and may name a stranger; asking the instance fails when it is paused, which is just when `fault resume` needs to know.
- **Should it run?** `fault kill` makes a file and then looks for the lock; an instance takes the lock and then looks for the
  file. One always sees the other, so a kill cannot be lost to a restart that was already under way.
- The supervisor only restarts what has neither a lock nor such a file. It keeps nothing, so `up` or `fault restart` can
  start another, which adopts the running instances.

For `run`, the supervisor reads a pipe that only `run` can write. At its end the supervisor kills the instances and removes
the folder. It is started before the folder is made, so there is no moment at which nobody would clean up.

## Start-up

`rookery run --image debian -- true`, on a 32-core VM that was shared with other work:

| kernels | wall, s | host CPU, s |
|---|---|---|
| 8 | 0.08, 0.10, 0.14 | 0.12 to 0.13 |
| 256 | 0.69, 0.86, 0.98 | 3.5 to 3.7 |

A profile at 256 is flat: 19% page faults, 16% package initialisers (of which a library's `cpuid` instructions, which trap in
a VM, are 3.5 points), 9% Go's monitor thread, 6% making threads. Nothing was tuned, since both bars (0.3 s and 2 s) were met.
Instances skip the command line's parser.

`up --kernels 1000`, confined to two cores of that VM that others were also using, took 22 s. Idle, it used 0.001 of a core,
2.1 GiB (PSS) and 7,871 threads; the limits check assumes 8 threads and 8 MiB for each kernel. Resuming that chip after `down` did
not finish in six minutes at commit 3915b3b: each overloaded instance gave up on its witnesses and called the roll itself, and
one that was looked at had 1,670 descriptors open. At commit 1c985de, where no instance is its own witness, the same chip
started in 8.4 s, answered `ps` in 1.4 s and resumed in 17.5 s (one run, with the two cores still shared).

## What the tests found

- The test that no two instances share a writable file failed the first time: all held a pipe that the *caller* of
  `rookery up` had left open. That would also have hung any script that waited for its end. Inherited descriptors are now
  closed on exec.
- A job's stdin is read only when the job reads or polls it. Reading eagerly, as `ssh` does, would eat the rest of the input of
  `while read x; do rookery exec ...; done`.
- On a terminal, keys go to the guest's line discipline, so Ctrl-C would do nothing on a chip that is cut off. It now also
  sends signal 0 to the job, and the client leaves if that is not answered.

## Many hosts: who may vote at once

An instance that is started for the first time votes at once, and one with an empty disk must not. On one machine the launcher
knows which is which. A host with an empty folder does not. A flag such as `--bootstrap` would put that on the user, and left in a
service's unit it would fork history on the day a disk is replaced. Instead each `rookery host` draws a random name; the first
host founds the chip only when all others say that they know of none, and records the names. A host votes at once only if the
record names this very process. The price is that a new chip needs all its hosts present.

At first any host that met another chip file exited. `TestHosts` showed, under load, that a misconfigured newcomer could
thereby end the first host. Now only the newcomer leaves.
