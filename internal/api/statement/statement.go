// Package statement renders the statements of closed days as CSV and as ISO 20022 camt.053.001.08.
//
// A file is a header, its parts and a footer. A part's text depends on no other, so a file can be served in pages.
package statement

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Extent describes the end and the ledgers of a file.
type Extent struct {
	LastDate        string
	ExcludedLedgers []uint32
	// LastIndexes has the index of LastDate on each other ledger, in order. Its digest covers the ledger's earlier days.
	LastIndexes []*archive.Index
}

// Renderer appends the pieces of one format to a buffer.
type Renderer interface {
	// AppendHeader starts a file that has the statements from first on.
	AppendHeader(buffer []byte, first *pb.AccountStatement, extent Extent) []byte
	// AppendPart takes the index of part's day and ledger. It fails if the format cannot represent part.
	AppendPart(buffer []byte, part *pb.AccountStatement, index *archive.Index) ([]byte, *pb.Error)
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

// WriteFile writes the file of participant on every ledger. dates must be ascending, and not empty.
func WriteFile(ctx context.Context, writer io.Writer, renderer Renderer, source archive.Source, dates []string, participant string) error {
	extent := Extent{LastDate: dates[len(dates)-1]}
	var err error
	if extent.LastIndexes, err = source.ReadIndexes(ctx, extent.LastDate); err != nil {
		return err
	}
	var buffer []byte
	hasHeader := false
	writeBlock := func(block archive.Block, parts []*pb.AccountStatement) error {
		for _, part := range parts {
			if buffer = buffer[:0]; !hasHeader {
				buffer, hasHeader = renderer.AppendHeader(buffer, part, extent), true
			}
			var rejection *pb.Error
			if buffer, rejection = renderer.AppendPart(buffer, part, block.Index); rejection != nil {
				return rejection
			}
			if _, err := writer.Write(buffer); err != nil {
				return err
			}
		}
		return nil
	}
	for _, date := range dates {
		indexes, err := source.ReadIndexes(ctx, date)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			if err := (archive.Reader{Source: source, ReadCount: 1}).VisitBlocks(ctx, index, participant, writeBlock); err != nil {
				return err
			}
		}
	}
	if !hasHeader {
		return NewNoAccountError(participant, dates[0], extent.LastDate)
	}
	_, err = writer.Write(renderer.AppendFooter(nil))
	return err
}

func formatTime(timeMS int64) string {
	return time.UnixMilli(timeMS).UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatKind(kind pb.EntryKind) string { return strings.TrimPrefix(kind.String(), "ENTRY_KIND_") }
