package tops

import (
	"testing"

	"rookery/spec/search/searchtest"
)

func TestProtocolHolds(t *testing.T) { searchtest.Holds(t, Check(Correct)) }

func TestWrongVariantsFail(t *testing.T) {
	for name, variant := range map[string]Variant{
		"list at once": ListAtOnce, "announce beside a recall": AnnounceBesideRecall,
		"an announcement is a report": AnnouncementIsReport, "a poll ends a busy shard's report": PollEndsBusyReport,
	} {
		t.Run(name, func(t *testing.T) { searchtest.Fails(t, Check(variant)) })
	}
}
