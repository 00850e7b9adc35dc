# n112: an edit was lost when the host renamed its directory

**How it showed.** `sub/a.in` was saved while a job built `sub/a.o`. After `mv sub lib`, every `make` did nothing.
**Found by** an independent tester.

**Cause.** Only the history knew the order, and it goes by paths.

**Fix.** The first case went when such products were dated before the edit on the host (n7). An edit with an old time was still lost. Now a new name takes the record of a known one with the same bytes and time (`history.twins`).

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n112*`.

**Cost.** None.
