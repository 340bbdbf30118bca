package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cervane/cervane/internal/operator/dayfile"
)

// A mapping file is TOML. Each key is the name of a flag in FileFlags.layout, with a list of its values.

// loadMapping adds to each list flag, and sets each other flag that the command line lacks.
func (f *FileFlags) loadMapping() error {
	if f.mappingPath == "" {
		return nil
	}
	text, err := dayfile.ReadText(f.mappingPath)
	if err != nil {
		return fmt.Errorf("--mapping: %w", err)
	}
	var mapping map[string][]string
	if err := toml.Unmarshal(text, &mapping); err != nil {
		return fmt.Errorf(`--mapping %s: %w; expected lines such as ignore = ["Memo"]`, f.mappingPath, err)
	}
	for _, name := range slices.Sorted(maps.Keys(mapping)) {
		if err := applySavedFlag(f.layout.Lookup(name), mapping[name]); err != nil {
			return fmt.Errorf("--mapping %s: key %q: %w", f.mappingPath, name, err)
		}
	}
	return nil
}

func applySavedFlag(flag *pflag.Flag, values []string) error {
	if flag == nil {
		return errors.New("expected the name of a flag of this command that describes a layout")
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		isSaved := func(value string) bool { return slices.Contains(values, value) }
		return list.Replace(slices.Concat(values, slices.DeleteFunc(list.GetSlice(), isSaved)))
	}
	if len(values) != 1 {
		return fmt.Errorf("has the values %q, expected one", values)
	}
	if flag.Changed {
		return nil
	}
	return flag.Value.Set(values[0])
}

func (f *FileFlags) saveMapping() error {
	if f.saveMappingPath == "" {
		return nil
	}
	mapping := map[string][]string{}
	f.layout.VisitAll(func(flag *pflag.Flag) {
		if flag.Value.String() != flag.DefValue {
			mapping[flag.Name] = listFlagValues(flag)
		}
	})
	// A date belongs to one file. In a mapping, it would make the debts of a later file due early.
	if !strings.EqualFold(f.defaultValueDate, dayfile.DueNow) {
		delete(mapping, "due")
	}
	content, err := toml.Marshal(mapping)
	if err != nil {
		return err
	}
	// Only a mapping is replaced, so that a mistyped command cannot overwrite its input.
	if previous, err := os.ReadFile(f.saveMappingPath); err == nil && toml.Unmarshal(previous, &map[string][]string{}) != nil {
		return fmt.Errorf("--save-mapping %s: the file exists, and is no mapping", f.saveMappingPath)
	}
	return os.WriteFile(f.saveMappingPath, content, 0o644) //nolint:gosec // A mapping holds no secret.
}

func listFlagValues(flag *pflag.Flag) []string {
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		return list.GetSlice()
	}
	return []string{flag.Value.String()}
}

// listCommandWords returns the running command as shell words, with a variable in place of its token.
func listCommandWords(command *cobra.Command) []string {
	words := strings.Fields(command.CommandPath())
	for _, argument := range command.Flags().Args() {
		words = append(words, quoteShellWord(argument))
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		for _, value := range listFlagValues(flag) {
			switch {
			case flag.Name == "token":
				words = append(words, "--token", `"${CERVANE_TOKEN:?}"`)
			case flag.NoOptDefVal == "":
				words = append(words, "--"+flag.Name, quoteShellWord(value))
			case value == flag.NoOptDefVal:
				words = append(words, "--"+flag.Name)
			}
		}
	})
	return words
}

var plainShellWord = regexp.MustCompile(`^[\w./:@+,-][\w./:@+,=-]*$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// explainColumnError adds to an error about columns the flags or the whole command that resolve it.
func explainColumnError(err error, commandWords []string) error {
	if missing, isMissing := errors.AsType[*dayfile.MissingColumnsError](err); isMissing {
		advice := "--column COLUMN=HEADER maps another name"
		if slices.Contains(missing.Columns, "ledger") {
			advice += ", and --ledger N or --currency-ledger CODE=N replaces the ledger column"
		}
		return fmt.Errorf("%w; %s", err, advice)
	}
	unresolved, isUnresolved := errors.AsType[*dayfile.UnresolvedColumnsError](err)
	if !isUnresolved {
		return err
	}
	currencyIndex := slices.IndexFunc(unresolved.Columns, func(column dayfile.UnknownColumn) bool {
		return column.IsCurrency
	})
	isValueDate := func(column dayfile.UnknownColumn) bool { return column.IsValueDate && unresolved.NeedsValueDate }
	dateIndex := slices.IndexFunc(unresolved.Columns, isValueDate)
	if slices.ContainsFunc(unresolved.Columns[dateIndex+1:], isValueDate) {
		// Only the user knows which of several columns it is.
		dateIndex = -1
	}
	for index, column := range unresolved.Columns {
		switch index {
		case currencyIndex:
			commandWords = append(commandWords, "--column", quoteShellWord("currency="+column.Name))
		case dateIndex:
			commandWords = append(commandWords, "--column", quoteShellWord("value_date="+column.Name))
		default:
			commandWords = append(commandWords, "--ignore", quoteShellWord(column.Name))
		}
	}
	if unresolved.NeedsValueDate && dateIndex < 0 {
		// An ignored column may hold due dates or payment terms in any form, so the command fails until the user decides.
		commandWords = append(commandWords, "--due", "WHEN")
	}
	return fmt.Errorf("%w\nIf its choices are right, run this command; --save-mapping FILE stores them for --mapping FILE:\n  %s",
		err, strings.Join(commandWords, " "))
}
