package event

// A Footprint says how often a thread used each page, in a stretch of its life. It is a sample: some windows of a few hundred
// instructions each were watched. Only threads that can share memory have footprints.
type Footprint struct {
	// Until is the thread's count of instructions at the stretch's end. It began where the one before ended.
	Until uint64
	// Windows were watched, with so many Instructions in all.
	Windows, Instructions uint64
	// Pages has those that were used most.
	Pages   []PageUse
	Mutexes []MutexUse
	// Spinning counts the windows in which the thread only went round a loop that left its registers as they were.
	Spinning uint64
}

// A MutexUse counts the windows at whose end the thread Held a mutex.
type MutexUse struct {
	Page          Page
	Address, Held uint64
}

// A Page names a page of memory, across the chip and whatever its address in each process.
type Page struct{ Object, Index uint64 }

// A PageUse counts the windows in which a page was Used, and those of them in which it was Written.
type PageUse struct {
	Page Page
	// Address is one that the thread used there.
	Address       uint64
	Used, Written uint64
}
