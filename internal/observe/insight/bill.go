package insight

import (
	"cmp"
	"slices"

	"rookery/internal/kernel/debug"
	"rookery/internal/storage/image"
)

// A bill adds up, over all threads, what the modelled time has besides instructions. Times are in nanoseconds.
type bill struct {
	kernel, stalled float64
	pages           map[pageKey]*billedPage
}

// SharedPage is a page that threads on different cores would fight over.
type SharedPage struct {
	Program string `json:"program"`
	Address uint64 `json:"address"`
	// Symbol says what is at an address that was written there.
	Symbol string `json:"symbol,omitempty"`
	// Beside names other variables that were written there.
	Beside []string `json:"beside,omitempty"`
	// Seconds is an estimate of how long threads wait for it, added up.
	Seconds float64 `json:"wait_seconds"`
}

type billedPage struct {
	SharedPage
	use     contestedPage // that of the thread which wrote it most
	files   []MappedFile
	written []uint64 // some addresses
}

// addStall counts a wait for pages. If culprit is set, it is one of the footprint's.
func (b *bill) addStall(stalled float64, f *footprint, culprit *contestedPage) {
	b.stalled += stalled
	if culprit == nil || stalled == 0 {
		return
	}
	key := pageKey{f.program, culprit.address &^ (image.PageSize - 1)}
	if b.pages[key] == nil && len(b.pages) >= mostPages {
		return
	}
	p := entry(b.pages, key, billedPage{SharedPage{Program: key.program, Address: key.address}, *culprit, f.files, nil})
	if culprit.written > 0 && len(p.written) < mostNeighbours && !slices.Contains(p.written, culprit.address) {
		p.written = append(p.written, culprit.address)
	}
	p.Seconds += stalled / 1e9
	if culprit.written > p.use.written {
		p.use, p.files = *culprit, f.files
	}
}

// worstPages names the pages that were waited for longest.
func (b *bill) worstPages(read func(path string) debug.Reader) (list []SharedPage) {
	lessWaited := func(a, b *billedPage) int {
		return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), cmp.Compare(b.Address, a.Address))
	}
	for _, p := range worst(b.pages, mostRows, lessWaited) {
		p.Symbol = Describe(p.use.address, p.files, read)
		p.Beside = neighbours(p.Symbol, slices.Sorted(slices.Values(p.written)), p.files, read)
		list = append(list, p.SharedPage)
	}
	return list
}
