# de1: the job of a killed command went on changing the host's files

**How it showed.** On a chip that stays up, a test that its harness had killed appended to a file for two seconds more. So did a job of `exec --rm`. With no such chip it did not, since the command serves the folder itself.

**Cause.** A closed socket does not show that its client is dead: a relay or the network may have closed it. So each client got a last call of two seconds.

**Fix.** A client whose job ends with it also keeps two *tethers*: sockets straight to instances of its own machine, which carry only the attachment's name. Their end is its death, and the attachment ends at once (`instance/tether.go`).

| option | verdict |
|---|---|
| A shorter last call | A client whose relay has died would lose its job |
| To believe the end of any local line | On several hosts no seat of the anchor need be local |
| The folder's server reports the death | It misses a job with no folder, and ties the job to one more process |
| The server drops all that comes after the death | No byte would be late. But writes that had returned would be lost, against promise 1 |

**Test.** `TestAKilledCommandsJobStopsWithIt` and `TestOnlyAClientsOwnHangUpIsItsDeath`.

**Cost.** Two sockets for each such client.

**Left.** What the job has written by its end still has to reach the host, which takes a few commits. If both instances are paused, or the anchor has no leader at that moment, the last call applies as before.
