package jit

import "testing"

func TestATextThatIsRefusedATranslationCanBeUsed(t *testing.T) {
	if use := refused.Use(); use.Of != refused {
		t.Errorf("the use is of %v", use.Of)
	}
}
