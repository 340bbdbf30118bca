package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const jsonFlagName = "json"

// isJSONRequested reports whether --json was given.
func isJSONRequested(command *cobra.Command) bool {
	return command.Flag(jsonFlagName).Value.String() == "true"
}

// printResult prints value as JSON if --json was given. Otherwise it calls
// writeText, and aligns the tab-separated columns that writeText writes.
func printResult(command *cobra.Command, value any, writeText func(writer io.Writer)) error {
	if isJSONRequested(command) {
		return printJSON(command.OutOrStdout(), value)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printJSON prints a protobuf message with its schema's field names, and any
// other value with encoding/json.
func printJSON(writer io.Writer, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		encoded, err := encodeMessage(message)
		if err != nil {
			return err
		}
		value = encoded
	}
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func encodeMessage(message proto.Message) (json.RawMessage, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
}
