# aa5, aa6: a detached job was not sent its folder

**Found by** a model that checked a record of requests at 0b1bbdee.

**Showed** `exec --connect --detach` returned, and the job stood still until `attach`. It took another client that served the folder, or a paused instance.

**Cause** A server fetched ahead only for its own client, and only if its turn had come by the time that the chip told it the date. One that stood by, or whose offer was still waiting at the gateway, let its job start with nothing sent.

**Fix** A job's first Check says that it is that, and whichever server answers it fetches ahead first.

**Tests** `TestADetachedJobIsSentItsFolderThoughAnotherClientServesThat`, with that client alive and dead. The form with a paused instance is from reading, and has no test.

**Cost** A server that fetches ahead walks its record of the folder once more for each job.
