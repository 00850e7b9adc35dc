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
Sharing only what has run needs a file that grows, and instances may share nothing writable. A whole text can be linked with direct jumps,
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
A checksum for each piece was not built: pieces jump straight to each other, so nothing sees the first use of one. Still not covered is a file
that is changed while an instance has it mapped.

## Position independence
An executable that is linked to an address is translated for that address. Any other text finds its base in a slot that its hash
chooses, so every process uses the same code for a library wherever it lies. Two texts of one process that want the same slot make the second use another variant.
