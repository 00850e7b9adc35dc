# Encoders are generated at first use

## The problem

The design asks that all of a kernel's state can be saved at the end of any window, that a thread can be sent to another
kernel, and that the encoders for this are generated. Replicas compare hashes, so equal values must give equal bytes. The same
code carries every message, so it is on the path of 2 million state changes a second.

That state is a graph. Two descriptors share one open file, a parent and its child point at each other, and a blocked system call
is one of many types behind an interface. If sharing is lost in a snapshot, nothing fails at once: two processes just stop sharing
a file offset after a recovery.

## Options

| | shared pointers, cycles | equal bytes for equal maps | interfaces | unexported fields |
|---|---|---|---|---|
| `encoding/gob` | no | no | yes | no |
| `tinylib/msgp`, by `go generate` | no | no | by extensions | on request |
| plans compiled from `reflect` at first use (`internal/codec`) | yes | yes | yes | yes |

With either library, each subsystem would have had to flatten its graph into numbered records by hand, and rebuild it. Writing a
source generator of our own was considered and not built. It could reach msgp's speed, but its output goes stale: a field added
without running it again is silently not saved.

Measured on a message of eight fields, with a 7-byte string and 32 bytes of data. Go 1.26, a shared 32-core Xeon at load 4 to 6,
median of three runs. The comparison was a scratch program around the `message` of `internal/codec/bench_test.go`.

| | encode | decode | allocations | bytes |
|---|---|---|---|---|
| msgp 1.6.5, tuple mode | 30 ns | 129 ns | 0 + 3 | 64 |
| ours | 73 ns | 206 ns | 0 + 3 | 61, with a type tag |
| gob, one long stream | 873 ns for both | | 6 | |
| gob, each message alone, as a log needs | 17,193 ns for both | | 198 | |

So generated source is 1.8 times as fast, and we pay 120 ns more a message. At 2 million messages a second that is a quarter of
one core. We accepted this for encoders that cannot be stale and that keep the graph.

Other numbers, from one run of `go test -bench . ./internal/codec` on the same machine:

| | |
|---|---|
| `Register`, per type | 0.18 µs |
| compiling the plan of that message, once in a process | 4.3 µs |
| a map of 1,000 objects with 3,000 pointers | 0.29 ms to encode, 0.16 ms to decode |
| a map of 1,000,000 objects with 3,000,000 pointers | 1.5 s to encode, 0.56 s to decode, 12.8 MB |

`Register` only hashes a name, since a thousand kernels start at once and each uses a fraction of the types. The price is that a
func in a saved struct is found at first use and not at build time, so tests call `codec.Check`.

## Three details

**Depth.** A depth limit would refuse our own long lists, and no limit lets hostile bytes overflow the stack, which Go cannot
recover from. Instead both sides follow 64 references on the stack and put off anything deeper, in the same order. The test sends a
chain of a million objects through a stack limited to 1 MB. Only `Custom` types that call `Value` inside one another still
recurse, and they are limited to 100,000 levels.

**Allocation.** Checking a length against the input that is left is not enough: each of many nested slices can claim all of it.
The decoder has one credit, the length of the input, and every allocation spends the fewest bytes that its contents could take.

**Identity.** The first 16 objects are searched in a list, so a message never touches a hash table. The rest go into a Go map.
A table of our own might speed up very large graphs; it was not tried.

## Plans as data
Those figures are for a hot loop. In `day` an instance has just woken, and the codec had 7.6% of the profile, most of it waiting for memory. A plan was a tree of closures,
five objects for each pointer that it followed, and an interface's type was found in a Go map. Now a plan is one list of operations, with runs of like fields joined,
and types are found in a table that costs two cache lines. The bytes are the same.

| | closures | operations |
|---|---|---|
| the message above, hot, on a crowded host: encode; decode | 71; 315 ns | 54; 291 ns |
| share of `day`'s profile: encode; decode | 2.5; 5.1% | 1.5; 3.5% |

Each is one run, and the second row includes the [shorter diffs of pages](cost-of-a-move.md). We had hoped for several times less. What is left is mostly the allocation of what is decoded,
and first touches of what is encoded, which generated source would pay too.
