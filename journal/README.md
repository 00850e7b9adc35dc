# The journal

One entry for each decision: the problem, what was measured, what lost and what was guessed wrong. Start with
[commit-first.md](commit-first.md) and [emulating-the-core.md](emulating-the-core.md), from which most of the rest follows.

The code and these entries were written by language models. So were the tests, audits and reviews: every tester, reviewer, auditor or reader that an entry
mentions was a model, and "independent" means one that had not written the code in question. "By hand" means outside the test suite.
Entries keep the names and paths of their day. [moving-the-tree.md](moving-the-tree.md) gives today's.

## The aim
- [job-and-target.md](job-and-target.md): the main job and the number that matters, chosen before the design.
- [prior-art.md](prior-art.md): what was taken from Barrelfish and Popcorn Linux, and what was not.

## Surviving faults
- [commit-first.md](commit-first.md): why a kernel's inputs are committed before it runs, and its calls are not.
- [cost-of-a-hop.md](cost-of-a-hop.md): what a message between kernels costs.
- [keepers.md](keepers.md): why the backups moved to a few processes of their own, with one journal each.
- [posted-entries.md](posted-entries.md): a write to a socket as an acknowledgement, and why that is a third durability.
- [sharing-the-host.md](sharing-the-host.md): turns at the cores, slack for timers, and threads that cannot wait.
- [cheaper-syncs.md](cheaper-syncs.md): `power` on one host: a journal that is overwritten, running ahead, and the consistent cut that was not built.
- [short-of-cores.md](short-of-cores.md): why the day collapsed when time was stolen, fewer turns, and dividing the cores, which lost.
- [starting-a-thousand.md](starting-a-thousand.md): an untouched slice that Go cleared, collectors that spun, and keepers that came last.
- [hurrying.md](hurrying.md): what a window costs, urgency that travels with each message, and mail as datagrams, which lost.
- [warm-standby.md](warm-standby.md): backups replay while they probe a silent leader.
- [the-number.md](the-number.md): what a change of the typical day costs, by part, step by step.
- [typical-day.md](typical-day.md): two designs for the loop of an instance, under 2 million changes a second.
- [local-calls.md](local-calls.md): what a call that sends no message costs when the caches are cold, and the quick paths.
- [workday.md](workday.md): a build beside that day, and when a loop may preempt a compiler.
- [windows-and-checkpoints.md](windows-and-checkpoints.md): how long a window is, and how often a checkpoint is taken.
- [large-heaps.md](large-heaps.md): what checkpoints of C++ compilers cost, 256 of them on 32 cores, files that leave memory, and all of LLVM.
- [noticing-failure.md](noticing-failure.md): noticing a failure with no heartbeats, and without causing one.
- [recovery.md](recovery.md): recovering a lost quorum with Raft's own machinery.
- [rehearsals.md](rehearsals.md): replaying every log in tests, and a stop that leaves nothing to replay.
- [a-tree-that-changes.md](a-tree-that-changes.md): a checkout, two builds and their rebuilds, beside the day and through faults.
- [salvage.md](salvage.md): reading the jobs' files from a chip that cannot start.
- [rot-beneath-mappings.md](rot-beneath-mappings.md): seeing that Linux has read a mapped page again.
- [lost-files.md](lost-files.md): a used file of which every copy is lost.
- [reading-back.md](reading-back.md): when an instance's files are read back.
- [counting-heaps.md](counting-heaps.md): the instances' heaps and the host's memory.
- [the-new-commit.md](the-new-commit.md): mail that waits for a write, and output for a flush: the design, its models, and what its path gained.
- [the-gate.md](the-gate.md): what output waits for: the flush, the rescuer, and two bad disks.
- [the-rollback.md](the-rollback.md): what a chip on one host does after a loss of power.
- [outside-the-commit.md](outside-the-commit.md): the rest of a change's cost: moves, allocation, and the layout of records.
- [day-beside-builds.md](day-beside-builds.md): why the day collapsed at full size: keepers' priority, loops that are bound to cores, and compilers that give way.
- [filling-the-cores.md](filling-the-cores.md): loops that go with their turns, and warm kernels first; why more slack, clear cores and gangs lost.
- [round-trips-of-a-day.md](round-trips-of-a-day.md): what each act of the bursty day costs in messages, and its floor.
- [a-cheaper-day.md](a-cheaper-day.md): loops on four cores and a ration for builds; prefetching and other tries that gained nothing.
- [stalls-in-the-day.md](stalls-in-the-day.md): where a take-over's time and an instance's memory go in `workday`.
- [oldest-first.md](oldest-first.md): the order of a build's compilers, `/tmp`'s round trips, and where a build's CPU goes.
- [switches.md](switches.md): a switch and a counter for each short cut, and what each is worth.
- [shares.md](shares.md): no job ruins another: effort, fork bombs, and the gate before a detached job.
- [the-cliff.md](the-cliff.md): the day's second state, restraint, checkpoints in pieces, and two designs that lost.
- [where-the-time-goes.md](where-the-time-goes.md): a batch beside the day, by phase and along its critical path; what had pushed the chip over the cliff.
- [brief-children.md](brief-children.md): why `exec` was the slowest call of the day; the table once more; small savings that were left out.
- [halving-a-change.md](halving-a-change.md): where a change's 9 µs go, streaks of quick calls, and why it was not halved.
- [small-cuts.md](small-cuts.md): a profile of `workday` by part; fewer wake-ups of the runtime, riders and even keepers, and why two cores were not found.
- [fewer-trips.md](fewer-trips.md): enclosures, escorts and windows of 20 ms; a model of the windows, and why a close must wait.
- [builds-against-qemu.md](builds-against-qemu.md): where each aim for builds, links, tests and pipelines stands, with its designs, its roofline and its miss.
- [a-builds-path.md](a-builds-path.md): scripts that were parted from their logs, what one compiler leaves to the next, and what stands in the way.
- [cheaper-builds.md](cheaper-builds.md): a batch of builds is bound by waits for its gateway; the profile at full size, and what was tried.

