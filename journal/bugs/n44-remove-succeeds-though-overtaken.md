# n44: `hosts remove` succeeded though the host stayed a member

**How it showed.** It was waiting when somebody ran `hosts add` for the same host. It gave 0, which says that the host may be switched off.

**Found by** a tester of many hosts.

**Cause.** It waited for whatever was wished now, and not for what it had asked.

**Fix.** `hosts add` and `hosts remove` fail once the opposite has been asked for.

**Test.** `TestARemovalThatIsOvertakenFails`.

**Cost.** None.
