# ai7: open files show the host's appends out of order (open)

**How it showed.** The host appends to four files in turn. A job that calls `fstat` on them in the other order finds an earlier one shorter than a later. It is the rest of s14, and needs no fault.

**Found by** a model that tested the fixes of live folders.

**Cause.** By reading: only calls that use a name wait for a directory that the host keeps changing.

**Fix.** Not tried. Calls on the files of such a directory could wait too.

**Test.** test/open/ai7-open-files-show-appends-out-of-order.

**Cost.** None.