## Many hosts, and their clocks
- [many-hosts.md](many-hosts.md): faults and scaling on real hosts, a clock that stood still, and a linker that crawled.
- [running-ahead.md](running-ahead.md): between hosts a leader runs before it commits, keepers pass its messages on, and packets are shared.
- [trunks.md](trunks.md): one connection for each pair of hosts, open files that move, and traffic that was not checkpoints.
- [broken-links.md](broken-links.md): going round a link between two hosts or two instances, with no heartbeats.
- [carrying-on.md](carrying-on.md): links, lost and slow hosts, minorities and loss of power, under load and on real machines.
- [overload.md](overload.md): more than the chip can carry, and two ways to slow all processes alike, which both lost.
- [an-overloaded-chip-is-only-slow.md](an-overloaded-chip-is-only-slow.md): bounds on flushes, rescuers, standbys and the looks of waiting clients.
- [false-take-overs.md](false-take-overs.md): take-overs say why they began, which showed that trunks broke under load.
- [full-hosts.md](full-hosts.md): what builds and the day wait for on 16 hosts, and the designs that missed its p99.
- [slow-hosts.md](slow-hosts.md): the other hosts judge a slow network, and a keeper replays before it ousts.
- [silent-kernels.md](silent-kernels.md): what kernels wait for when machines fail beside the day: a keeper's queue, and one keeper that wins every election.
- [members.md](members.md): hosts that are lost, added and drained, seats that move in two steps, and hosts that ail.
- [wrong-clocks.md](wrong-clocks.md): a median of the hosts, leads that decay, and a history of each folder.
- [monotonic-time.md](monotonic-time.md): two logged times, and a history that follows its folder.
- [two-failures.md](two-failures.md): five seats, cells, giving kernels up, and hosts' shares.
- [hop-between-hosts.md](hop-between-hosts.md): mail through several keepers side by side, an idle host's cost, and 16 real hosts.
- [one-gateway.md](one-gateway.md): why 16 hosts give so few more builds than 4, three changes that did not help, and a design.
- [waves.md](waves.md): why builds on 16 hosts went in waves.
- [draining.md](draining.md): where new jobs wait during an upgrade.
- [rolling-upgrades.md](rolling-upgrades.md): which builds share a chip, and how a host changes its program while jobs run.
- [sixteen-hosts.md](sixteen-hosts.md): the stages of a trip on a rack and on 16 real hosts, what shortens them, and where each aim for many hosts stands.
- [trips-on-real-machines.md](trips-on-real-machines.md): how much of a trip is the network, on five machines.
- [syncs-beside-the-loop.md](syncs-beside-the-loop.md): keepers' overlapping syncs, and fans after the loss of a host.
- [provisional-entries.md](provisional-entries.md): a commit rule that would halve the trip: modelled, and not built.

