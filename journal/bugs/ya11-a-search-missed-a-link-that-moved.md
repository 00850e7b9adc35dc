# ya11: a replay lost a write to a file whose other link moved

**Showed** A job wrote a file with two links and removed its own, and the disk lost power with the removal and without the bytes. The host renamed the other link's directory while the next server searched for it. The write was lost, with status 0.

**Found by** a model that followed the design review's suspects at c3ad71be.

**Cause** One walk of a tree that changes proves nothing, and was taken to prove that the file had no name.

**Fix** The search notes the state in which it read each directory, and reads those again that have changed, until a pass finds none. To give up after some passes and save the bytes elsewhere would have let a count choose the result.

**Test** `TestASearchFindsALinkThatMovesIntoADirectoryWhichItHasRead`.

That first made a replay wait for any file that a job had written and removed, for as long as the host kept saving files in a large folder (ob6, found by a model that tried this fix).
So a server now tells the gateway if a file had no other link, and such a file is not sought: `TestOnlyAFileThatHadAnotherLinkIsSought`.

**Cost** One more `stat` of each directory. If the host never stops changing names in the folder, such a replay waits until it does.

**Left** A link outside the folder is not looked for. Where directories have times of whole seconds, a move within the second of an earlier change is not seen.
