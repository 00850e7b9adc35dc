# ld3: a job missed an attribute of the host's, since two made-up versions were one

**How it showed.** `TestAJobSetsOnlyItsOwnExtendedAttributes` failed in every run: after its own `setxattr`, a job got `ENODATA` for one that the host had set.

**Found by** a hunt of all tests, at f9a3466b. It came with fc82399e, the fix of [za2's last case](za2-edit-in-the-same-second-is-overwritten.md), and was never released.

**Cause.** The server takes a nanosecond off a `ctime` for two reasons: in a result, so that the listing which follows differs from it; and in a listing, for a change that has left the version alone. Here it did both, and the chip saw nothing new.

**Fix.** A result's version is one that no listing ever has (`unlistedVersion`). The same goes for a file that a file server has dated.

**Test.** That one.
