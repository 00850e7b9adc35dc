# ap11: `logs -f` ended before the job's changes were in its folder

**How it showed.** The folder's host was down, and `logs -f` on another ended with 0 and no message. 0b1bbdee has it too.

**Found by** a model that checked the promises at 6d5399bb.

**Cause.** It waited for a sync that is content with the chip's journal while a folder is out of reach.

**Fix.** It first waits as a visitor does, and says so after five seconds. A folder that only a client of `--connect` can serve is not waited for, and it says that too.

**Test.** `TestAFollowerKnowsWhetherTheChangesAreInTheFolder`.

**Cost.** `logs -f` lasts until the host is back, or a client has attached.
