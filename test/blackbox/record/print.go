package record

import (
	"fmt"
	"io"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PrintEntries prints the lines of source that contain text. Each event and each streamed cycle has its own line.
func PrintEntries(output io.Writer, source Source, text string) error {
	return source(func(label Label) bool { return label != LedgerReread }, func(entry *Entry) {
		var bodies []string
		switch response := entry.Response.(type) {
		case *pb.LedgerEventBatch:
			for _, event := range response.Events {
				bodies = append(bodies, fmt.Sprintf("ledger=%d cursor=%d {%v}",
					response.Ledger, response.Cursor, event))
			}
		case *pb.StreamCyclesResponse:
			for _, cycle := range response.Cycles {
				bodies = append(bodies, fmt.Sprintf("shard=%d cursor=%d {%v}", response.Shard, response.Cursor, cycle))
			}
		default:
			bodies = append(bodies, fmt.Sprintf("start=%.3fs request={%v} response={%v} error=%v",
				entry.Start.Seconds(), entry.Request, entry.Response, entry.Error))
		}
		for _, body := range bodies {
			line := fmt.Sprintf("%.3fs %s %s caller=%q %s",
				entry.End.Seconds(), entry.Label, entry.Method, entry.Caller, body)
			if strings.Contains(line, text) {
				fmt.Fprintln(output, line)
			}
		}
	})
}
