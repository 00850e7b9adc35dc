# CPU time, stops and late hand-offs

Four wrong answers had one cause: a process's home spoke for threads that were elsewhere, or a kernel trusted what it had been told a while ago.
One design was built for each, so the options below have reasons and no times.

## CPU time
A process that spun on a shared mapping got its `ITIMER_VIRTUAL` late or never. A kernel puts such a thread to sleep, to spare the host, and
CPU time counted only instructions. Where Linux took 0.5 s, the test had not ended after 15 s. `RLIMIT_CPU` was not enforced at all.

- **No naps while a timer is set** would burn the host for every job under `ulimit -t`, and leave `clock()` wrong.
- **Charge the nap** was chosen. The thread gets its share of the time that it slept. The same test now takes 0.5 s.

Threads away from the home counted only once they had ended. The home could have asked every member on a timer, which costs messages while the
process sleeps. Instead each kernel counts what ran there, and hands the count over while a timer is set (`proc/cputime.go`). Counts are
moved and never copied, so a thread that migrates is not counted twice, and no timer is early.

Time in the kernel was not counted either, so a loop of long reads hardly ever met its limit. It is now system time: the ticks of a trap's steps. Charging
only the first missed a read from another kernel, whose bytes are copied in a later one.
It does not shorten the thread's slice, so that placement and turns stay as they were tuned.

The first version still hung on 8 kernels, and we looked for a lost signal. The cause was older. A loop that counts in memory has the same registers
at the end of every slice, so it was watched for a spin, stored, and was watched again, without ever giving up the core. It starved every
other thread of that kernel.

## Stops
The parent was told once every member had heard of the stop, so a write on its way to a third kernel could land afterwards. A member could wait
for its own threads before it answers, but that misses a thread between two kernels. So each thread tells the home when it has parked, as Linux
counts them (`proc/stop.go`). That is one message for each thread that is away. As in Linux, a parent held in `vfork` delays the news.

## Sleeping
`/proc/PID/stat` showed `R` if any thread at the home ran, and `S` otherwise. Programs wait for `S` and then expect a wake to find the sleeper.
Asking the thread's kernel is not enough: its request to sleep may still be on its way, and the simulator finds that order within a few seeds.
So the question follows each open request to where it is served (`node/probe.go`). Only a reader of `/proc` pays.

## A hand-off that finds its room gone
Room is kept for a second, and a cut can hold a process up for longer. The destination then killed its largest process.

- **Keep the room until the source gives it up.** Page faults cannot be refused, so they could still take it.
- **Have the source keep room until it is told of the arrival.** That is a second message for every migration.
- **Hand the process off again** was chosen (`sched/turnaway.go`). It adds no message to a move that fits, and no new kind of message.
