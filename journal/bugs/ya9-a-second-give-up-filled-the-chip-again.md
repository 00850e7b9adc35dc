# ya9: a second `give-up` filled the new chip again, or stopped it (also ta10)

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** On many hosts, files that jobs had removed came back (ya9). On one machine, a command that was answered late stopped the new chip (ta10).

**Cause** Nothing kept two commands apart, and each acted on what it had found before its question.

**Fix** A command takes its folder's `GiveUpLock`, which outlasts the chip, and then asks the other hosts about theirs. After the question it asks again, checks that the folder has the same chip, and finds the losses anew. It fills no chip that has been filled.
A name for each succession was rejected: two hosts could record different ones, and the slower command would still stop instances. So a question that nobody answers now holds up other commands, which name its host.

**Test** `TestAGiveUpLeavesOutNoSurvivor`, and `spec/filling`, whose search finds three wrong variants.

**Cost** Two rounds of greetings and one more look at the instances. A host that hangs makes each round take 3 s.
