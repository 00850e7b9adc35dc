# Pipes, sockets and counters go where they are used

`bursty` spent 59% of its messages on pipes, sockets, eventfds and signalfds that had stayed where they were made ([bursty.md](bursty.md)).
A pipe between two other kernels cost four messages for each 4 KiB.
