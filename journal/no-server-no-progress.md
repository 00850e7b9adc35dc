# No server, no progress

## The problem
Up to 0.3.0 a job went on from the chip's cache while its folder had no server. That allowed 13 of the 70 bugs of folders, and two could not be mended:
the chip cannot know who has won a name (K21), nor what the host wrote before a read (K10). A server that was only paused let a job read old bytes with status 0.
[waiting-for-a-folders-server.md](waiting-for-a-folders-server.md) had rejected "always wait" because a detached build under `--connect` would stop. [A server that outlives its client](background-folder-server.md) ends that reason.

## The rule
A call begins to use a folder only while its kernel *trusts* that (`fs/folder_heartbeat.go`, `spec/heartbeat`). With no server it waits, and its job shows as `blocked`.

## The heartbeat
No timings were taken. The options were judged by counting messages.

| option | why, or why not |
|---|---|
| The server beats by itself, and the gateway tells all kernels | Each beat is a commit on each kernel. A shell that is left open would cost that for ever |
| The gateway recalls all grants when the server is silent | It must ping all the time to notice. A gateway that is itself paused recalls nothing. And reads of open files need no grant of it |
| **A kernel asks when a call needs it** | Chosen. An idle folder costs nothing. Any answer of the server's counts, so a busy build asks the host nothing more. A kernel asks the gateway at most four times a second, ahead of need |

- Trust runs from when the question was *put*. From its arrival, an answer that was held up would vouch for any age.
- But then a host whose round trip is over a second would let no call through. So a late answer gives 100 ms (`no-least` in the model).
- A new server's answers count only once it has listed all that the chip has (`no-catch-up`).
- The cost: the first call on a kernel after a second's rest waits for a round trip, to the gateway and perhaps to the host.
- Loads and stores in mapped pages are no calls, and go on. Stores are kept, and meet the rules for conflicts.

## Signals
| option | why, or why not |
|---|---|
| Only SIGKILL ends a wait, as on NFS | A kernel learns that a signal is fatal only on the way out of a call, so `timeout` would not have worked in every case |
| **Any signal restarts a call that has done nothing** | Chosen. It waits two seconds first, since the writing of a core is no call and cannot start again. Later parts of a long read or write do not wait, so none is cut short |

A change of a name that a lost server had been sent can neither return nor start again. 0.3.0 told the caller that it had won, on any signal. Now `Task.Kill` tells the gateway that nobody will see the answer, and only that ends the wait.

## Taking changes out
A copy gets a view in which the folder is `Offline`: read-only, with no heartbeat, and `EHOSTDOWN` for what the chip lacks. To mark the mount at the gateway would have let the blocked job go on too.
The chip does not have a log that a job has only appended to. Zeros in its place would be a guess, so the appended bytes get a file of their own, as in a salvage.

## Exports and upgrades
The plan was that both refuse while a folder lacks changes. An export does. An upgrade still carries them, because it reads a stopped copy of the chip, which no server can reach:
it would have refused after most `down`s in a busy folder, and for as long as one user's laptop is shut. Its old chip is not used again, so nothing is made twice. So the code that archives a journal stays, and bj1 with it.

## A build in a volume
The first recipe used `cp -au`. An edit that is made during a build is older than that build's product, so the second run kept a stale one. `cp -Ru` dates the copy anew, but in no order: an independent tester found 7 of 9 stale objects of the folder's taken for up to date. So the files are copied oldest first.

## Not done
- **The reads under a lost lock** are still logged, so that only a file which the job had read gives 125. To blame any cached file would delete that log and `folder_kin.go`, and fail builds beside an editor.
- **The clock** (bd2, bh2). Times that pass unchanged, with new files dated by the folder's clock as on NFS, would end all three. But products in `/tmp` would then be compared with sources by two clocks, and `make` would miss edits that it sees today. That was judged by reading.
