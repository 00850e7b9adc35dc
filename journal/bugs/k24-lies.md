# k24: one false number in a frame can halt a kernel

**How it shows.** `TestLiar` sends instances their own frames with one number changed, and kernels halt. **Found by** a review of the documents' limits.

**It is no bug.** The brief's faults are crashes, pauses, restarts and cuts, and none of them changes a frame. On one host frames go through sockets in a folder that only the owner can open, between hosts through TLS with the chip's key, and what is read from a disk has a checksum.
Whoever can send a false frame can as well kill the instances, or remove their disks.

Nor is a fix possible with these seats. An acknowledgement of an entry that was never written is a well-formed frame, and to agree beside one liar takes four parties. A kernel's leader also runs it alone, so its word for what the guest did is all that there is.
What can be checked is: a number that names nothing is not used, which is what `TestLiar` asks.
