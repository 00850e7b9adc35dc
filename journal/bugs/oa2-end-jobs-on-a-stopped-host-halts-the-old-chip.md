# oa2: `upgrade --end-jobs` on a stopped host stopped a chip of 0.4.0 unsaved

**Found by** a model that tested the operator's tools before 0.5.0.

**Showed** A kernel halted for good, with "diverged".

**Cause** A stopped host cannot have the kernels saved, and with that flag it took the others down all the same.

**Fix** Only a host whose share runs takes the others down. Any other ends its own `rookery host`. Two more stops were unsaved: that after a job had slipped in now saves, and an interrupted upgrade leaves up a chip of 0.4.0 that it has started.
A first listing of the jobs that fails is tried for a minute, and a host that never gets one stops only itself. The advice for a halted chip on many hosts says to start them first.

**Test** `TestAHostThatIsDownStopsNoOtherToEndJobs`, `TestAFailedListingDoesNotEndTheWaitForJobs`.

**Cost** A chip that runs and does not answer holds the upgrade up for a minute.
