# na2: a revoked terminal came back by `/dev/tty`

**Showed** The borrower of a read-only capability for a terminal made that its controlling terminal. After the revoke it opened `/dev/tty`, read new input, and wrote.

**Found by** a model that tested the core at c3ad71be.

**Cause** `TIOCSCTTY` gives a terminal a name, as `link` and `mount` do a file, and lacked their guard.

**Fix** It gives `EPERM` for a lent capability. To disown the terminal at the revoke would still have let the borrower gain the right to write.

**Test** `capability/a_lent_terminal_controls_no_session`.

**Left** An inotify watch that was set through a lent directory, and an `mq_notify` through a lent queue, were each seen once to outlive the revoke. Neither was tried.
