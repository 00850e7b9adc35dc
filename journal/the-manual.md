# Cutting the users' manual

## The problem
The twelve pages for users had 130 KB. Each fix had added a sentence where it fitted, so `interface.md` had 29 KB on some fifteen topics, in paragraphs of up to 1,900 bytes.
Half of `compatibility.md` was a record of past runs.

## Options
| option | result |
|---|---|
| The same pages, with denser sentences | Not tried: density was what made them hard to read |
| 55 to 60 KB | Missed. What is left is nearly all limits, formats and steps that still hold |
| One topic a page, tables for cases, and nothing that `--help` prints | Chosen: about 77 KB in sixteen pages. `jobs.md`, `streams.md`, `memory.md` and `debugging.md` are new |

The runs of suites went to [compatibility-runs.md](compatibility-runs.md). `git show cf56ec91:docs/PAGE.md` has each page as it was.

## What was wrong
- The tutorial said that a redirected output is a pipe to the job, and that only the build that made a chip can resume it. It is a file, and any build of the same source can.
- `interface.md` said both that a host's cores are shared among jobs and that they are not. They are, by the parties of `instance/turns.go`.
- It said that a process which sleeps holds its job for ten seconds. `sleep 100 &` holds it for one, since its timer is beyond that patience.

## Details that left the manual

### Workloads
- **The rule that a tenth of `day`'s changes be cross-kernel is withdrawn.** A change counts as cross-kernel when it had to wait for another kernel, so that part
  depends on the protocols as much as on the program. It took 16 wide processes to reach a tenth at the baseline, and 28 later (`--wide`), which is still the default. Since then the program has not changed, but
  [delegation](changing-alone.md) has made many of its changes local, and about 2% are cross-kernel. The part is still reported.
- `unmap` counts the mapping, touching and barriers in its rate and in "messages, of all kinds". Its waits, and the messages "sent by the caller's kernel", are those of `munmap` alone.
- Flat out, `day` and `bursty` make a quarter as many calls, with no pause. CPU a change is the user and system time of all instances, keepers included.
- `--least-moves` prefers processes of up to 128 KiB that have had no part in a `fork` for 100 ms.
- In `bursty`, a call that is given up counts as late. The wide processes make a fifth of the calls, and half of them pin their threads. The busiest of the others makes about 4,000 calls a second. `--parts none` shows what an empty phase costs.
- `failover`'s stall is the longest silence, at the client, of a guest on the struck kernel that writes every 10 ms.
- `toolchains` times only the tool, after a run that makes translations. With `--quick`, `tree` has qemu-user compile one object in 16.
- `bursty`, `storm`, `calls`, and the workloads other than `build`, `spawn`, `day`, `unmap`, `revoke`, `migrate`, `hotpage`, `threads` and `failover`, were added after the baseline.

| acts | what they do |
|---|---|
| `buffer`, `stack`, `grow`, `trim`, `patch` | private memory: `mmap` and `munmap`; with a guard page; with `mremap`; `MADV_DONTNEED`; `mprotect` there and back |
| `derive`, `view` | a chain of two capabilities, revoked; a mapping through one |
| `dup`, `own-pipe`, `event`, `record` | the thread's own descriptors: a copy, a new pipe, an `eventfd`, a `memfd` |
| `pipe`, `signal`, `lend` (shared) | a question to the server by pipe, by signal, or by passing a capability that is then revoked |
| `deposit`, `log` (shared) | a mutex in a shared mapping; a line appended to a shared file |
| `spool`, `setting` (shared) | a file made, renamed to another shared directory and removed; a shared file read |
| `helper`, `move` (shared) | `fork` and `exec`, or in a wide process `posix_spawn`; `sched_setaffinity` |

### What a report costs
These are times of `rookery run --image debian` on the host, as multiples of the time with no flag. They are rough: each is the least of up to three runs, on 16 cores of a busy Xeon.

| job | `--profile` | `--report` |
|---|---|---|
| `true` | 1.3 | 1.5 |
| eight threads, each counting in its own page | 1.2 | 1.3 |
| four threads that write 32 MiB at random | 1.5 | 4.4 |
| Python, filling a dictionary | 3.3 | 3.2 |
| 16 small compiles and links at once | 2.4 | 3.5 |
| one `g++ -O2` of 19 billion instructions | 5 | not measured |

### The model of shared pages
The report names the pages that are fought over, with a symbol in each. How often a page is used is estimated, from about 1% or more of a thread's instructions and for its 64 busiest pages.
So a brief fight can be missed, and the end of a long one is placed to within some 6% of the thread's life so far, or a few million instructions if it uses many pages. What a process wrote before it made its first thread is charged only if this run fetched it.
How long other locks are held cannot be seen: long holds of another futex lock mark the time as unsound, and so does much spinning. A spin lock at which no thread has to wait in this run, as in a job of a few million instructions, costs only the fight over its page.
What a kernel copies for a thread counts towards its pace in lockstep, at 16 bytes to an instruction.

### Clocks
A reading waits for a new entry if it is the 256th in a row, or if the kernel has run for 100,000 ticks since the last entry and has nothing else to run. The second kind is rationed to ten a second, or eight running.
Each host keeps the monotonic time in its state folder until it reboots, and one that has none takes another's. If a majority answers and all of it has rebooted, they go on from the date, less how far they knew it to have been set.

### Pools of memory
A host's pool is made anew a few seconds after hosts are added, drained, lost or found to ail. A host that has taken in more than its guests' part keeps it, and has none to give until enough has come free.
A kernel with a process that is older than the change may take again as much as it had, if its pool has got worse. Files that nobody uses leave the host's memory for its disk, and still count.

# The second cut: from 240 KB to under 190
A round of features had added 39 KB, and three rounds of "leave each page no longer than you found it" had only made its sentences denser, and once cut true facts.

| option | result |
|---|---|
| Denser sentences | Tried in each round. It gained nothing that lasted |
| Delete the rare limits | Refused: they hold, and whoever meets one needs it |
| Divide by reader | Chosen. docs/ keeps what a user does and meets. Mechanisms, their bounds and how they are checked go to a README.md beside their code, word for word, and the user's page keeps a sentence and a link |

So the manual is shorter, and the project's prose is not: about 64 KB moved, and 11 KB of summaries were written.

| from | to |
|---|---|
| architecture.md; design.md's table of homes and its placement; the queue's and the census's workings | internal/README.md |
| survival.md's steps, files and finer bounds; design.md's rules of windows | internal/replication/README.md |
| folders.md's servers, finer limits and tests | internal/storage/folder/README.md |
| promises.md's "checked by", faults and audit | test/README.md |
| the definitions of workloads | guest/workloads/README.md |
| Slurm and systemd | deploy/README.md |
| figures and runs of earlier releases | earlier-figures.md, compatibility-runs.md |

**The release archive** lacked the tutorial's plots, and all that the manual links to outside docs/. To ship every linked file would ship the journal and, by its links, the source. So it has the four READMEs that a user may need, and any other link becomes text that names its place in the source.
`TestTheManualHasNoDeadLink` and `TestAnInstalledBinaryNeedsNoCheckout` follow every link and anchor, and `TestTheManualIsShort` holds the size.
