# n312: two threads of a leader took a terminal each

**How it showed.** A kernel was left with the record of one terminal, after every process had ended.

**Found by** `TestSIGKILLEndsABrawl`, seed 18.

**Wrong guesses.** The numbering of a devpts (598be6f5), and the stricter count of leftovers (1cff3aea). The race is older than both.

**Cause.** `TIOCSCTTY` checks that the leader has no terminal, takes one at its home, and then notes it in the process. Two threads both passed the check, and the second note replaced the first. The leader's exit released only the second terminal. The first stayed a dead session's, and its record outlived its master. An `open` that adopts had the same gap, and a late `TIOCNOTTY` could erase the note of a newer terminal.

**Fix.** The note is a compare-and-swap. The loser gives its terminal back: `TIOCSCTTY` fails with EPERM, and `open` succeeds without adopting, as if it had come second. If the winner's terminal has been lost by then, the loser tries again.

**Test.** `two_threads_take_one_terminal_between_them` in guest/tests/terminal.c. The races of `open` and `TIOCNOTTY` have no test of their own.

**Cost.** Messages only for the loser of such a race.
