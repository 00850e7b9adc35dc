# K42: a client with a user's key could halt a kernel

**How it showed.** In the simulator, one in nine random sessions with a few changed messages halted a kernel, and so did one false acknowledgement in a frame. It was not shown on real processes, which takes an altered client.

**Found by** a model that read the manual's limits at 0b1bbdee, and one that then wrote the fuzzers.

**Cause.** Kernels trusted the form of what clients and folders' servers send:
- attributes that cannot be parsed, a link with no target, a name twice or `..` in a listing, and a failed sync with no error;
- an answer of one kind to a question of another;
- a job with mounts and no root, or with any file as the index of a tree;
- a size that is larger than the content;
- an acknowledgement of what was never sent, which a kernel took as proof that history was lost.

A user could also set how far another's carried job had been put in place, where that record was named by the job's id.

**Fix.** Each such message has a `Check`, which `job.Receive` applies to every client, so all other tests show that no honest message fails it. A user's trees are read through once. A host marks a user's frames, and their contradictions end only that attachment. A record that is named by a job is its owner's.

Two finds needed no false form. A file that a job had removed, and that the host then named again, lost its record with the next server. And a directory with no id was listed in an endless loop.

**Not chosen.** Recovering from a panic and dropping the client: the kernel would go on from a half-made change.

**A wrong guess.** One seed seemed to read another user's output. It had run the same program with that job's arguments, which `ps` shows to all.

**Left.** A client that sends beyond its credit can fill a kernel's memory, as a user's job can fill the disks.

**The hosts' RPCs** were read, and given numbers that are out of range (`TestAHostRefusesFalseNumbers`). A negative host to pull from crashed the host, as would a `give up` with no successor. Both take the chip's own key.
A user could have a host look at any number of instances. `rpc.check` now refuses all those. The decrees that one host proposes to another were not fuzzed, and an RPC's length has no bound.

**Test.** `TestAnAlteredClientHarmsNobodyElse`, `TestAUsersFalseFramesHaltNoKernel` and `TestAnIndexThatPassesTheCheckCanBeRead`. The first was run on 50,000 seeds.

**Cost.** A user's job has each of its trees read once at its start. A user's client no longer helps to notice that a kernel has diverged.
