# n56: a Ctrl-D that was typed ahead became a zero byte

**How it showed.** Input that was pasted before the job had started reached it with a zero byte for its end, and `cat` waited for ever.

**Found by** a tester of the core.

**Cause.** Linux keeps an end of file as a zero byte, which shows once the client has made the terminal raw.

**Fix.** The client first switches that key off and reads the lines that wait, and gives the job those with their ends.

**Test.** `TestAnEndThatIsTypedAheadEndsTheInput`, in test.

**Cost.** None. What is typed ahead is echoed twice, as before.

## Quoted keys
**How it showed.** A Ctrl-D that was quoted with Ctrl-V and typed ahead ended the line, and a quoted Ctrl-C killed the job. **Cause.** The host's terminal had taken the quote away, and the job's gave the key its meaning again.

**Fix.** The client quotes again each such key in the lines that were waiting. **Test.** `TestKeysThatAreQuotedAheadAreInput`, in test.

**Cost.** A job that has made its terminal raw by then gets the Ctrl-V too, as it was typed.

**Left open at first, and [fixed since](../standard-streams.md).** The same in a line that is not yet ended when the job starts. Linux tells neither its bytes nor its length until the terminal is raw, and by then a Ctrl-D that was typed
just after the switch looks the same as one that was quoted before. To quote those too would now and then lose a true end of input, and leave the job waiting, which is worse.

**Attack.** An independent attack pasted lines behind the command, while the user's shell had the terminal raw. Linux makes one line of those and gives no key in it a meaning. Now so does the job, where before a return ended a line. They are echoed again as quoted keys.
