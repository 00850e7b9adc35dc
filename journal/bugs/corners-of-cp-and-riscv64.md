# Corners of `cp`, `riscv64` and volumes

Found by running the same shell commands against Linux, qemu-user and Rookery.

| what happened, with status 0 | what was done |
|---|---|
| `cp JOB:f /dev/null` replaced a device, a FIFO or a link by a regular file | fixed, in "Let cp replace no link or device, and read /proc to its end" |
| `cp JOB:/proc/cpuinfo .` gave an empty file, and folders that were copied in lost their modes | the same |
| SIGWINCH and real-time signals did not reach a program of `riscv64` | fixed, in "Pass SIGWINCH and real-time signals on to an emulated program" |
| That program inherits no blocked signal, and of the ignored ones only SIGHUP and SIGINT | a limit, in docs/testing.md |
| `volume remove` takes the files from a process that its job has left behind | a limit, in docs/volumes.md |
