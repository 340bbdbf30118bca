package writes

import (
	"regexp"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger's request may exceed the client's by 4 MiB. That must hold the rejections' messages, and the caller's name
// and the framing in each of up to 10,000 writes.
const (
	// maxTotalRejectionBytes is shared by the messages of one request, but each gets minRejectionBytes.
	maxTotalRejectionBytes = 1 << 20
	minRejectionBytes      = 200
	// maxQuotedBytes is what a shortened message keeps of each quoted value.
	maxQuotedBytes = 42
)

var quotedValuePattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// shortenRejection returns rejection, or nil for nil, with a message that fits a request with writeCount of them.
func shortenRejection(rejection *pb.Error, writeCount int) *pb.Error {
	maxBytes := max(maxTotalRejectionBytes/writeCount, minRejectionBytes)
	if len(rejection.GetMessage()) <= maxBytes {
		return rejection
	}
	message := quotedValuePattern.ReplaceAllStringFunc(rejection.Message, func(quoted string) string {
		return `"` + truncateText(quoted[1:len(quoted)-1], maxQuotedBytes) + `"`
	})
	return pb.NewError(rejection.Code, "%s", truncateText(message, maxBytes))
}

// truncateText returns text, or a prefix of it and an ellipsis, in at most maxBytes.
func truncateText(text string, maxBytes int) string {
	const ellipsis = "..."
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes-len(ellipsis)], "") + ellipsis
}
