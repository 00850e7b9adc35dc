# What a visitor left, and its own visitor, did not follow its job

**How it showed.** A process that `exec --in` had left survived `kill` and `--rm` of the job. A visitor's visitor lacked the first visitor's `--allow-net`, and did not end with it.

**Found by** a model that tested clients and connectors at 0b1bbdee.

**Cause.** A job knew only the visitors that still ran, and each visitor counted as the outermost job's.

**Fix.** The job keeps the accounts of ended visitors until they have no process, and kills them with its own. A visitor has the network of the job that it names, and ends with that too.

**Test.** `TestWhatAVisitorHasLeftIsKilledWithItsJob` and `TestAVisitorWithANetworkKeepsThatOfItsJob`.

**Cost.** Two censuses after each visitor.
