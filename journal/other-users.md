# Keeping another user of the host out

## The problem
An audit, run as `nobody`, found three ways in. It connected to `--gdb` first and ran a shell as the job's owner. It made the state folder of the
README's example, in `/tmp`, before the owner did, and planted a link and a socket there. And from one job it wrote into another's `/job` through
`/proc/PID/cwd`. Each has a test in `test/security_test.go`, which was seen to fail. Nothing here was chosen by measurement.

## gdb
A Unix socket would say who calls, but `target remote :1234` and `ssh -L` are what people and their editors use. A token does not fit gdb's protocol. So the
port stays, and the caller's end is looked up in `/proc/net/tcp`. Linux lists a socket that has been closed as root's, so an intruder who sent its commands and hung
up at once would pass for an owner who is root. Only a socket that is still open counts.

## Folders
Opening each file with `O_NOFOLLOW` and checking its owner would need care in every place that ever opens one. The folder is checked instead, once for each
command, with every step of the path to it, as `sshd` does. Three things would have been refused for no reason, and are not: a group that has only the
user in it, which is the default on Debian and Fedora; whatever lies below a folder that others cannot enter; and root, as it appears from a user namespace.
`up` and `host` also go through all that is in the folder, since `chmod`, which the error advises, does not remove what was planted before.

## Jobs
Linux refuses all the links in `/proc/PID` of another user. That would end the opening of `/proc/PID/fd/N` between jobs, by which a right to a shared file
is derived ([capabilities](../docs/capabilities.md)). So the rule is about where a link leads: a walk never enters the `/job` of another job. That also covers a folder
passed over a socket, whose `..` would give the rest away. The first version missed a FIFO, whose open file did not know its volume.