## The core
- [emulating-the-core.md](emulating-the-core.md): emulating RISC-V, against running guests natively.
- [translator.md](translator.md): the translator, bottleneck by bottleneck.
- [shared-translations.md](shared-translations.md): translations shared by all kernels, against private ones.
- [translator-third-look.md](translator-third-look.md): why better code gains a compiler little, and what windows still wasted.
- [translator-fourth-look.md](translator-fourth-look.md): where a compile's CPU goes on the whole host; huge pages from the start; the first run.
- [translator-fifth-look.md](translator-fifth-look.md): overlays for the first run; other registers for Go; Go's monitor thread; why xz stays short of its bar.
- [translator-sixth-look.md](translator-sixth-look.md): three changes that lost on AMD and gain on a Xeon.
- [first-builds.md](first-builds.md): profiles that outlive a build of Rookery, and that images carry.
- [windows-on-memory.md](windows-on-memory.md): letting the host's page tables stand in for the TLB.
- [small-processes-on-the-core.md](small-processes-on-the-core.md): many small processes take turns in one set of the core's caches.
- [just-built-programs.md](just-built-programs.md): the core copies a program that can change, to translate it whole.
- [vectors.md](vectors.md): RVA23's vectors: state only for those who use it, accesses that fault half way, guessing `vtype`, and AVX2 against AVX-512.
- [floating-point.md](floating-point.md): integers for the truth, the host for speed.

