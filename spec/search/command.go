package search

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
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

// BoundFlag defines a flag for how many of something a model may have, up to the most that its state has room for.
func BoundFlag(flags *flag.FlagSet, bound *uint8, name string, usual, most uint8, what string) {
	*bound = usual
	flags.Func(name, fmt.Sprintf("the `number` of %s, up to %d (default %d)", what, most, usual), func(text string) error {
		value, err := strconv.ParseUint(text, 10, 8)
		if err != nil || uint8(value) > most {
			return fmt.Errorf("want a number from 0 to %d", most)
		}
		*bound = uint8(value)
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
