package client

import (
	"bytes"

	"connectrpc.com/connect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	resultsField     = field.SubmitCyclesResponseResults
	resultCycleField = field.SubmitResultCycle
)

// EncodedSubmitResult is a result whose Cycle is nil.
type EncodedSubmitResult struct {
	pb.SubmitResult
	// EncodedCycle is the encoded Cycle, or nil. It shares memory with other results.
	EncodedCycle []byte
}

// EncodedSubmitter is a Submitter that does not decode the outcomes.
type EncodedSubmitter = Pipeline[*pb.CycleSubmission, *EncodedSubmitResult]

// NewEncodedSubmitter is NewSubmitter for 100,000 cycles a second. A decoded
// Cycle is some 30 allocations, which a caller avoids by decoding into a reused message.
func (c *Client) NewEncodedSubmitter(options PipelineOptions) *EncodedSubmitter {
	method := connect.NewClient[pb.SubmitCyclesRequest, encodedSubmitResponse](
		c.httpClient, c.baseURL+cervanev1connect.ClearingServiceSubmitCycleStreamProcedure, c.options)
	open := adaptStream(method.CallBidiStreamSimple, (*encodedSubmitResponse).getResults)
	newFailure := func(err *pb.Error) *EncodedSubmitResult {
		return &EncodedSubmitResult{SubmitResult: pb.SubmitResult{Error: err}}
	}
	return startSubmitter(c, options, open, newFailure)
}

// encodedSubmitResponse is a SubmitCyclesResponse.
type encodedSubmitResponse struct {
	// SizedMarshaler is nil, because the message is never sent.
	pb.SizedMarshaler
	results []*EncodedSubmitResult
}

func (r *encodedSubmitResponse) Reset() { r.results = nil }

func (r *encodedSubmitResponse) UnmarshalVT(encoded []byte) error {
	response := encodedMessage{encoded: bytes.Clone(encoded)}
	items, err := response.splitItems(resultsField, &pb.SubmitCyclesResponse{})
	if err != nil {
		return err
	}
	block := make([]EncodedSubmitResult, len(items))
	r.results = make([]*EncodedSubmitResult, len(items))
	for index, item := range items {
		result := &block[index]
		cycles, err := (&encodedMessage{encoded: item}).splitItems(resultCycleField, &result.SubmitResult)
		if err != nil {
			return err
		}
		r.results[index] = result
		if len(cycles) > 0 {
			result.EncodedCycle = cycles[0]
		}
	}
	return nil
}

func (r *encodedSubmitResponse) getResults() []*EncodedSubmitResult {
	if r == nil {
		return nil
	}
	return r.results
}
