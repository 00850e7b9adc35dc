# bm4: the audit took a late take-over for a guest that ran behind a cut

**How it showed.** `TestOneSceneOfTheAudit` said that a guest still ran 5.47 s into a cut (P12).

**Found by** a model that ran the tests on a crowded host.

**Cause.** The audit looked twice whether the majority had taken a kernel over, and then judged its ticks up to the end of the cut. The logs show a take-over 4.1 s into the cut, after both looks. So the guest ran on the majority's side.

**Fix.** A third look begins when the judged time ends. That time and the limit are as before.

**Test.** `TestTheAuditTellsAMovedKernelFromOneBehindACut`.

**Cost.** Each cut lasts one `status` longer.
