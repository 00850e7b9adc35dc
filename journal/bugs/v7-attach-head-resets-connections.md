# v7: a look at a detached job reset its connections

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** A connection that the job opened during `attach | head` was reset when that ended.

**Cause.** New connections went to the latest gateway.

**Fix.** They go to the gateway that stays, with its answer to a probe. If it has not come or answered in ten seconds, they go to that of `attach`.

**Test.** `TestAConnectionOfADetachedJobOutlastsWhoeverAttaches`. `TestAttachStandsInForAGatewayThatIsSilent` keeps the other half.

**Cost.** One more round trip for each connect of a detached job.

**A wrong first version** probed only while there were two gateways. A connect just before `attach` then went to a stopped gateway, and failed two minutes later.
