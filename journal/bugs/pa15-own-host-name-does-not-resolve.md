# pa15: an emulated program could not look up its own host name

**Showed** Under `rookery riscv64`, `getaddrinfo` of what `gethostname` gave failed.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** The job had the host's `/etc/hosts` and the chip's name.

**Fix** An emulated job has the host's name. An address of that name which is not a loopback one is still not local on the chip.

**Tests** `TestAnEmulatedProgramHasTheHostsName`.

**Cost** One message to each kernel as such a job starts, and one as it ends.
