# n232: nothing could be copied back into a subvolume, or a directory with a quota

**How it showed.** A job's folder held a subvolume of btrfs, or a directory with a project quota of XFS, and the job wrote a file there. The command ended with 125 and
`invalid cross-device link`, with only a part of the files in place. So did every `attach`.

**Found by** a tester of the clients.

**Cause.** The client took it that a rename reaches all of one mount.

**Fix.** If a rename gives `EXDEV`, the file goes the way of one for another mount: it is copied to a hidden name beside its place, and renamed from there. A conflict is told of only once the job's file has its other name.

**Test.** `TestFilesComeBackAcrossABorderWithinAMount`, in internal/client. Real btrfs and XFS were tried by hand.

**Cost.** Such a file is written twice. Hard links across the border become copies, which the command says.

An independent attack killed clients and failed their calls, with random jobs that wrote files and hard links in subvolumes of btrfs and in inner mounts, as root and as another user. It found no file lost.
