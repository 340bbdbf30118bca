package httpio

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestJSONCodecRefusesDecimalAmounts(t *testing.T) {
	testCases := []struct {
		message      proto.Message
		template     string
		expectedPath string
	}{
		{&pb.FundsRequest{}, `{"participant": "amount", "requestId": "1.5e3", "amount": %s}`, "amount"},
		{&pb.PostObligationRequest{}, `{"\u0061mount": %s}`, "amount"},
		{&pb.AmendObligationRequest{}, `{"amount": %s}`, "amount"},
		{&pb.ConfigureParticipantRequest{}, `{"escrowCap": %s}`, "escrowCap"},
		{&pb.ConfigureParticipantRequest{}, `{"escrow_cap": %s}`, "escrow_cap"},
		{&pb.WriteBatchRequest{}, `{"writes": [{}, {"transfer": {"amount": %s}}]}`, "writes[1].transfer.amount"},
		{
			&pb.CycleSubmission{}, `{"deadlineMs": 1e12, "legs": [{"allocations": [{"amount": %s}]}]}`,
			"legs[0].allocations[0].amount",
		},
	}
	for _, testCase := range testCases {
		for _, amount := range []string{`75`, `"75"`, `null`} {
			if err := (JSONCodec{}).Unmarshal(fmt.Appendf(nil, testCase.template, amount),
				testCase.message); err != nil {
				t.Errorf("%s with amount=%s: %v, expected no error", testCase.template, amount, err)
			}
		}
		for _, amount := range []string{`75.00`, `"75.00"`, `75.0`, `7.5e1`, `75E2`, `"75e0"`, `0.0`} {
			err := JSONCodec{}.Unmarshal(fmt.Appendf(nil, testCase.template, amount), testCase.message)
			if err == nil || !strings.HasPrefix(err.Error(), testCase.expectedPath+"=") {
				t.Errorf("%s with amount=%s: %v, expected an error for %s",
					testCase.template, amount, err, testCase.expectedPath)
			}
		}
	}
}

func TestOversizedJSONBatchIsNotDecoded(t *testing.T) {
	buildBatch := func(item string, count int) []byte {
		return []byte(`{"obligations":[` + strings.Repeat(item+",", count-1) + item + "]}")
	}
	const itemCount = 10 * contract.MaxBatchItems
	request := &pb.PostObligationsRequest{}
	require.NoError(t, JSONCodec{}.Unmarshal(buildBatch("{}", itemCount), request))
	if len(request.Obligations) != itemCount || request.Obligations[0] != nil {
		t.Errorf("the batch has %d items, expected %d that are not decoded", len(request.Obligations), itemCount)
	}
	item := `{"reference":"\"` + strings.Repeat("{", 60) + `"}`
	require.NoError(t, JSONCodec{}.Unmarshal(buildBatch(item, contract.MaxBatchItems), &pb.PostObligationsRequest{}))
}
