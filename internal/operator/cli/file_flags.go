package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

// fileFlags describes the layout of a file of obligations.
type fileFlags struct {
	columnMappings []string
	ledger         uint32
	decimalMark    string
}

func addFileFlags(command *cobra.Command) *fileFlags {
	flags := &fileFlags{}
	command.Flags().StringArrayVar(&flags.columnMappings, "column", nil,
		"a column's name in the file, as `COLUMN=HEADER`, such as debtor=Payer; COLUMN= leaves it unused (repeatable)")
	command.Flags().Uint32Var(&flags.ledger, "ledger", 0, "the ledger's `number`, for a file without that column")
	command.Flags().StringVar(&flags.decimalMark, "decimal-mark", "",
		"`point` or comma, for a file whose amounts do not show which it uses")
	return flags
}

func (f *fileFlags) getReadOptions() (dayfile.ReadOptions, error) {
	options := dayfile.ReadOptions{HeaderNames: map[string]string{}, Ledger: f.ledger}
	for _, mapping := range f.columnMappings {
		column, headerName, found := strings.Cut(mapping, "=")
		column = strings.ToLower(strings.TrimSpace(column))
		if _, isRepeated := options.HeaderNames[column]; !found || isRepeated {
			return options, fmt.Errorf("--column %q: expected COLUMN=HEADER, once for each column", mapping)
		}
		options.HeaderNames[column] = strings.TrimSpace(headerName)
	}
	marks := map[string]money.DecimalMark{"": money.MarkUnknown, "point": money.MarkPoint, "comma": money.MarkComma}
	var isKnown bool
	if options.DecimalMark, isKnown = marks[f.decimalMark]; !isKnown {
		return options, fmt.Errorf("--decimal-mark %q: expected point or comma", f.decimalMark)
	}
	return options, nil
}

// explainFileError adds to err the flags that resolve it.
func explainFileError(err error) error {
	if _, found := errors.AsType[*dayfile.MissingColumnsError](err); found {
		return fmt.Errorf("%w; --column debtor=Payer maps another name, and --ledger N replaces the ledger column", err)
	} else if errors.Is(err, money.ErrAmbiguous) {
		return fmt.Errorf("%w, or pass --decimal-mark", err)
	}
	return err
}

func writeUnusedColumns(writer io.Writer, columns []string) {
	if len(columns) > 0 {
		writeCells(writer, "Unused columns", strings.Join(columns, ", "))
	}
}
