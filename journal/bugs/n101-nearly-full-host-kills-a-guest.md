# n101: a guest is killed because one host of four is nearly full

**How it shows.** A host's disk was filled. It kept its kernels for 82 s, and a process of 6 MiB there was killed: "no room to save". That breaks P2, P14 and P17.
Shown alone, it happened with 3, 8, 14 and 20 MiB left of 200, and not with 150.

**Found by** the audit of 1f51679 (scene `ailing`, seed 434778896).

**Cause,** by reading. Two tests of "full" disagree. A host ails only when a write of 4 KiB fails (`ProbeDisk`), but its leaders refuse checkpoints and kill much sooner (`overrun`, in internal/replica/outlay.go).

Still open: all of it, and no fix has been tried. A host could ail as soon as its leaders are cramped, and the kill could wait while a healthy host can take over.

**Test.** test/open/n101-nearly-full-host-kills-a-guest, which is expected to fail.
