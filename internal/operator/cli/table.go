package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// messageTable prints API messages of one type as rows.
type messageTable[Message proto.Message] struct {
	columns  []tableColumn
	getCells func(s *session, message Message) []any
}

type tableColumn struct {
	title string
	// streamWidth is the column's width in a watch, whose later rows are unknown.
	streamWidth int
}

func (t messageTable[Message]) getTitles() []any {
	titles := make([]any, len(t.columns))
	for index, column := range t.columns {
		titles[index] = column.title
	}
	return titles
}

// writeCells writes one tab-separated row.
func writeCells(writer io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	fmt.Fprintln(writer, strings.Join(texts, "\t"))
}

func (t messageTable[Message]) writeRows(s *session, writer io.Writer, messages ...Message) {
	writeCells(writer, t.getTitles()...)
	for _, message := range messages {
		writeCells(writer, t.getCells(s, message)...)
	}
}

// printOne prints one message as a JSON object or as a table.
func (t messageTable[Message]) printOne(s *session, message Message) error {
	return printResult(s.command, message, func(writer io.Writer) { t.writeRows(s, writer, message) })
}

// printAll prints messages as a JSON array or as a table.
func (t messageTable[Message]) printAll(s *session, messages []Message) error {
	encoded := []json.RawMessage{}
	if isJSONRequested(s.command) {
		for _, message := range messages {
			item, err := encodeMessage(message)
			if err != nil {
				return err
			}
			encoded = append(encoded, item)
		}
	}
	return printResult(s.command, encoded, func(writer io.Writer) { t.writeRows(s, writer, messages...) })
}

// printList prints up to limit messages, or all if limit is 0.
func (t messageTable[Message]) printList(s *session, list iter.Seq2[Message, error], limit uint32) error {
	var messages []Message
	for message, err := range list {
		if err != nil {
			return err
		}
		if limit != 0 && len(messages) == int(limit) {
			defer fmt.Fprintf(s.command.ErrOrStderr(), "Showing the first %d; --limit 0 shows all.\n", limit)
			break
		}
		messages = append(messages, message)
	}
	return t.printAll(s, messages)
}

// newStreamPrinter returns a function that prints each message at once, as a
// line of JSON or as a row. The header precedes the first row.
func (t messageTable[Message]) newStreamPrinter(s *session) func(Message) error {
	output, hasHeader := s.command.OutOrStdout(), false
	printCells := func(cells []any) error {
		var line strings.Builder
		for index, cell := range cells {
			fmt.Fprintf(&line, "%-*v  ", max(t.columns[index].streamWidth, len(t.columns[index].title)), cell)
		}
		_, err := fmt.Fprintln(output, strings.TrimRight(line.String(), " "))
		return err
	}
	return func(message Message) error {
		if isJSONRequested(s.command) {
			encoded, err := encodeMessage(message)
			if err != nil {
				return err
			}
			return json.NewEncoder(output).Encode(encoded)
		}
		if !hasHeader {
			hasHeader = true
			if err := printCells(t.getTitles()); err != nil {
				return err
			}
		}
		return printCells(t.getCells(s, message))
	}
}

// watchReopenDelay paces the attempts to reopen a watch.
const watchReopenDelay = 500 * time.Millisecond

// printWatch prints a watch until it ends, and fails if the user interrupts it before. A watch
// starts with the present state, so one that breaks is simply opened again.
func printWatch[Value any, Message interface {
	*Value
	proto.Message
}](s *session, table messageTable[Message], open func() (*connect.ServerStreamForClient[Value], error)) error {
	if err := s.startRenewals(s.newLogger()); err != nil {
		return err
	}
	printMessage := table.newStreamPrinter(s)
	var last Message
	for {
		stream, err := open()
		hasMessage := false
		if err == nil {
			for stream.Receive() {
				hasMessage = true
				if message := Message(stream.Msg()); last == nil || !proto.Equal(last, message) {
					last = message
					if err := printMessage(message); err != nil {
						return err
					}
				}
			}
			err = stream.Err()
			_ = stream.Close() // The stream has ended, and Err has said how.
		}
		if err == nil {
			return nil
		}
		if s.ctx.Err() != nil {
			return errors.New("the watch was interrupted before a final state")
		}
		// A watch ends with the token that opened it. The next one shows whether that has been renewed.
		apiError := client.GetError(err)
		if hasTokenEnded := hasMessage && apiError.Code == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED; !apiError.Retryable && !hasTokenEnded {
			return apiError
		}
		time.Sleep(watchReopenDelay)
	}
}

func addLimitFlag(command *cobra.Command, limit *uint32) {
	*limit = 100
	command.Flags().Var((*decimalFlag)(limit), "limit", "the maximum `number` of rows; 0 for all")
}

// getPageLimit returns a page size that also reveals whether rows follow limit.
func getPageLimit(limit uint32) uint32 {
	if limit == 0 || limit >= client.MaxBatchItems {
		return client.MaxBatchItems
	}
	return limit + 1
}

// formatEnum returns an enum value's name without prefix, or "-" for the zero value.
func formatEnum(value fmt.Stringer, prefix string) string {
	name := strings.TrimPrefix(value.String(), prefix)
	if name == "UNSPECIFIED" {
		return "-"
	}
	return name
}

// parseEnumFlag returns the value whose name is prefix + text in any letter
// case, or 0 if text is empty.
func parseEnumFlag(flagName, text, prefix string, values map[string]int32) (int32, error) {
	if value := values[prefix+strings.ToUpper(strings.ReplaceAll(text, "-", "_"))]; value != 0 || text == "" {
		return value, nil
	}
	var choices []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] != 0 {
			choices = append(choices, strings.ToLower(strings.TrimPrefix(name, prefix)))
		}
	}
	return 0, fmt.Errorf("--%s %q: expected one of %s", flagName, text, strings.Join(choices, ", "))
}

// formatTime returns Unix milliseconds in RFC 3339 and UTC, or "-" for 0.
func formatTime(timeMS int64) string {
	if timeMS == 0 {
		return "-"
	}
	return time.UnixMilli(timeMS).UTC().Format("2006-01-02T15:04:05.000Z")
}
