# n69: `down` left a host running that had been given a wrong address

**How it showed.** After `hosts add` with a member's name and a mistyped port, `down` gave 0, and that host ran on.

**Found by** a tester of many hosts.

**Cause.** The refused connection passed for the host's end.

**Fix.** If a host cannot be told, `down` also tries each address that it had before, and tells it there if that very host answers.

**Test.** `TestDownFindsAHostThatWasGivenAWrongAddress`.

**Cost.** Up to three seconds for each former address of a host that does not answer.
