package job

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func TestOnlyPatienceThatRanOutOnWorkCutsWorkOff(t *testing.T) {
	for _, then := range []conduct{slept, worked} {
		var p patience
		for p.spend(2*node.Second, worked, machine.Never); !p.isOut(); {
			p.spend(100*node.Millisecond, then, machine.Never)
		}
		if got := p.wentOnWork(); got != (then == worked) {
			t.Errorf("after a start of 2 s and then conduct %d, it is %v that work is cut off", then, got)
		}
	}
}
