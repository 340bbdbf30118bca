package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

// FileFlags describes the layout and the control totals of a command's input files.
type FileFlags struct {
	command *cobra.Command
	// layout holds the flags that a mapping file stores.
	layout                       *pflag.FlagSet
	mappingPath, saveMappingPath string

	columnMappings, ignoredHeaders, skippedKinds, disabledChecks []string
	ledger, expectedRowCount                                     uint32
	currencyLedgers, expectedTotals                              []string
	decimalMark, dateOrder, defaultValueDate, repeatedIDs        string
}

// addFileFlags defines the flags of every input file.
func addFileFlags(command *cobra.Command) *FileFlags {
	layout := pflag.NewFlagSet("layout", pflag.ContinueOnError)
	flags := &FileFlags{command: command, layout: layout}
	layout.StringArrayVar(&flags.columnMappings, "column", nil,
		"a column's name in the file, as `COLUMN=HEADER`, such as debtor=Payer; COLUMN= leaves it unused (repeatable)")
	layout.StringArrayVar(&flags.ignoredHeaders, "ignore", nil,
		"the `header` of a column to leave unused, or a position such as '#7' if it has none (repeatable)")
	layout.Var((*decimalFlag)(&flags.ledger), "ledger", "the ledger's `number`, for a file without that column")
	layout.StringVar(&flags.decimalMark, "decimal-mark", "",
		"`point` or comma, for a file whose amounts do not show which it uses")
	layout.StringSliceVar(&flags.skippedKinds, "skip", nil,
		"the `kinds` of row to leave out and list: totals, credit-notes or both, separated by a comma")
	layout.StringSliceVar(&flags.disabledChecks, "disable-check", nil,
		"the `names` of plausibility checks to disable, as their error messages give them")
	command.Flags().AddFlagSet(layout)
	command.Flags().StringVar(&flags.mappingPath, "mapping", "", "read the flags that --save-mapping wrote to `file`")
	command.Flags().StringVar(&flags.saveMappingPath, "save-mapping", "",
		"write the flags that describe the input's layout to `file`, if the input is valid")
	command.Flags().Var((*decimalFlag)(&flags.expectedRowCount), "expect-rows",
		"refuse the file unless it has this `number` of rows, without the skipped ones")
	return flags
}

// addAmountFileFlags also defines the flags of a file whose rows are amounts on ledgers.
func addAmountFileFlags(command *cobra.Command) *FileFlags {
	flags := addFileFlags(command)
	flags.layout.StringSliceVar(&flags.currencyLedgers, "currency-ledger", nil,
		"the ledger for each currency, as `CODE=N,...` such as USD=1,JPY=4, for rows without a ledger")
	command.Flags().AddFlagSet(flags.layout)
	command.Flags().StringArrayVar(&flags.expectedTotals, "expect-total", nil,
		"refuse the file unless its amounts sum to `[CODE=]AMOUNT`, without the skipped rows (once for each currency)")
	command.MarkFlagsMutuallyExclusive("ledger", "currency-ledger")
	return flags
}

// AddObligationFileFlags also defines the flags that only a file of obligations needs.
func AddObligationFileFlags(command *cobra.Command) *FileFlags {
	flags := addAmountFileFlags(command)
	flags.layout.StringVar(&flags.dateOrder, "date-order", "",
		"`dmy`, mdy or ymd, for a file whose dates do not show which it uses")
	flags.layout.StringVar(&flags.defaultValueDate, "due", "",
		"`now` or YYYY-MM-DD: the value date of rows without one; required with ignored columns and no value_date")
	flags.layout.StringVar(&flags.repeatedIDs, "repeated-ids", "",
		"`sum` adds up rows with one ID, as lines of one invoice; skip leaves out and lists equal rows")
	command.Flags().AddFlagSet(flags.layout)
	return flags
}

// LoadFiles calls load with the options of the flags and the mapping file. It adds
// the corrected command to an error about columns, and saves the mapping after a success.
func (f *FileFlags) LoadFiles(load func(dayfile.ReadOptions) error) error {
	commandLine := listCommandWords(f.command)
	if err := f.loadMapping(); err != nil {
		return err
	}
	options, err := f.getReadOptions()
	if err != nil {
		return err
	}
	if err := load(options); err != nil {
		return explainColumnError(err, commandLine)
	}
	return f.saveMapping()
}

func (f *FileFlags) getReadOptions() (options dayfile.ReadOptions, err error) {
	options = dayfile.ReadOptions{
		Ledger: f.ledger, IgnoredHeaders: f.ignoredHeaders, ExpectedTotals: f.expectedTotals,
		DefaultValueDate: strings.ToLower(f.defaultValueDate), RepeatedIDs: dayfile.RepeatedIDPolicy(f.repeatedIDs),
	}
	if f.command.Flags().Changed("expect-rows") {
		options.ExpectedRowCount = new(int(f.expectedRowCount))
	}
	if !slices.Contains([]dayfile.RepeatedIDPolicy{"", dayfile.RepeatedIDSum, dayfile.RepeatedIDSkip}, options.RepeatedIDs) {
		return options, fmt.Errorf("--repeated-ids %q: expected sum or skip", f.repeatedIDs)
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
	for _, name := range f.disabledChecks {
		if !slices.Contains(dayfile.Checks, dayfile.Check(name)) {
			return options, fmt.Errorf("--disable-check %q: expected one of %s", name, dayfile.Checks)
		}
		options.DisabledChecks = append(options.DisabledChecks, dayfile.Check(name))
	}
	options.HeaderNames, err = parseColumnMappings(f.columnMappings)
	if err != nil {
		return options, err
	}
	options.CurrencyLedgers, err = parseCurrencyLedgers(f.currencyLedgers)
	return options, err
}

func parseColumnMappings(mappings []string) (map[string]string, error) {
	headerNames := map[string]string{}
	for _, mapping := range mappings {
		column, headerName, found := strings.Cut(mapping, "=")
		column = strings.ToLower(strings.TrimSpace(column))
		if _, isRepeated := headerNames[column]; !found || isRepeated {
			return nil, fmt.Errorf("--column %q: expected COLUMN=HEADER, once for each column", mapping)
		}
		headerNames[column] = strings.TrimSpace(headerName)
	}
	return headerNames, nil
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

// WriteExclusions lists the rows and columns of the input that had no effect.
func WriteExclusions(writer io.Writer, rows []dayfile.SkippedRow, columns []string) {
	for _, skipped := range rows {
		writeCells(writer, fmt.Sprintf("Skipped row %d", skipped.Row),
			fmt.Sprintf("%s: %.120q", skipped.Kind, skipped.Text))
	}
	if len(columns) > 0 {
		writeCells(writer, "Unused columns", strings.Join(columns, ", "))
	}
}
