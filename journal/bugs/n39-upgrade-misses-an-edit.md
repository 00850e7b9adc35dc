# n39: after an upgrade, make missed an edit that had an old time

**How it showed.** The last release built a folder. A source was put back from a backup, with its old time. Under this build make said that all was up to date, where either build alone rebuilds. **Found by** a tester of the operator's tools.

**Cause.** Histories of the earlier format were passed over, and so were its seals.

**Fix.** A history of that format is read, and is removed once this build has written its own. So one that is there is the later of the two, also if the builds are used in turn. `image prune` keeps it.

**Test.** `TestAnEditIsNotLostToAnUpgrade` (internal/image/store).

**Cost.** The earlier build, if it is used again, has no history of such a folder. A folder that it built through another store is still taken as Linux would take it.
