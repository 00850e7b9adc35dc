# n231: an instance that once failed to read the roster stayed behind for good

**How it showed.** On four hosts, one instance's `open` of `members.json` and its copy failed with `EIO` for some seconds, while a lost host was removed. It was `catching up` from then on, and a kernel waited
for its kernel. So it was for an instance that met the failure as it started, on a chip whose hosts had changed before. Nothing was lost. That broke P14 and P16.

**Found by** the audit, in reading what a failed `open` does.

**Cause.** An instance read the roster as it started, and when its host announced a change. It took a failed read for being late, which is safe, but nothing made it look again: so it kept an old `Layout`, and was heard by nobody.
By the code, the same followed if the host's own call or read failed. And a failed read of the advice made an instance hear a shunned host again.

**Fix.** A host announces every 10 s as well. Advice that cannot be read stays as it was.

An independent attack emptied an instance that started while the roster was unreadable, and failed its other reads at the start. It found [n264](n264-emptied-disk-passes-without-the-roster.md) and [n265](n265-unborn-mark-is-overlooked.md).

**Tests.** `TestInstancesAreToldAgainThoughNothingChanges` in internal/chip, `TestAdviceThatCannotBeReadStaysAsItWas` in internal/instance, and the scene `failed-hosts` of the audit.

**Cost.** Under `rookery host`, each instance is woken every 10 s to read two small files. No format or protocol has changed.
