# ak6: a seccomp filter shifted by all of X

**How it showed.** A shift by an X of 32 or more gave 0, and so another verdict. Linux uses X's low five bits.

**Found by** a model that read the chip's own files, mounts and ptrace at 0b1bbdee.

**Cause.** The library's machine shifts as Go does.

**Fix.** The library only checks a filter, and `seccomp/machine.go` runs it. Masking X with more instructions would have needed a word of scratch memory, and a filter may use all sixteen.

**Test.** `filter_computes_as_on_linux` in guest/tests/refusals.c, which failed before.

**Cost.** None.
