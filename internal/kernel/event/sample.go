package event

// Detail is what a job in lockstep is to tell besides its calls.
type Detail uint8

// The details. A model of cores needs the first, and one of a fabric the second.
const (
	WithSamples Detail = 1 << iota
	WithMessages
)

// A Sample is a stretch of a thread's instructions, as package trace records it. It stands for all from From to Until, in the
// thread's count, among which it lies at random.
type Sample struct {
	TID         int32
	From, Until uint64
	// Started is that count when the thread began its Program, and Resident the bytes of memory that its process now has.
	Program           string
	Started, Resident uint64
	Warmth, Steps     []byte
	// Code has the mappings that the Steps are in.
	Code []Code
}

// Code is a mapping of a Place, from an Offset on.
type Code struct {
	Start, End, Offset uint64
	Place              Place
}

// A Message is one that a call or a fault has caused.
type Message struct {
	From, To uint16
	Bytes    uint32
	// It was sent once its kernel had those of the same event that have a lesser Stage.
	Stage uint16
	Role  Role
}

// A Role says who waits for a message.
type Role uint8

// The roles. A request that is passed on is Forwarded, and nobody waits for a Notice.
const (
	Request Role = iota
	Forwarded
	Answer
	Notice
)
