# A build's path: scripts that stay, and what a compiler leaves behind

## The problem
A batch of `build` is bound by its CPU and by zlib's serial `configure`. We logged every call that waited, on 256 kernels and 32 virtual EPYC cores, at 146cbe8f.
[The probe](experiments/a-builds-path) has the logging. One run each:

| seconds | alone | beside the day |
|---|--:|--:|
| the batch | 9.9 | 27.9 |
| `configure` ends, first to last of four | 5.5 to 6.0 | 14.9 to 19.2 |
| of which its programs run | 1.7 to 2.0 | 2.3 to 3.3 |
| its 120 opens of its log, and their closes | 0.8 | 4.0 |
| kernels on which one `configure` ran | 1 to 22 | 5 to 22 |
| kernels that ran a compiler | 77 | 138 |

Natively, with a cross compiler, `configure` takes 0.6 s, and on a quiet chip 1.2 to 1.5. So on a full chip it mostly waits, and a round trip there takes 10 to 20 ms.
