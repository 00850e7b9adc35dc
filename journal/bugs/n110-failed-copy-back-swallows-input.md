# n110: a job whose files could not be copied back swallowed input that it had not read

**How it showed.** `{ rookery exec --dir job sh -c 'read x; ...'; cat; } <file` lost the rest of the file if the client ended with 125 while the job's files came, as on a full disk. **Found by** an independent tester.

**Cause.** How much the job had read came with the last message, after its files ([n38](n38-unread-input-is-swallowed.md)).

**Fix.** It comes with the job's status, and the rest is given back then. A job that has not ended when its client leaves keeps what it was sent, since it may yet read that.

**Test.** `TestUnreadInputIsLeftThoughTheFilesCannotComeBack`. **Cost.** A field has moved from `Done` to `Exited`.
