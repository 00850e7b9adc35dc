# What a silent kernel waits for when machines fail

## The question for real machines
On ten hosts of 8 cores, with 256 kernels and the day, one run each gave a longest silence of 86 s when a host lost power, and of 104 to 148 s when two were removed.
At a light load it was 53 s when all lost power. The stall at a removal did not repeat on one machine, with a delay or with a narrow network.
Do these repeat, and what does each silent kernel wait for? Five seats need eight hosts, and two are to be lost, so ten is the smallest cluster that answers it.
