# A driver's trips

## The problem
ninja finishes one object at a time. For each it reads and removes a list of headers, looks at the object, prints a line and writes to its log.
A file that a guest makes is homed on its compiler's kernel, so on 8 hosts 408 objects took ninja 39 s and make 14 to 17, while the cores idled.

## Where the time went
ninja is pinned to the gateway, with a compiler that only writes its two files. 60 objects, 12 kernels on three hosts that are processes, 5 ms apart, on six cores of a crowded machine.
A trip takes about 50 ms there, to a kernel or to the host. The times are ms an object, from single runs.

| call | waits for | trips | at 09feb632 | with pickups and posted unlinks |
|---|---|--:|--:|--:|
| `stat` of the object | its home | 1 | 49 | 0 |
| open of the list | its home, for the attributes | 1 | 57 | 3 |
| its read | its home, for the bytes | 1 | 49 | 0 |
| its `unlink` | the recall of the name from its maker; the host; the file's home, which recalls the gateway's grant | 4 | 203 | 49 |
| the print | the recall of the job's silence | 1 | 46 | 49 |
| the write to the log | the folder's writers; the host; the client | 2 to 3 | 110 | 148 |
| all | | 10 to 11 | 542 | 274 |

**The limit** is two trips: the host must remove the name before the call returns, and must have the line before the log's next bytes.
