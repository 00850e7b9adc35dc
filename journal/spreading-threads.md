# Threads leave their process on trial

Threaded tools were slower on many kernels than on one. A process's threads now leave on trial (`sched/spread.go`).
