# K29: `down` ended with 0 while hosts ran on

**How it showed.** A host whose connections were refused both ways ran on after `down`. So did a whole chip after `down` in the folder of a host whose members had all been replaced. Each gave a remark and status 0.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** A refused connection counted as a stop (n129, n142).

**Fix.** A refusal proves nothing, so `down` stops the rest and fails. Only where every member has an address of the command's own machine can it know more. Each host holds an abstract socket that is named after its chip and takes no connection,
and `down` looks for those in `/proc/net/unix` (`control/chip/presence.go`). That also finds members that its folder has never heard of.
A record of an earlier `down` was thought of, so that a second could succeed anywhere. It proves nothing either: the other hosts may have been started since. Jobs are not affected, since `down` only suspends them.

**Test.** `TestDownFailsForALivingHostBehindAFirewall`, `TestDownFailsForALivingChipWhoseHostsHaveAllBeenReplaced`, `TestDownFailsForWhatItCannotKnow` and `TestDownSeesThatHostsOfItsOwnMachineHaveStopped` in test.

**Cost.** On several machines, `down` ends with 125 if a member was stopped before, as it did for a machine that is switched off.

**Later.** It still ended with 0 for a host behind a local tunnel that had closed, and for a firewalled one that was no longer a member. A host now notes who has answered at an address of its machine without being present, and `down` is then sure of none.
It also looks for the presence and the calls of hosts that are no members (`TestDownFailsForAHostBehindATunnelThatHasClosed`, `TestDownFailsForALivingHostThatIsNoLongerAMember`).
A lost host on another machine that nobody hears still counts as gone. It can commit nothing, and otherwise each `down` after any loss would fail.
