package main

import (
	"fmt"
	"os"

	"rookery/internal/control/chip"
)

// checkEnvironment refuses a variable that would be passed over.
func checkEnvironment() error {
	switch engine := os.Getenv(chip.EngineVariable); engine {
	case "", "translator", "interpreter":
		return nil
	default:
		return fmt.Errorf(`$%s is %q, and must be "interpreter" or "translator"`, chip.EngineVariable, engine)
	}
}
