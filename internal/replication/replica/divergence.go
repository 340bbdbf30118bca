package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These headers carry the values of core.CompareLogs as JSON.
const (
	// logEndsHeader, in a request for a status, asks for logReportHeader in the response.
	logEndsHeader   = "cervane-log-ends"
	logReportHeader = "cervane-log-report"
	// incarnationsHeader and agreedTermHeader are in the request for an acceptance.
	incarnationsHeader = "cervane-compared-incarnations"
	agreedTermHeader   = "cervane-agreed-term"
)

// logComparison has the values of incarnationsHeader and agreedTermHeader.
type logComparison struct {
	incarnations string
	agreedTerm   uint64
}

func encodeHeader[T []core.LogEnd | core.LogReport | []uint64](value T) string {
	// These types have only integers and booleans, whose encoding does not fail.
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

// decodeHeader leaves target unchanged if headers lacks name.
func decodeHeader(headers metadata.MD, name string, target any) error {
	for _, value := range headers.Get(name) {
		if err := json.Unmarshal([]byte(value), target); err != nil {
			return status.Errorf(codes.InvalidArgument, "decode header %s: %v", name, err)
		}
	}
	return nil
}

// sendLogReport answers logEndsHeader, if the request has it.
func (n *Node) sendLogReport(ctx context.Context, _ Caller) error {
	headers, _ := metadata.FromIncomingContext(ctx)
	if len(headers.Get(logEndsHeader)) == 0 {
		return nil
	}
	var ends []core.LogEnd
	var acceptedTerm uint64
	if err := cmp.Or(decodeHeader(headers, logEndsHeader, &ends), decodeHeader(headers, acceptedTermHeader, &acceptedTerm)); err != nil {
		return err
	}
	if len(ends) > len(n.config.Members) {
		return status.Errorf(codes.InvalidArgument, "header %s has %d elements, expected at most %d",
			logEndsHeader, len(ends), len(n.config.Members))
	}
	var report core.LogReport
	isRunning := n.driveCore(func(now core.Instant) {
		n.core.ObserveAcceptedTerm(acceptedTerm)
		report = n.core.BuildLogReport(now, ends)
	})
	if !isRunning {
		return status.Error(codes.Unavailable, errStopped.Error())
	}
	return grpc.SetHeader(ctx, metadata.Pairs(logReportHeader, encodeHeader(report)))
}

// convertComparisonError gives core.ErrStaleComparison the code after which Client.AcceptDataLoss repeats its attempt.
func convertComparisonError(err error) error { return status.Error(codes.Unavailable, err.Error()) }

// compareLogs changes no member's log or term.
func (c *Client) compareLogs(ctx context.Context, absentIDs []uint64) (logComparison, error) {
	var agreedTerm uint64
	incarnations, err := core.CompareLogs(func(ends []core.LogEnd) ([]core.LogReport, error) {
		reports, err := c.fetchLogReports(ctx, ends, absentIDs)
		for _, report := range reports {
			agreedTerm = max(agreedTerm, report.AcceptanceTerm)
		}
		return reports, err
	})
	switch {
	case errors.Is(err, core.ErrDivergedLogs):
		return logComparison{}, fmt.Errorf("%s cannot continue, because %w. Select the log to keep. Stop all members whose logs differ from it or "+
			"cannot be compared, move each replica/ directory out of its data_directory, and start them. "+
			"Repeat the command if cluster status still reports the loss",
			c.config.Group, err)
	case errors.Is(err, core.ErrStaleComparison):
		return logComparison{}, convertComparisonError(err)
	default:
		return logComparison{incarnations: encodeHeader(incarnations), agreedTerm: agreedTerm}, err
	}
}

func (c *Client) fetchLogReports(ctx context.Context, ends []core.LogEnd, absentIDs []uint64) ([]core.LogReport, error) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, logEndsHeader, encodeHeader(ends)), c.config.SubmitTimeout)
	defer cancel()
	reports := make([]core.LogReport, len(c.members))
	for index, member := range c.members {
		if slices.Contains(absentIDs, uint64(index+1)) {
			continue
		}
		var headers metadata.MD
		_, err := member.GetStatus(ctx, &pb.GroupEmpty{}, grpc.Header(&headers))
		if err == nil {
			err = decodeHeader(headers, logReportHeader, &reports[index])
		}
		if err != nil {
			return nil, fmt.Errorf("compare the log of member %d of %s: %w", index+1, c.config.Group, err)
		}
	}
	return reports, nil
}
