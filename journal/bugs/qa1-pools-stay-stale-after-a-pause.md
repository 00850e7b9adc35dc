# qa1: after a pause of the first host, its memory was lost to the chip

**Showed** The first of three hosts was stopped for five seconds. All came up again, but `MemTotal` stayed at 585 MiB of 900, and a guest that fitted waited for ever.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** The second host presided meanwhile, and told kernel 0 of pools without the first. That one had missed nobody, and saw nothing to tell. Pools were told again only if they were not the first ones.

**Fix** Whoever presides tells them every 5 s, whatever they are. Kernel 0 already ignores those that it has. To notice the pause was not chosen, since a host can be missed without one. [who-is-killed.md](../who-is-killed.md) has the larger design.

**Test** `TestAFaultChangesNoPool`, since a pause now changes no pool.

**Cost** On three hosts or more, kernel 0 has one more client every 5 s, whose message has two numbers for each kernel. That was not timed.
