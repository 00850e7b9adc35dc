package readahead

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"write while lent": WriteWhileLent, "read while lent": ReadWhileLent, "poll while lent": PollWhileLent,
		"lend to a waiter": LendToWaiter, "every read borrows": EveryReadBorrows, "lend while relaying": LendWhileRelaying,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
