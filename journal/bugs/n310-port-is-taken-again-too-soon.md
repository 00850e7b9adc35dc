# n310: a host that joined could find its own port in use

**How it showed.** A test that adds a host hung once in about 20 runs. That this was the cause is inferred.

**Cause.** `acceptAll` could return before its listener had been closed, and the host listens again at once.

**Fix.** It waits for the close. Under load, 3 of 9,566 tries got `EADDRINUSE` before, and none of 10,242 after.

**Test.** None is kept, since that one fails only by chance. **Cost.** None.
