# n82: `--detach` dropped input that had not yet come

**How it showed.** `(sleep 1; seq 3) | rookery exec --detach wc -l`, and then `attach </dev/null`, printed 0 with status 0. So it did with `/dev/zero` or a file of `/proc` for input.
**Found by** two testers of the clients, who attacked the fix of [n37](n37-detach-drops-input.md).

**Cause.** Only bytes that could be counted when the job began were taken for input.

**Fix.** All is input that is not known to be empty: only `/dev/null`, a terminal, a file at its end and an empty pipe with no writer are not. If the job asks for it and `attach` has none, the status is 125.

**Test.** `TestDetachDropsNoInputThatIsYetToCome`.

**Cost.** A job that reads its stdin gets 125 too where the open pipe was only inherited, and meant for nobody. On Linux it would wait for ever. `</dev/null` avoids that.
