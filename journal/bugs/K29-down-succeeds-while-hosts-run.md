# K29: `down` ended with 0 while hosts ran on

**How it showed.** A host whose connections were refused both ways ran on after `down`. So did a whole chip after `down` in the folder of a host whose members had all been replaced. Each gave a remark and status 0.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** A refused connection counted as a stop (n129, n142).

**Fix.** A refusal proves nothing, so `down` stops the rest and fails. Only where every member has an address of the command's own machine can it know more. Each host holds an abstract socket that is named after its chip and takes no connection,
and `down` looks for those in `/proc/net/unix` (`control/chip/presence.go`). That also finds members that its folder has never heard of.
A record of an earlier `down` was thought of, so that a second could succeed anywhere. It proves nothing either: the other hosts may have been started since. Jobs are not affected, since `down` only suspends them.

**Test.** `TestDownFailsForALivingHostBehindAFirewall`, `TestDownFailsForALivingChipWhoseHostsHaveAllBeenReplaced`, `TestDownFailsForWhatItCannotKnow` and `TestDownSeesThatHostsOfItsOwnMachineHaveStopped` in test.

**Cost.** On several machines, `down` ends with 125 if a member was stopped before, as it did for a machine that is switched off. If the chip file reaches every host through a local tunnel and all of those have closed, it still ends with 0.
