# n56: a Ctrl-D that was typed ahead became a zero byte

**How it showed.** Input that was pasted before the job had started reached it with a zero byte for its end, and `cat` waited for ever.

**Found by** a tester of the core.

**Cause.** Linux keeps an end of file as a zero byte, which shows once the client has made the terminal raw.

**Fix.** The client first switches that key off and reads the lines that wait, and gives the job those with their ends.

**Test.** `TestAnEndThatIsTypedAheadEndsTheInput`, in test.

**Cost.** None. What is typed ahead is echoed twice, as before.

**Still open.** A Ctrl-D that is quoted with Ctrl-V and typed ahead is not given to the job as a byte (test/open/n56-quoted-ctrl-d-is-lost). A fix has not been tried.
