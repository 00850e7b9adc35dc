# of6: a new file had the number of an open FIFO or a bound socket

**Showed** On ext4, a FIFO that replaced an open one had its number.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** Since pa7, a number was kept from new files only if the gateway had been told of the open. For a FIFO that comes later, and for a socket never.

**Fix** A removed FIFO keeps its record while it is open. A job's socket shows a number of the chip's, as in 0.4.0, since nothing ties its inode to what is bound.

**Test** `TestANewFIFONeverHasTheNumberOfAnOpenOne`. Sockets have none.

**Cost** A socket's number is not the host's.
