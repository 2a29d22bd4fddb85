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
		source := path
		values, given := file[f.Name]
		if value, set := os.LookupEnv(variableOf(f.Name)); value != "" || set && isLimit(f) && !given {
			source, values, given = variableOf(f.Name), valuesIn(f, value), true
		}
		if _, list := f.Value.(pflag.SliceValue); !list && given && len(values) != 1 {
			errs = append(errs, fmt.Errorf("%s: %s takes one value", source, f.Name))
		} else if given && len(values) == 0 && isLimit(f) {
			errs = append(errs, fmt.Errorf("%s: %s is empty; name a prefix, or leave the setting out to allow every key", source, f.Name))
		}
		for _, value := range values {
			if err := flags.Set(f.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", source, err))
			}
		}
	})
	return errors.Join(errs...)
}

// takesCommas reports a list whose flag gives one value at a time, commas and all.
func takesCommas(f *pflag.Flag) bool { return f.Value.Type() == "stringArray" }

// isLimit reports a list of prefixes that allows every key if it is left out. An empty one must not pass for that.
func isLimit(f *pflag.Flag) bool {
	return takesCommas(f) && slices.Contains([]string{"prefix", "write-prefix", "read"}, f.Name)
}

func valuesIn(f *pflag.Flag, variable string) []string {
	if takesCommas(f) {
		return strings.FieldsFunc(variable, func(r rune) bool { return r == ',' })
	}
	return []string{variable}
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
		settings[name] = nil // an empty list is a setting too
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
