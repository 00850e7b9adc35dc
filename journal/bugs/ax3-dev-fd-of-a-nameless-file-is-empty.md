# ax3: `/dev/fd/N` of an inherited file with no name read as empty

**How it showed.** A harness wrote a temporary file, and gave a program of `rookery riscv64` `/dev/fd/3`. That got no bytes, with status 0. 0b1bbdee failed with `ENOENT`.

**Found by** a model that tested the clients and connectors.

**Cause.** Such a file was given to the job as a pipe, so a new open of it shared the host's offset.

**Fix.** It is a regular file to the job. The client makes each call, by position where the job has an offset of its own.

**Test.** The cases "no name" of `TestAnInheritedDescriptorIsTheHostsOwn`, which are held against qemu-user.

**Cost.** A round trip for each `fstat`.

**Left.** `mmap`, `fallocate` and changes of its mode or times fail. Its locks are the job's own, and `ftruncate` goes by the client's limit on sizes.
