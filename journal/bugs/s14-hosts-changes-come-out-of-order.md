# s14: a busy host's changes came out of order (K18)

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host appended to eight logs in turn without rest. A job that looked at them in the reverse order saw later appends before earlier ones, in a third of its rounds.

**Cause** The server looks again until no event is left, but gave up after eight rounds and sent what it had. The chip took that for one moment.

**Fix** Before the server sends what any look has found, it names the directories with events that it has not looked at (`Restless`). The gateway recalls their names, and grants none until they rest. Each call that uses one has the server report first.

**Tests** `TestAHostThatNeverRestsIsSeenInOrder`.

**Cost** A round trip to the host for each use of a name in a directory that the host changes without rest.
