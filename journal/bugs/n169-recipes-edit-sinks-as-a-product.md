# n169: what `make format` had edited was sunk beneath its own products

**How it showed.** A recipe ran `sed -i` on two sources, and one met a conflict, or a link was changed meanwhile. Every later `make` ended with 0 and left the other's product stale. The first fixes of [n113](n113-changed-link-is-not-built.md) and [n119](n119-unfinished-copy-back-passes-for-built.md) caused it.
**Found by** an independent tester.

**Cause.** `remake` took all that a recipe had written for products, and showed it as older than all else.

**Fix.** A text of the host's that a job has read and then written stays where it is. Any other that may be a source takes the older products down with it (`sinkProducts`).

**Test.** `TestWhatIsMovedForMakeHidesNoEdit/n169*`.

**Cost.** More is built again after such a conflict.

## Still open
Both are the guess of [e2](e2-edit-in-another-folder-is-missed.md#still-open). After such a conflict or change of a link (`test/open/n169-recipes-file-is-misjudged`):
- A source that a recipe has written without reading it goes beneath a text that the host has built from it (`unread`). Before n113's fix it did not, and `twin` was stale instead. That has the same history: a recipe reads nothing in the folder and
  writes a text of the host's, beside another that is dated between the two versions. To take that other along would hide an edit if it is a source, from the products that the host has not yet built again.
- A text that the host has built, and that a job has read before a recipe made it anew, is not built again (`read_first`). It has the reads and writes of `make format`, which is this bug's first story.
