package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const configFlag = "config"

// configure fills in the flags that the command line left out, from variables
// and then from the config file. Both go through the flag's own parser, so a
// setting has one name, one syntax and one validation wherever it comes from.
func configure(cmd *cobra.Command) error {
	flags := cmd.Flags()
	path := cmp.Or(flags.Lookup(configFlag).Value.String(), os.Getenv(variableOf(configFlag)))
	file, err := readConfig(cmd.Root(), path)
	if err != nil {
		return err
	}
	var errs []error
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed || f.Name == "help" {
			return
		}
		source, values := path, file[f.Name]
		if value := os.Getenv(variableOf(f.Name)); value != "" {
			source, values = variableOf(f.Name), []string{value}
		}
		if _, list := f.Value.(pflag.SliceValue); !list && len(values) > 1 {
			errs = append(errs, fmt.Errorf("%s: %s takes one value", source, f.Name))
		}
		for _, value := range values {
			if err := flags.Set(f.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", source, err))
			}
		}
	})
	return errors.Join(errs...)
}

func variableOf(flag string) string {
	return "TIDELINE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// readConfig returns a file's settings as flags' values. One file serves all
// the commands, so a name is wrong only if none of them has it.
func readConfig(root *cobra.Command, path string) (map[string][]string, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the config file: %w", err)
	}
	var table map[string]any
	if err := toml.Unmarshal(text, &table); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntax.Position()
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	known := map[string]bool{}
	walk(root, func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) { known[f.Name] = f.Name != configFlag })
	})
	settings := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if !known[name] {
			return nil, fmt.Errorf("%s: unknown setting %q: settings are named as flags are, such as compact-every", path, name)
		}
		values, ok := table[name].([]any)
		if !ok {
			values = []any{table[name]}
		}
		for _, value := range values {
			switch value.(type) {
			case string, bool, int64, float64:
				settings[name] = append(settings[name], fmt.Sprint(value))
			default:
				return nil, fmt.Errorf("%s: %s must be a string, a number, a boolean or a list of those", path, name)
			}
		}
	}
	return settings, nil
}
