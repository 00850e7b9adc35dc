# g8: five small wrong answers of calls on files and signals

**How it showed.** An `open` that failed with EMFILE had emptied or made its file. `copy_file_range` to a file's own end copied what it had just written. `select(getdtablesize(), ...)` read far beyond its sets.
A file that was renamed and then removed had its events told under the name that it was opened by. `waitpid(WCONTINUED|WNOHANG)` could miss a SIGCONT whose `kill` had returned.

**Found by** the search for bugs at a93e484.

**Cause.** `open` looked for a descriptor last. The copy cut its length only for its checks. `select` was bounded by the greatest limit. Nobody kept a removed file's last name. The report of a continuation was only posted.

**Fix.** An open that may create or truncate sets its descriptor aside first. A copy within one file is cut once, at the start. Above 1,024, `select` goes only as far as the table's extent.
While a volume is watched, a file's home hears of the names that it loses, and a file with none is told of by the last, unless the one that it is known by was among them. Whoever sends SIGCONT waits until the parent has the report.

**Test.** `open_with_no_descriptor_left_changes_nothing`, `copy_to_a_files_own_end_stops`, `select_goes_no_further_than_the_table`, `a_removed_file_is_told_of_by_its_last_name` and `parent_knows_of_sigcont_at_once`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** A thread away from its home pays two round trips for the descriptor of such an open, where it paid one or none. SIGCONT, and an unlink in a watched volume, may take one more.