## The multikernel
- [waiting-is-data.md](waiting-is-data.md): how kernel code waits, when a blocked call must be saved.
- [encoders.md](encoders.md): the encoders of messages and checkpoints are generated at first use.
- [homes-that-move.md](homes-that-move.md): a home moves only when nobody else holds anything of it.
- [placement.md](placement.md): where a new process goes.
- [a-builds-driver.md](a-builds-driver.md): keeping ninja at its folder's gateway, why a tree's first object came so late, and one tree on 16 real hosts.
- [spinning.md](spinning.md): a thread that waits in a loop gives way.
- [objects-that-follow.md](objects-that-follow.md): pipes, socket pairs and counters go where they are used, and streams are sent ahead.
- [bulk-reads.md](bulk-reads.md): reading a large file from another kernel, which asking ahead did not help.
- [hand-off.md](hand-off.md): a thread's pages follow it eagerly: pulled, pushed or sublet.
- [cost-of-a-move.md](cost-of-a-move.md): a forced move costs what its bytes do, so it goes as a delta, into frames that siblings share.
- [hot-pages-options.md](hot-pages-options.md): a hot page can be held, have its threads gathered, or stay at home.
- [hot-pages.md](hot-pages.md): how that policy was tuned.
- [spreading-threads.md](spreading-threads.md): threads that leave on trial, runs of pages, and heaps that grow from afar.
- [teams.md](teams.md): threads leave before they have run, for as many kernels as the host has cores, and go home one by one.
- [pipelines.md](pipelines.md): why long pipes were widened and no longer are, how stages are placed by their ticks for each byte, and what a logged byte costs.
- [saving-a-linkers-heap.md](saving-a-linkers-heap.md): checkpoints cost a link a tenth at full size, and why that was left.
- [short-threaded-tools.md](short-threaded-tools.md): linkers and git cannot spread, so what one kernel spends on them: huge pages made ahead, checkpoints in a pipeline, workers that doze.
- [surveys.md](surveys.md): the critical paths of cargo and `go build`, and finding out that threads would fight before any leaves.
- [false-sharing.md](false-sharing.md): eliding locks, against leases in logical time, for the few pages that all threads read.
- [hand-overs.md](hand-overs.md): a page goes straight from owner to owner, and what that broke.
- [unmap.md](unmap.md): an unmap asks the holders, all at once.
- [changing-alone.md](changing-alone.md): blocks of descriptors and loans of small ranges, which a kernel changes with no message.
- [one-memory.md](one-memory.md): kernels that lend each other allowance, what happens when there is none, and a job's own limits.
- [who-is-killed.md](who-is-killed.md): one rule for kills while hosts change, the steps to it, and its simulation. It is not built yet.
- [revoke.md](revoke.md): a whole derivation tree has one home, so a revoke walks no chain.
- [reference-counts.md](reference-counts.md): references to an open file are counted by generation.
- [names-and-grants.md](names-and-grants.md): names in a directory are granted by suffix.
- [hot-directories.md](hot-directories.md): a hot directory is spread by the stem of the name.
- [lent-names.md](lent-names.md): a short-lived file's name is lent to the kernel that makes it.
- [creating-afar.md](creating-afar.md): why a random name needs its round trip, loans of prefixes, and cheaper descriptors.
- [records-at-rest.md](records-at-rest.md): a checkpoint writes only the records of files that have changed.
- [long-writes.md](long-writes.md): keeping a write of many chunks whole, and what the ctime of a rename costs.
- [times-of-stores.md](times-of-stores.md): how a store through a mapping moves mtime.
- [resident-pages.md](resident-pages.md): counting the pages of files in `ru_maxrss`, and the blocks of a mapped file.
- [busy-files.md](busy-files.md): `ETXTBSY`, deadlocks of record locks and `df`, with no count at the home.
- [links.md](links.md): `link` against the last `unlink`.
- [watches.md](watches.md): inotify and leases that cost nothing while there are none, and other calls that need the whole chip.
- [ipc.md](ipc.md): pipes, sockets and terminals are served at one home.
- [the-hop.md](the-hop.md): a stream lends its bytes to a reader that takes turns with the writer.
- [system-v-ipc.md](system-v-ipc.md): System V objects are homed where they were made, and keys by hash.
- [readiness.md](readiness.md): readiness for `poll` and `epoll` is asked for, never pushed.
- [cpu-time-and-stops.md](cpu-time-and-stops.md): CPU time, stops and sleep across kernels, and a hand-off that finds its room gone.
- [describing-the-machine.md](describing-the-machine.md): /proc, /sys and netlink, held against Linux and its tools.
- [clock-within-a-window.md](clock-within-a-window.md): why the clock runs by CPU time, and what a fast host does to that.
- [volumes.md](volumes.md): files larger than memory, as chunks that belong to a kernel's seats.
- [freeing.md](freeing.md): how a running chip frees files of the store, and the soak.
- [tops-without-a-shard.md](tops-without-a-shard.md): a true `stat` of `/tmp` beside a blocked shard.
- [ptrace.md](ptrace.md): tracing across kernels, the layout of addresses, and `rseq`.
- [guest-mounts.md](guest-mounts.md): mounts and namespaces for guests, free for a job that has none.
- [pid-namespaces.md](pid-namespaces.md): numbers that are translated only at the guest's edge, and a seed's own pids and inodes.
- [five-suites.md](five-suites.md): the tests of strace, systemd, libuv, GLib and CPython beside a riscv64 Linux, and what they found.
- [the-queue.md](the-queue.md): jobs that wait for cores and memory, and going on without a blocked kernel.
- [habits.md](habits.md): asking together for the pages that a thread regains in every round.
- [rounds.md](rounds.md): rounds, barriers and pipelines of threads, and what is left of linkers' overhead.
- [a-jobs-silence.md](a-jobs-silence.md): a write to an open file waits for earlier output, under a grant that a print recalls.
- [opens-that-send-nothing.md](opens-that-send-nothing.md): retained descriptors, late closes and looking ahead in folders.
- [a-folders-cache-asks-first.md](a-folders-cache-asks-first.md): dormant names, sweeps, and outputs that go to the disk.
- [finding-races.md](finding-races.md): short turns, the director that makes a seed one run, and the weak memory model.
- [a-compiler-teams-trial.md](a-compiler-teams-trial.md): each goal for races and harnesses with its figure and its miss; twins, others' files, and threads that start together.

