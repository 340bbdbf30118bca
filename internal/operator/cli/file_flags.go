package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

// fileFlags describes the layout of a file of obligations.
type fileFlags struct {
	columnMappings, skippedKinds []string
	ledger                       uint32
	currencyLedgers              []string
	decimalMark, dateOrder       string
}

func addFileFlags(command *cobra.Command) *fileFlags {
	flags := &fileFlags{}
	command.Flags().StringArrayVar(&flags.columnMappings, "column", nil,
		"a column's name in the file, as `COLUMN=HEADER`, such as debtor=Payer; COLUMN= leaves it unused (repeatable)")
	command.Flags().Var((*decimalFlag)(&flags.ledger), "ledger",
		"the ledger's `number`, for a file without that column")
	command.Flags().StringVar(&flags.decimalMark, "decimal-mark", "",
		"`point` or comma, for a file whose amounts do not show which it uses")
	return flags
}

// addObligationFileFlags also defines the flags that only a file of obligations needs.
func addObligationFileFlags(command *cobra.Command) *fileFlags {
	flags := addFileFlags(command)
	command.Flags().StringSliceVar(&flags.currencyLedgers, "currency-ledger", nil,
		"the ledger for each currency, as `CODE=N,...` such as USD=1,JPY=4, for rows without a ledger")
	command.Flags().StringVar(&flags.dateOrder, "date-order", "",
		"`dmy`, mdy or ymd, for a file whose dates do not show which it uses")
	command.Flags().StringSliceVar(&flags.skippedKinds, "skip", nil,
		"the `kinds` of row to leave out and list: totals, credit-notes or both, separated by a comma")
	command.MarkFlagsMutuallyExclusive("ledger", "currency-ledger")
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
	options.DecimalMark, isKnown = marks[f.decimalMark]
	if !isKnown {
		return options, fmt.Errorf("--decimal-mark %q: expected point or comma", f.decimalMark)
	}
	orders := map[string]dayfile.DateOrder{
		"": 0, "dmy": dayfile.OrderDayFirst, "mdy": dayfile.OrderMonthFirst, "ymd": dayfile.OrderYearFirst,
	}
	options.DateOrder, isKnown = orders[strings.ToLower(f.dateOrder)]
	if !isKnown {
		return options, fmt.Errorf("--date-order %q: expected dmy, mdy or ymd", f.dateOrder)
	}
	for _, kind := range f.skippedKinds {
		cause := map[string]error{"totals": dayfile.ErrTotalsRow, "credit-notes": dayfile.ErrCreditNote}[kind]
		if cause == nil {
			return options, fmt.Errorf("--skip %q: expected totals or credit-notes", kind)
		}
		options.SkippedCauses = append(options.SkippedCauses, cause)
	}
	var err error
	options.CurrencyLedgers, err = parseCurrencyLedgers(f.currencyLedgers)
	return options, err
}

func parseCurrencyLedgers(mappings []string) (map[string]uint32, error) {
	ledgers := map[string]uint32{}
	for _, mapping := range mappings {
		code, number, _ := strings.Cut(strings.ToUpper(strings.TrimSpace(mapping)), "=")
		ledger, err := strconv.ParseUint(number, 10, 32)
		if _, isRepeated := ledgers[code]; err != nil || isRepeated {
			return nil, fmt.Errorf("--currency-ledger %q: expected CODE=N, once for each currency", mapping)
		}
		ledgers[code] = uint32(ledger)
	}
	return ledgers, nil
}

// explainFileError adds to err the flags that resolve it.
func explainFileError(err error) error {
	_, isMissingColumns := errors.AsType[*dayfile.MissingColumnsError](err)
	switch {
	case isMissingColumns:
		return fmt.Errorf("%w; --column debtor=Payer maps another name, "+
			"and --ledger N or --currency-ledger CODE=N replaces the ledger column", err)
	case errors.Is(err, money.ErrAmbiguous):
		return fmt.Errorf("%w, or pass --decimal-mark", err)
	case errors.Is(err, dayfile.ErrAmbiguousDate):
		return fmt.Errorf("%w, or pass --date-order", err)
	case errors.Is(err, dayfile.ErrTotalsRow):
		return fmt.Errorf("%w, or pass --skip totals", err)
	case errors.Is(err, dayfile.ErrCreditNote):
		return fmt.Errorf("%w, or pass --skip credit-notes", err)
	}
	return err
}

func writeSkippedRows(writer io.Writer, rows []dayfile.SkippedRow) {
	for _, skipped := range rows {
		writeCells(writer, fmt.Sprintf("Skipped row %d", skipped.Row),
			fmt.Sprintf("%s: %.120q", skipped.Kind, skipped.Text))
	}
}

func writeUnusedColumns(writer io.Writer, columns []string) {
	if len(columns) > 0 {
		writeCells(writer, "Unused columns", strings.Join(columns, ", "))
	}
}
