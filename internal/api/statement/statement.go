// Package statement renders the statements of closed days as CSV and as ISO 20022 camt.053.001.08.
//
// A file is a header, its parts and a footer. A part's text depends on no other, so a file can be served in pages.
package statement

import (
	"io"
	"iter"
	"strings"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Extent describes the end and the ledgers of a file.
type Extent struct {
	LastDate        string
	ExcludedLedgers []uint32
	// LastIndexes has the index of LastDate on each other ledger, in order. A ledger that closes any day of the file
	// again also closes that one again.
	LastIndexes []*pb.ArchiveIndex
}

// Renderer appends the pieces of one format to a buffer.
type Renderer interface {
	// AppendHeader starts a file that has the statements from first on.
	AppendHeader(buffer []byte, first *pb.AccountStatement, extent Extent) []byte
	// AppendPart fails if the format cannot represent part.
	AppendPart(buffer []byte, part *pb.AccountStatement) ([]byte, *pb.Error)
	AppendFooter(buffer []byte) []byte
}

// GetRenderer returns nil for a format that has no file.
func GetRenderer(format pb.StatementFormat) Renderer {
	switch format {
	case pb.StatementFormat_STATEMENT_FORMAT_CSV:
		return csvRenderer{}
	case pb.StatementFormat_STATEMENT_FORMAT_CAMT053:
		return camtRenderer{}
	}
	return nil
}

// NewNoAccountError is the error for a participant without a statement, whose file would not be valid.
func NewNoAccountError(participant, firstDate, lastDate string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		"participant=%q had no account on the closed days from %s through %s", participant, firstDate, lastDate)
}

// WriteFile writes one file, or nothing if parts is empty, and returns the number of parts.
func WriteFile(
	writer io.Writer, renderer Renderer, parts iter.Seq2[*pb.AccountStatement, error], extent Extent,
) (partCount int, err error) {
	var buffer []byte
	for part, err := range parts {
		if err != nil {
			return partCount, err
		}
		partCount++
		if partCount == 1 {
			buffer = renderer.AppendHeader(buffer, part, extent)
		}
		var rejection *pb.Error
		buffer, rejection = renderer.AppendPart(buffer, part)
		if rejection != nil {
			return partCount, rejection
		}
		if _, err := writer.Write(buffer); err != nil {
			return partCount, err
		}
		buffer = buffer[:0]
	}
	if partCount > 0 {
		_, err = writer.Write(renderer.AppendFooter(nil))
	}
	return partCount, err
}

func formatTime(timeMS int64) string {
	return time.UnixMilli(timeMS).UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatKind(kind pb.EntryKind) string { return strings.TrimPrefix(kind.String(), "ENTRY_KIND_") }
