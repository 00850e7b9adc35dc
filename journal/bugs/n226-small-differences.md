# n226: four small differences from Linux

**How it showed.**
- Two hard links to one symbolic link, in a folder that is taken in, are two files to the job.
- `tee` from a pipe in packet mode copies only the first packet. Linux goes on to the next.
- A `recv` of no bytes that must not wait, on a unix stream socket that holds only an urgent byte, gives `EAGAIN`. Linux gives 0.
- Keys are echoed after Ctrl-S has stopped a terminal's output. Linux holds the echo back.

**Found by** an independent tester.

## `tee` and `recv`
**Cause.** A splice read a pipe as a guest does, to the end of one packet, and wrote plain bytes. A `recv` looked for a byte beyond the urgent one, even if it wanted none.

**Fix.** `tee` and `splice` take as many packets as they are asked for and a pipe has room for, and those stay packets there. A `recv` of no bytes on a unix stream ends at a mark, and passes it unless it peeks, also with `SO_OOBINLINE`.

**Test.** `tee_and_splice_take_many_packets_and_keep_them_apart` and `recv_of_no_bytes_ends_at_an_urgent_byte`, in guest/tests/pipe.c.

**Cost.** The write of a splice carries the bounds of its packets.

## Hard links to a symbolic link
**Cause.** The scan numbered only regular files, and a tree's index had the other names of only those.

**Fix.** Both do the same for links, in images too. **Test.** `TestHardLinksToASymbolicLinkStayOneFile`, which compares with the host.

**Cost.** Such a link's record has its first name where a file's has its content. Other trees keep their bytes, and so their names.

## Echo after Ctrl-S
**Cause.** Only a program's writes looked whether output was stopped.

**Fix.** The last 4 KiB of echo are held until it goes on. A key that sends a signal drops them, as it does the input. **Test.** `echo_waits_while_output_is_stopped`, in guest/tests/terminal.c. **Cost.** None.

An independent attack held `tee`, `splice` and `vmsplice` of packets, and a `recv` of no bytes at an urgent byte, against Linux, and found nothing.
Another compared 22 more scripts on hard-linked symbolic links with the host, in the job and after it, and read the change to the echo. It found no fault.
