# n190: the keepers of a large chip hung up on every client

**How it showed.** A chip of 144 kernels ran under the `ulimit -n` that `up` had named, with a job on every kernel, and its instances were killed and restarted. Then one instance was paused.
A keeper ran its kernel, but `attach`, the chip's only client, had no answer after 15 s.

**Found by** an independent tester of the fix of [n166](n166-too-few-open-files.md).

**Cause.** Since [c8](c8-out-of-descriptors-stops-the-chip.md) a client may have only a descriptor in the lower half of a tight limit. A keeper's own sockets and files can fill that half: it had about 380, of 662.

**Fix.** An instance takes 64 clients whatever their descriptors are (`sureClients`). They fit in the spare that `up` asks for.

**Test.** `TestClientsGetInThoughTheChipHasTheLowDescriptors`, in internal/instance.

**Cost.** None. Under such a limit further clients of that keeper wait, as in c8.
