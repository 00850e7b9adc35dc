package search

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
)

// Design is the variant that is meant to hold.
const Design = "design"

// VariantFlag defines -variant, which sets *chosen to a key of variants. The values say what each gets wrong.
func VariantFlag(flags *flag.FlagSet, chosen *string, variants map[string]string) {
	usage := "check a wrong variant, by `name`:"
	for _, name := range slices.Sorted(maps.Keys(variants)) {
		usage += fmt.Sprintf("\n%-17s %s", name, variants[name])
	}
	*chosen = Design
	flags.Func("variant", usage, func(name string) error {
		if *chosen = name; variants[name] == "" {
			return fmt.Errorf("no variant is called %q", name)
		}
		return nil
	})
}

// Main is the command of a model that takes its bounds and its variant from flags. It exits with 1 on a violation.
func Main(check func(args []string) Result) {
	result := check(os.Args[1:])
	if fmt.Println(result); !result.Holds() {
		os.Exit(1)
	}
}
