# Where the time goes

## The question
Beside the day a batch of builds takes twice as long as alone. How much of that is CPU that the day takes, and how much is idle cores, or the critical path waiting?
It depends on 256 loops sharing 32 cores that nothing else uses, so it takes one whole machine of that size.
