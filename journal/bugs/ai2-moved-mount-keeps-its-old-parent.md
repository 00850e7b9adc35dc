# ai2: a moved mount kept its old parent

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** With `--mount src:ro`, the host did `mv src lib/`. A job in `lib/src` wrote `../f`, and overwrote `./f` with status 0.

**Cause** The fix of [s16](s16-read-only-mount-is-writable-after-a-move.md) moved the way into a mount, and not the way out.

**Fix** One function, `whereNow`, says where a mount is, for both ways and so for `getcwd`.

**Later** `rmdir` and `rename` gave `EBUSY` at the mount's first name, and not at its new one. They now look the name up.

**Left** If the host removes the moved directory, the mount covers its first name again, as it does if that was never moved. So a job cannot write what was given as `:ro` by that name.

**Tests** `TestAMountGoesWithTheDirectoryThatTheHostMoves`.

**Cost** None.
