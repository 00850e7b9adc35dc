// Package codec turns Go values into bytes and back: messages, and the whole state of a kernel.
//
// Each type is compiled into a plan when it is first used, so none can be stale.
// Equal values give equal bytes.
//
//   - All fields are written, exported or not, except those tagged `codec:"-"`: caches and links to
//     the host. Funcs and channels are refused, so a closure cannot slip into saved state.
//   - Pointers keep their identity within one value, cycles included. A pointer must point at a whole
//     allocation, never at a field or an element of something else that is saved.
//   - Nothing else has identity: two references to one map or one slice decode as two copies, and a
//     cycle must pass through a pointer. An empty slice decodes as nil; an empty map stays non-nil.
//   - Maps are written in the order of their keys, which are made of integers, booleans and strings.
//   - An interface may hold the types given to Register.
//   - Decoding hostile bytes gives an error: never a panic, nor an allocation out of proportion.
//
// The bytes carry no field names and no version: only the same build can read them.
package codec
