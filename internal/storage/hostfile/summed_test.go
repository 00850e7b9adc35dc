package hostfile

import (
	"slices"
	"testing"
)

func TestEveryFlippedBitIsFound(t *testing.T) {
	for _, plain := range []string{`[{"host":3},{"change":{"host":2}}]`, "{\n  \"host\": 3\n}"} {
		text := WithSum([]byte(plain))
		if err := UnmarshalSummed(text, new(any)); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		for bit := range 8 * len(text) {
			damaged := slices.Clone(text)
			if damaged[bit/8] ^= 1 << (bit % 8); UnmarshalSummed(damaged, new(any)) == nil {
				t.Errorf("%s is believed", damaged)
			}
		}
	}
}
