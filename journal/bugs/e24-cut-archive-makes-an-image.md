# e24: a cut archive made an image, and a whiteout below a link did nothing

**How it showed.** `image import` gave status 0 for a tar that was cut between two members. `lib/.wh.old` left `old` if `lib` was a link.

**Found by** the search for bugs at a93e484.

**Cause.** Package tar takes the end of the stream for the end of the archive. Whiteouts followed no link.

**Fix.** A plain archive must end in its two blocks of zeros. A whiteout goes through links, but for one that its own layer replaces.

**Test.** `TestOnlyAWholeArchiveMakesAnImage` and `TestAWhiteoutGoesThroughLinks`.

**Cost.** An archive whose maker leaves those blocks out is refused, unless it is a layer, which has a digest.
