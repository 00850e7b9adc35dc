# n265: a mark that was overlooked later vouched for an emptied disk

**How it showed.** At a chip's first start, two instances of three got `EIO` from the `lstat` of their `unborn` marks. Later a write was confirmed with the third away, and their two disks were emptied.
The chip should have refused, and named the disks. It recovered from the third's old log, without the write, and a kernel halted as diverged.

**Found by** an attack on the fix of n231.

**Cause.** A failed `lstat` was taken for no mark, so the mark was never removed. It says that an empty disk lacks nothing.

**Fix.** An instance that cannot tell does not start, and its supervisor tries again (internal/instance/birth.go).

**Test.** `TestAnInstanceDoesNotStartIfItCannotLookForItsMark` in internal/instance.

**Cost.** The instance is down for as long as the `lstat` fails.

An independent attack founded chips on one host and on several, and killed and restarted them, and found nothing. It did not make the `lstat` fail again.

Another did, for two instances of three. Neither started, both removed their marks at the next `up`, and the chip refused to run once their disks had been emptied.
