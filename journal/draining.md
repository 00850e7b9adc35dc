# Draining a chip

**The problem.** Nothing kept new jobs from a chip while `upgrade` waited for it to be idle. With one client that submitted a job after another, a job slipped in between the wait and `down` in about one try of three.
The copy then had a job that could not finish, the upgrade failed, and every host stayed stopped. Jobs that always overlapped made it wait for ever.

## Where a new job waits
| option | why not, or why |
|---|---|
| In the kernels' queue | The queue ends with the old chip, and a queued job has its first process and its client's streams. No process crosses a release |
| A flag in each kernel, which refuses | It is logged, so it outlives a killed upgrade, and is in the copy that must still run the export. And the client must wait anyway while no kernel runs |
| **In its client** | Chosen. Nothing of the job exists yet, and its input is unread. So the client can wait through the stop, and then `exec` the new release from the state folder |

The drain and each starting job hold locks on two bytes of the state folder itself, and each looks for the other's (`control/chip/drain.go`). Locks end with their processes, and the folder is the one thing that a switch does not move.
On other hosts, `rookery host` holds the lock for as long as the caller's connection lasts. Between the switch and the start of `rookery host` no process is left to hold one, so there the new folder has a mark.

A command gives the next what it had inherited itself, which Go's runtime has changed: ignored and blocked signals, and closed descriptors (`control/self/exec.go`).
A client from outside has no copy of the new binary. To run one that a host sends would give every host's administrator the client's machine. So it runs whatever has been installed at its own path.

## Releases with no drain
Their clients know no lock. To make them refuse, the upgrade would have to change the old folder before its commit, and a killed upgrade would leave that behind.
So a job may still slip in. The upgrade finds it on the copy, runs the old chip again on all hosts, and waits anew. A serial client loses that race two times in three.

## Not done
- `attach` and `cp` do not wait. They fail while the chip is stopped, and can be repeated.
- A client from outside that begins while the hosts are stopped fails: their ports are closed, or have the keys of the copy.
- **Rolling upgrades.** They were [built later](rolling-upgrades.md).

**A failure under load.** A command from outside became the new program as soon as one restarted host refused the old one. The new one had seen no drain, so it ended with 125 when the hosts had yet to join each other.
It is now told by a variable that it was waiting. `TestJobsWaitThroughAnUpgradeOfManyHosts` had shown it once, at a load of 200.
