# n51: an instance's garbage outgrew the bound of a small core

**How it showed.** With sockets in flight, an instance for a kernel of 32 MiB reached 194 MiB, where 192 are allowed. In 13 more runs it had 76 to 198, and at a93e484 73 to 166.

**Found by** `TestHogs`, on a crowded host.

**Cause.** While collections are frequent, an instance lets its heap grow to four times what is live, as far as the host has memory. The core's own memory did not count. The collector of sockets makes more garbage since [g6](g6-socket-cycle-is-never-freed.md).

**Fix.** That allowance is at most the memory of the chip's largest core. Twenty runs then had 71 to 141 MiB.

**Test.** `TestHogs/sockets_in_flight`, which is unchanged, and failed only now and then.

**Cost.** Chips whose cores all have less than 256 MiB collect more often.