## The tool
- [launching.md](launching.md): starting, finding and ending a chip's processes.
- [lasting-jobs.md](lasting-jobs.md): a job is state of its kernel, and clients come and go.
- [where-folders-stand.md](where-folders-stand.md): each aim for folders, with its figure, the designs tried, the floor and the miss.
- [packs.md](packs.md): small files of a folder are stored together, and fetched in the order of a walk.
- [a-drivers-trips.md](a-drivers-trips.md): what ninja, `ar` and a checkout wait for in a folder; pickups, and creates and unlinks that do not wait for a file's home.
- [reopening-a-log.md](reopening-a-log.md): what a script paid for each `>>log` in a folder.
- [the-trip-of-a-name.md](the-trip-of-a-name.md): who wakes for a change of a name in a folder, and what is left.
- [the-servers-work-for-a-name.md](the-servers-work-for-a-name.md): the calls and the CPU of a folder's server for a new file, and its looks without fanotify.
- [taking-folders-in.md](taking-folders-in.md): folders go in by hash, and come back through a staging folder.
- [live-folders.md](live-folders.md): what replaced that: a folder is cached at one gateway kernel, with names written through and bytes behind.
- [host-races.md](host-races.md): what a job sees while the host changes its folder, and locks through a server's death.
- [replay-after-power-loss.md](replay-after-power-loss.md): keeping the host's edits when a job's unsynced changes are made again.
- [leases.md](leases.md): names that did not wait for the host, and why that was taken out.
- [folder-server.md](folder-server.md): which process serves a folder, the ledger, conflicts, what inotify misses, and what it all costs.
- [upgrades.md](upgrades.md): carrying a chip across releases by an archive.
- [another-reader-of-stdin.md](another-reader-of-stdin.md): a read of stdin waits for the host, unless the job seems to be alone.
- [a-displaced-client.md](a-displaced-client.md): how a successor stops a client that was paused, and whose the bytes are that a lost one had sent ahead.
- [kept-files.md](kept-files.md): a process that keeps the descriptors of a folder's open files for its next server.
- [kept-locks.md](kept-locks.md): a process that keeps a folder's locks while no server does.
- [standard-streams.md](standard-streams.md): a piped stdin is sent ahead without being consumed, and a redirected output is a file to the job.
- [strict-inputs.md](strict-inputs.md): how chip files, flags and images are read and bounded, and how names are printed.
- [unseen-writers.md](unseen-writers.md): how copy-back proves that nothing has an old file mapped on overlayfs.
- [own-roots.md](own-roots.md): mounts and a writable root as more volumes of a job, and an image that dpkg installs on a chip.
- [other-users.md](other-users.md): three ways in for another user of the host, and how each was closed.
- [lockstep.md](lockstep.md): a job that is modelled runs in rounds, since no model can undo what the host's pace made it do.
- [long-reports.md](long-reports.md): a job of any length is modelled in parts; samples give the mix and the profile.
- [modelled-time.md](modelled-time.md): time on the chip comes from playing a job's events again, and the report says when the host may be left in it.
- [exact-counts.md](exact-counts.md): counting blocks in place of samples, and what that costs.
- [modelled-costs.md](modelled-costs.md): what the model charges for shared pages, mutexes and the kernel's work.
- [looking-in.md](looking-in.md): waits, causes of messages and profiles, at no cost while nobody looks.
- [moving-the-tree.md](moving-the-tree.md): the packages grouped by the architecture, and private words given the field's names.
- [the-manual.md](the-manual.md): cutting the users' pages, and the details that left them.
- [smaller-rules.md](smaller-rules.md): rules and reasons that left the pages on the design.
- [who-won.md](who-won.md): locks and names at a folder server's death, and what no rule can tell.
- [drop-in.md](drop-in.md): the host's root as a sparse folder, a job's CPU, and the cost of starting a test.
- [a-network.md](a-network.md): the gateway as a client, names by stand-in addresses, and resets on its loss.
- [views.md](views.md): looking into running jobs, and several users.
- [round-trips-to-folders.md](round-trips-to-folders.md): what a script pays in a live folder, and why `tar x` stays slow.
- [tiny-tests.md](tiny-tests.md): where an empty test's time goes, and why the client is not resident.
- [before-the-runtime.md](before-the-runtime.md): seeing the streams and signals that Go's runtime hides.
- [one-file-two-roads.md](one-file-two-roads.md): a stream that is also a file of the job's folder, and descriptors that are shared with the host.
- [when-a-cached-name-is-valid.md](when-a-cached-name-is-valid.md): what the chip may believe of a folder, and why each open asks the host.
- [which-folder-a-job-gets.md](which-folder-a-job-gets.md): when one server may act for another client's job.
- [waiting-for-a-folders-server.md](waiting-for-a-folders-server.md): which calls wait for a server that is gone, given that a detached build must finish.
- [carried-files.md](carried-files.md): how an archive carries the files that only a job has.
- [no-server-no-progress.md](no-server-no-progress.md): why jobs wait for their folders, and a heartbeat that costs an idle chip nothing.
- [background-folder-server.md](background-folder-server.md): a folder server that outlives its client.
- [no-search-in-folders.md](no-search-in-folders.md): a folder is never searched.
- [descriptor-budget.md](descriptor-budget.md): one budget for a server's descriptors.
- [one-server-for-an-account.md](one-server-for-an-account.md): what one journal for an account still takes.
- [asking-the-host.md](asking-the-host.md): streams wait where the chip had guessed, and what exact reads of stdin would cost.
- [descriptors-of-the-hosts-programs.md](descriptors-of-the-hosts-programs.md): the host's own description where there is one, and a loan of bytes where there is none.
- [harnesses.md](harnesses.md): the host's programs, chroots and CPU time under `riscv64`.
- [modelled-cores.md](modelled-cores.md): cycles come from samples that fit any core; the errors against two boards and gem5.
- [modelled-fabric.md](modelled-fabric.md): each call's real messages are played on a network; barriers; the critical path.
- [records.md](records.md): a record is what the client was told, and what playing one costs.
- [blind-boards.md](blind-boards.md): two designs of those cores and two blind trials, on five boards. Both missed the winners.
- [trusting-the-model.md](trusting-the-model.md): each goal of the modelled time, with its figure, how to repeat it, and the miss.
- [custom-instructions.md](custom-instructions.md): an instruction of the designer's is a pure function on a core of its own.
- [a-million-files.md](a-million-files.md): the export's proxy goes to the files.

