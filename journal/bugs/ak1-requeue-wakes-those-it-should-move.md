# ak1: a requeue woke those that it should have moved

**How it showed.** `FUTEX_CMP_REQUEUE` to a word with another home woke every sleeper, and a later wake of that word returned 0. With a slow link it could also take a thread that slept on a later value.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** A sleep is a request at its futex's home, and could not go elsewhere. The word was compared on the caller's kernel, and nothing dated that.

**Fix.** The second home makes places, and the sleepers' calls are told to go on there (`vm/requeue.go`). Nobody is woken until the places exist: the woken thread may unlock the second futex at once. A comparison carries a `Sight`, and is made again if it was overtaken.

Having the first home sleep on the thread's behalf was the first idea. Requeues to and fro would have made that chain endless. It was also guessed that a migration sends a requeued thread back to its first word, but a move interrupts no sleep.

**Test.** `spec/requeues`; two cases in guest/tests/wakes.c, which failed before; `TestARequeueTakesNobodyWhoSleepsOnALaterValue`.

**Cost.** A round trip between the homes, during which wakes of the first futex wait.
