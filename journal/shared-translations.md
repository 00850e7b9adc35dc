# Shared against private translations

A build starts some 400 compilers on 256 kernels, so a kernel sees one or two. What a kernel translates for itself is hardly used
again, and that is where qemu-user spends two thirds of its time.

One `cc1 -O2` of 2.35 billion instructions in a new process, in CPU seconds. These are the median and range of 8 runs at a load average
above 500, so all are slow; [translator.md](translator.md) has the method.

| | CPU | memory for each instance |
|---|---|---|
| native, for scale | 0.66 (0.54 to 0.86) | |
| shared: the whole text, mapped from the cache | 1.47 (1.40 to 1.85) | none: one copy of 146 MB for the host |
| private: the whole text, translated by this process | 6.22 (5.65 to 7.08) | the same again |
| private: each page once it is hot, linked through the jump cache | 8.09 (7.43 to 9.37) | not measured |

Both losers are still there, because each has another job. The first is what an engine does when it has no cache, or cannot write it. The second
serves code that can change ([until it is copied](just-built-programs.md)), and the few entries that the sweep for labels misses.

## Why the whole text, ahead of time
Sharing only what has run needs a file that grows, and instances map nothing that can change. A whole text can be linked with direct jumps,
written once and never patched. The price is translating the part that never runs: `cc1`'s 34 MB of code takes 1.9 s of one core for a window and
2.5 s for the TLB, under load. Its pieces are independent, so the instance that takes the lock uses all the host's cores for that moment.
A text is translated only after it has been interpreted for a while, so a tiny program never waits for its own.

The others go on interpreting, but sleep for most of the time. That is reasoning, not measurement: on two cores, eighty of them would leave
the translating process a fortieth of the machine. If it is killed its lock goes with it. If it is stopped, one other takes over
after three seconds without a sign of life. At first that was three seconds in all, and at a load average of 450 a cold build spent 7.1% of its CPU
in the translator's workers, as waiters gave up on a holder that was only slow. With the signs it is 2.6% (one run each).

## The checksum, and who reads it
At first there was none: every instance would read 146 MB to check it, where it uses a few. Names vouched for files instead. A name holds the content's hash, the range,
and the translator's own build. A file is renamed into place whole, under a name that includes the boot, and gets its lasting name only after it has
been synced; so a loss of power cannot leave a torn file that is believed, and nobody waits for the sync. But a file that was damaged
later was run, and could give a wrong answer.

Now each ends with a CRC-32C of its name and content. Checking 146 MB takes 27 ms (`BenchmarkLoad`, on a shared machine), so 7 s of CPU if 256
instances all did. The first leaves a receipt with the boot, the inode, the size, both times and the minute, and a load that finds it
takes 11 us. A write voids the receipt at once, and the clock voids it within a minute, during which the pages are still in memory.
A checksum for each piece was not built: pieces jump straight to each other, so nothing sees the first use of one.

## Damage
The design said that kernels share no writable file, which this cache contradicts. What can be said instead is tested. `jit/damage_test.go` does each of ten things to each of
five kinds of file (translation, copy, receipt, lock, samples) while one process uses the cache and before another starts. It also plants stale files, and kills and stops the
holder of a lock. `TestDamagedTranslationsHarmNoKernel` overwrites, truncates and removes every file, again and again, under three running kernels.

Of the fifty cases, thirteen failed. Ten were files that nobody expects: a FIFO, a link to `/dev/zero` or a terabyte of holes made the process hang or run out of memory.
Now every file is opened without waiting, must be regular, and is read only so far. Three were the known gap, a translation that changes while it is mapped. On a
real chip that crashed all three instances and halted a kernel.

A private copy for each instance would close the gap, at 146 MB each for `cc1`. A sealed memfd would need descriptors to be passed, and would not outlive the chip. Catching
SIGBUS would cover a truncation and no other change. So each mapped file is held under a read lease, which costs a descriptor. Linux makes a writer wait and sends SIGIO.
One holder then copies the bytes to a spare file, each compares that with what it has and moves it to the same address with `mremap`, and the writer goes on. A
writer that will not wait, such as `truncate`, gets EAGAIN once.

On a file system that gives no leases, such as NFS, and beyond a process's share of descriptors (`mostLeases`), an instance does run a private copy ([a11](bugs/a11-translation-changes-under-a-kernel.md)).

An instance that is stopped for longer than Linux keeps a writer waiting, 45 s, finds the checksum wrong when it wakes. It ends itself, to be restarted, before anything has come of the damaged code ([k22](bugs/k22-damage-during-a-long-stop.md)).

Not covered: a disk that returns other bytes for a mapped page than it did at the check, and damage that leaves the CRC right, which one in 2^32 does.

## Position independence
An executable that is linked to an address is translated for that address. Any other text finds its base in a slot that its hash
chooses, so every process uses the same code for a library wherever it lies. Two texts of one process that want the same slot make the second use another variant.
