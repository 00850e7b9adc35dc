package pages

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"rookery/spec/search/searchtest"
)

// -larger checks bounds of up to 232 million states (spec/README.md). It is off because the usual bounds take 28 s and 0.31 GB,
// and these would not fit a small machine. Turn it on after a change to the model. See journal/checking-the-models.md.
var larger = flag.Bool("larger", false, "also check bounds that take many minutes, and gigabytes")

var usualBounds = []Bounds{
	{Asks: 2, Moves: 1, Changes: 1},
	{Asks: 3, Moves: 1, Changes: 1},
	{Asks: 2, Moves: 2, Changes: 2},
	{Asks: 2, Changes: 2},
	{Asks: 2, Changes: 1, Offers: 1},
	{Asks: 3, Moves: 1, Sleeps: 1},
	{Asks: 2, Changes: 1, RemoteAtomics: 2},
	{Asks: 2, Moves: 1, Changes: 1, RemoteAtomics: 1},
	{Asks: 1, Changes: 1, Offers: 1, RemoteAtomics: 1},
	{Asks: 3, Sleeps: 1, RemoteAtomics: 1},
	{Asks: 2, Changes: 1, Consigns: 2},
	{Asks: 2, Changes: 2, Offers: 1, Together: true},
	{Asks: 2, Changes: 1, Reserves: 1},
	{Asks: 1, Changes: 1, Consigns: 1, Reserves: 2},
}

var largerBounds = []Bounds{
	{Asks: 4, Changes: 1},
	{Asks: 2, Changes: 2, Offers: 1},
	{Asks: 2, Moves: 1, Changes: 1, Offers: 2},
	{Asks: 3, Changes: 1, Offers: 1, Sleeps: 1},
	{Asks: 4, Moves: 1, Changes: 1},
	{Asks: 3, Moves: 2, Changes: 2},
	{Asks: 3, Changes: 1, RemoteAtomics: 2},
	{Asks: 2, Changes: 2, RemoteAtomics: 2},
	{Asks: 2, Changes: 1, Offers: 1, Sleeps: 1, RemoteAtomics: 1, Consigns: 1},
	{Asks: 2, Changes: 2, Consigns: 2},
	{Asks: 2, Moves: 1, Changes: 2, Offers: 1},
	{Asks: 2, Changes: 3, Offers: 1, Together: true},
	{Asks: 3, Changes: 2, Offers: 1, Together: true},
	{Asks: 2, Changes: 2, Offers: 1, RemoteAtomics: 1, Together: true},
	{Asks: 2, Changes: 1, Consigns: 1, Reserves: 2},
	{Asks: 2, Changes: 2, Offers: 1, RemoteAtomics: 1, Reserves: 1},
}

func TestProtocolHolds(t *testing.T) {
	all := usualBounds
	if testing.Short() {
		all = all[:1]
	} else if *larger {
		all = slices.Concat(all, largerBounds)
	}
	for _, bounds := range all {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) { searchtest.Holds(t, Check(Correct, bounds)) })
	}
}

func TestWrongVariantsFail(t *testing.T) {
	usual := Bounds{Asks: 2, Moves: 1, Changes: 1}
	for _, wrong := range []struct {
		name    string
		variant Variant
		bounds  Bounds
	}{
		{"carry the page", CarryPage, usual},
		{"trust a grant without bytes", TrustHeldGrant, usual},
		{"no fence", NoFence, usual},
		{"map during a change", MapDuringChange, usual},
		{"the mapping waits for the page", MappingWaitsForPage, usual},
		{"recall only the mapping's holders", OnlyMappingHolders, usual},
		{"drop an abandoned page", DropAbandonedPage, usual},
		{"forget abandoned requests", ForgetAbandoned, usual},
		{"a recall overtakes", RecallOvertakes, usual},
		{"a recall does not wait for the page", RecallDoesNotWait, Bounds{Asks: 3}},
		{"no promises", NoPromises, usual},
		{"trust any surrender", TrustAnySurrender, usual},
		{"trust any sleep", TrustAnySleep, Bounds{Asks: 2, Sleeps: 1}},
		{"trust a reader's sleep", TrustReadersSleep, Bounds{Asks: 3, Sleeps: 1}},
		{"trust any release", TrustAnyRelease, usual},
		{"release what is kept", ReleaseWhatIsKept, usual},
		{"store to what is offered", StoreToOffered, Bounds{Asks: 1, Offers: 1}},
		{"change what is offered", ChangeWhatIsOffered, Bounds{Changes: 1, Offers: 1}},
		{"keep holes", KeepHoles, Bounds{Asks: 1, Changes: 2}},
		{"keep past a withdrawal", KeepPastWithdrawal, Bounds{Asks: 2, Changes: 2, Offers: 1, Together: true}},
		{"a remote atomic on a read copy", RemoteAtomicOnReadCopy, Bounds{Asks: 1, RemoteAtomics: 1}},
		{"a remote atomic checks the mapping once", RemoteAtomicChecksMappingOnce, Bounds{Asks: 1, Changes: 1, RemoteAtomics: 1}},
		{"answer one remote atomic", AnswerOneRemoteAtomic, Bounds{Asks: 1, RemoteAtomics: 2}},
		{"consign during a change", ConsignDuringChange, Bounds{Asks: 1, Changes: 1, Consigns: 1}},
		{"consign past the fence", ConsignPastFence, Bounds{Asks: 1, Changes: 1, Consigns: 2}},
		{"lend what others know", LendWhatOthersKnow, Bounds{Asks: 1, Reserves: 1}},
		{"map while lent", MapWhileLent, Bounds{Asks: 1, Reserves: 1}},
		{"change while lent", ChangeWhileLent, Bounds{Changes: 1, Reserves: 1}},
		{"forget what was opened", ForgetOpened, Bounds{Reserves: 1}},
		{"consign a reserve", ConsignReserve, Bounds{Consigns: 1, Reserves: 1}},
	} {
		t.Run(wrong.name, func(t *testing.T) { searchtest.Fails(t, Check(wrong.variant, wrong.bounds)) })
	}
}
