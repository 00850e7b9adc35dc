package abi

// Timex is struct timex.
type Timex struct {
	Modes                            uint32
	_                                uint32
	Offset, Freq, MaxError, EstError int64
	Status                           int32
	_                                int32
	Constant, Precision, Tolerance   int64
	Time                             Timeval
	Tick                             int64
	_                                [112]byte // about a pulse-per-second signal
}

// A mode, a status and a result of adjtimex.
const (
	ADJ_OFFSET_SS_READ = 0xa001
	STA_UNSYNC         = 0x40
	TIME_ERROR         = 5
)
