# ai8: two folders used up their server's descriptors

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** Under `ulimit -n 1024`, two jobs in two folders opened 500 files each. A third job's write then ended its command with 125.

**Cause** The fix of [s23](s23-synced-write-to-moved-file-is-thrown-away.md) let each folder hold half of the process's descriptors.

**Fix** They are counted for the process. An eighth more are kept for folders that have few files open.

**Tests** `TestAllServersOfAProcessShareItsDescriptors`.

**Cost** All the jobs that one process serves share that bound. 0.2.0 let opens go on beyond it, with no descriptor, which is what lost data.
