# m2: a copied folder ignored its seal

**How it showed.** In a copy of a folder that two stores had built, a source that was put back was not built.

**Found by** the search for bugs at a93e484.

**Cause.** A copy's seal was passed over if the inherited history knew any output.

**Fix.** It is passed over only if that history has heeded this very seal. See [e2](e2-edit-in-another-folder-is-missed.md).

**Test.** `TestNoEditIsLostToMake/m2`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** See [e2](e2-edit-in-another-folder-is-missed.md).