## Knowing that it works
- [known-limits-and-leads.md](known-limits-and-leads.md): what has become of each limit and suspicion that was listed at 0b1bbdee.
- [promises-of-0.4.md](promises-of-0.4.md): what judges each promise, and the latest verdicts.
- [verdicts.md](verdicts.md): the verdicts at earlier commits.
- [failed-write-backs.md](failed-write-backs.md): when bytes count as on a disk, given that Linux reports a failure only once.
- [bugs/](bugs/README.md): each bug that has been found since a93e484, with its cause, its fix and its test.
- [checking-the-models.md](checking-the-models.md): the page model outgrew the memory, and had fallen behind its code.
- [testing-against-linux.md](testing-against-linux.md): guest tests run on the host's Linux first.
- [users.md](users.md): credentials go with the thread, a directory's mode is granted by itself, and root pays one comparison.
- [linux-test-project.md](linux-test-project.md): what other people's tests found, and where the state for the right answers is kept.
- [compatibility-runs.md](compatibility-runs.md): suites and builds that were run outside `test.sh`.
- [audit.md](audit.md): checking the promises from outside, and what that found.
- [audit-of-live-folders.md](audit-of-live-folders.md): the audit with live folders, upgrades and shared streams, and each verdict.
- [audit-of-the-new-commit.md](audit-of-the-new-commit.md): the audit of the gate and the rollback, its five finds, and what it did not check.
- [audit-of-volumes-and-five-seats.md](audit-of-volumes-and-five-seats.md): the audit of volumes, two lost hosts, the queue and the network.
- [audit-of-freeing.md](audit-of-freeing.md): the freeing of files under old disks and losses of power; a write that a hard link hid.
- [faults-on-real-processes.md](faults-on-real-processes.md): a SIGKILL at every step, and three gaps in the survival layer.
- [the-target-under-faults.md](the-target-under-faults.md): 128 GiB, a million files and a roll on ten hosts that fail, and the full day under faults on one.
- [the-time-of-the-tests.md](the-time-of-the-tests.md): what runs beside what in `test.sh`, and why the real chips still run alone.
- [steady-tests.md](steady-tests.md): the runner and the hunt, and every run on the way.
- [changed-tests-of-0.4.md](changed-tests-of-0.4.md): an independent reading of the tests that were replaced, and of the open bugs' proofs.
- [trying-to-break-0.4.md](trying-to-break-0.4.md): what an independent tester tried on the new folders, streams and calls, and what broke.
- [evidence-of-failed-tests.md](evidence-of-failed-tests.md): what a failed test keeps, and why no test signals a bare pid.
- [benchmarks.md](benchmarks.md): how workloads are timed, when a guest's clock cannot do it.
- [bursty.md](bursty.md): a second day that the kernel was not tuned for, and what it showed.
- [testing-folders.md](testing-folders.md): stories that are played on Rookery and on Linux.
- [speed-of-0.5.md](speed-of-0.5.md): 0.5.0 beside 0.4.0, run by run, and each aim against its reach and its limit.
- [earlier-figures.md](earlier-figures.md): every workload's figures at earlier commits.
- [8f01c16/performance.md](8f01c16/performance.md): every figure of that commit, with its plots.
- [d59d5dab/performance.md](d59d5dab/performance.md): every figure from then until that commit.
- [d59d5dab/audits.md](d59d5dab/audits.md): every audit until that commit.

[experiments/](experiments) has the small programs and patches behind some of the figures.
