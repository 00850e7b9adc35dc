# Going round a broken link

## The problem
On five hosts, a firewall between two of them stopped every build for as long as it stood, though both reached the other three. `status`
showed every instance up and every kernel running. Nothing was wrong by the rules: each log had its quorum and each host its majority. But
a channel between two kernels has one way, and a build needs them all.

## Two levels
**Between hosts, whole connections go round** ([links.go](../internal/replication/hostnet/links.go)). A third host joins the caller to a connection that it dials
itself, and the two ends speak TLS through it. Relaying parcels in the exchange was the first plan, and was not built: it would have carried the
trunks and left out clients, `status`, files and the clocks, which all dial for themselves. Hosts read each other's clocks once a second
anyway, so a reading that takes more than a second is the sign, and a healthy chip sends nothing new.

**Between instances, frames go round** ([detour.go](../internal/replication/replica/detour.go)). Instances of one host have no exchange between them, and
no heartbeats. Three ways to notice were considered, and only the last was built:
- Check each link that is in use now and then. On 256 busy kernels that is 65,000 links.
- Doubt a peer that has been sent something and has said nothing since. A lone acknowledgement is never answered, and behind a one-way break the peer is still heard.
- Doubt a peer when a frame has had to be repeated. The replicas know that already, in five places.

A doubt starts an inquiry: a hail, and if that has no answer, hails through two relays at a time. A relay passes on directly and answers for nobody.
So there is no loop to rule out, and no side that is cut off can be made to seem in touch. `spec/detour` checks just that, and
finds the fault in a relay that does either.

`fault cut-link` between hosts is no flag that the exchange could read. It attaches a filter to the sockets, so Linux drops their packets, and
the exchange finds out as it would from a real firewall.

## Figures
In the simulator, over 40 seeds on 3 to 9 kernels, a broken link held a job up for 1.06 s at most.

Then five hosts with 15 kernels ran in five network namespaces of one busy machine, with nftables between two of them for 9 s. A guest moved from kernel
to kernel and wrote a file on each. Its client was on host 0, and talked through host 1. The figure is the longest gap in its output, from one run each.
With no fault it was 0.04 s, and there was no take-over.

| the firewall | before | now |
|---|---|---|
| drops both ways between 0 and 1 | all 9 s | 2.29 s |
| drops from 0 to 1 | all 9 s | 0.86 s |
| drops from 1 to 0 | all 9 s | 0.77 s |
| answers with resets | all 9 s | 1.60 s |
| drops both ways between 2 and 3 | 8.94 s | 1.09 s |

## What went wrong
- **Hails fed an overload.** With 300 kernels on one slow core, a burst took 30.3 s and 61,108 frames, against 17.9 s and 36,923 before. An instance
  whose timers are late now begins few inquiries: 17.3 s and 36,126.
- **A test of a slow network failed, and the hails were not the cause.** They only moved its random numbers: it failed for 11 seeds of 30 without them.
  A witness called first those who had answered its last call, and with 400 ms each way nobody had yet. Each new call also put off the calling of the
  rest. With both mended, the job took 36 to 47 s for all 30 seeds, where it had taken from 43 s to more than the 60 allowed.
