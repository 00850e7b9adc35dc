# az3: no chip of 0.2.0 could be upgraded under a umask of 027 or 077

**How it showed.** `upgrade` ended with 125, and "cannot be entered (EACCES)".

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Cause.** The umask cut the mode of the empty image in which a job visits the volumes, as a user who owns nothing.

**Fix.** It gets its mode by `chmod`, as the proxy does. No other file that an upgrade makes is given to a job.

**Test.** `TestAStrictUmaskBarsNoUpgrade`.

**Cost.** None.
