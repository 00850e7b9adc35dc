# n80: each rename of a mount point, or onto one, gave `EBUSY`

**How it showed.** It did so even onto itself, for a source that did not exist, and under `RENAME_NOREPLACE`, where programs expect `EEXIST`.

**Found by** a tester of the core.

**Cause.** That was looked at first.

**Fix.** Both names are looked up, and their absence, presence, sameness and types come first, as on Linux. Where Linux would refuse for want of permission or for an ancestor, it is still `EBUSY`, which is as true.

**Test.** The last table of errors in internal/kernel/fs/mounts_test.go.

**Cost.** None.

## A slash at the end
If the other name was no directory, and a slash followed where that needs one, the error was still `EISDIR` or `EBUSY`.
Such a rename now looks at the slashes as any other does, and gives `ENOTDIR` (`misplacesSlash`). `TestATableOfMounts` shows it, and it costs nothing.

An independent reading of the rule for slashes found that it is the one that other renames had, and nothing wrong.

Another compared 7,680 such renames with Linux's. They differed only in the 36 where one name is an ancestor of the other, as said above.
