package node

import (
	"strings"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/machine"
)

type longStory struct{ Text string }

func init() { codec.Register(longStory{}) }

func TestAClientCanBeToldMoreThanOneMessageHolds(t *testing.T) {
	var sent [][]byte
	n := New(0, Host{Config: &Config{Cores: make([]Core, 1)}, Send: func(_ machine.Peer, payload []byte) {
		if sent = append(sent, append([]byte(nil), payload...)); len(payload) > machine.MaxPayload {
			t.Errorf("a message has %d bytes", len(payload))
		}
	}})
	stories := []longStory{{strings.Repeat("x", machine.MaxPayload)}, {"short"}}
	for _, story := range stories {
		n.TellClient(machine.FirstClient, story)
	}
	for _, story := range stories {
		got, err := ReadAsClient(func() (payload []byte, _ error) {
			payload, sent = sent[0], sent[1:]
			return payload, nil
		})
		if got != story || err != nil {
			t.Errorf("a story of %d bytes did not come whole: %v", len(story.Text), err)
		}
	}
}
