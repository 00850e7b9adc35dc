# d3: a stranger at a lost host's address ended every client

**How it showed.** A host without the key listened where a lost one had. Every client of the other hosts ended with 125.

**Found by** the search for bugs at a93e484.

**Cause.** A refusal on any one line ended the whole attachment.

**Fix.** A refusal counts as that instance being down. The attachment ends only if all instances that it may talk to refuse. A host that starts likewise goes on if another host of its chip answers.

**Test.** `TestAStrangerAtALostHostsAddressEndsNoClient`.

**Cost.** None.
