# d13: one host could be two members, and two hosts one

**How it showed.** A second spelling of a member's address was added as a new host. And a frozen host that had been replaced woke, and fought its successor for the same seats without end.

**Found by** the search for bugs at a93e484.

**Cause.** A request named neither the host that was meant, nor was a host's process known to the others.

**Fix.** Each request names the host that it is for, and another of the chip does not answer it. `hosts add` first asks who is at the address. Pulses name their process, and those that their host hears. A host stops, with an error, when most of the others go on hearing another process in its place.

**Test.** `TestAHostAnswersForNoOther`, `TestAHostThatHasBeenReplacedStops`.

**Cost.** Requests and pulses have new fields. A replaced host that wakes disturbs its seats for the two seconds that it takes to find out.
