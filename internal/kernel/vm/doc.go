// Package vm is memory: frames, the objects that hold pages, and address spaces.
//
// Every page that can change belongs to an Object: a file, or the private memory of one arena of an
// address space. The object's home keeps its page directory, and grants each page to one writer or to
// any number of readers (acquire.go), and takes it back from them (recall.go). An arena's home also orders the
// changes to its mappings, and grants copies of them (arena.go).
// A kernel lets the core use a page only while it holds both.
//
// # Where things are
//
//   - Records: object.go, table.go and frame.go for pages, and directory.go for their states at the home, which trim.go bounds;
//     space.go, arena.go, mapping.go and source.go for
//     address spaces; file.go for a file's pages at its home, allocate.go for fallocate, dirty.go for the times of stores to them, and seal.go for who could store.
//   - Pages on the disk: store.go, extents.go and cooling.go.
//   - An access: locate.go finds the page, accessor.go waits for it, and copy.go serves system calls.
//   - A change: change.go at the caller and edit.go at the home, remap.go and relocate.go, allot.go for new arenas, heap.go, and cut.go for
//     truncates. Each first takes its range back from those who hold any of it, with reclaim.go.
//     To follow a munmap, start at Change.Step.
//   - A whole space: build.go makes one, fork.go copies one, and image.go and parcel.go move one. regain.go brings its pages home.
//     Its pages travel as diffs (diff.go), and those that fork shared are shared again (merge.go).
//   - Progress under contention: hold.go and retry.go. Locks that need not be taken: elide.go. Asking ahead: prefetch.go, intent.go, run.go, program.go, ahead.go and follow.go.
//   - The quick paths of changes and accesses that concern no other kernel: quick.go. What they will touch: footprint.go.
//   - What the model of time is told of pages that travel: fetched.go.
//   - Sleeping on a word: futex.go. A debugger's access: intrude.go. NUMA policies: policy.go. The most memory that a space has had: peak.go and touched.go. What it weighs: weigh.go.
//
// The rest are short cuts, each of which bends that protocol in one way to save messages: handover.go, pair.go,
// consign.go, release.go, loan.go, lasting.go, enclose.go, reserve.go, offer.go, vacancy.go and remote_atomic.go. Consignments and releases give pages up through
// surrender.go, and so does a pool that is dry (exile.go). internal/README.md lists them all.
// Audit (audit.go) states what must hold in spite of them all.
package vm
