package gateway

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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
			if err := (jsonCodec{}).Unmarshal(fmt.Appendf(nil, testCase.template, amount),
				testCase.message); err != nil {
				t.Errorf("%s with amount=%s: %v, expected no error", testCase.template, amount, err)
			}
		}
		for _, amount := range []string{`75.00`, `"75.00"`, `75.0`, `7.5e1`, `75E2`, `"75e0"`, `0.0`} {
			err := jsonCodec{}.Unmarshal(fmt.Appendf(nil, testCase.template, amount), testCase.message)
			if err == nil || !strings.HasPrefix(err.Error(), testCase.expectedPath+"=") {
				t.Errorf("%s with amount=%s: %v, expected an error for %s",
					testCase.template, amount, err, testCase.expectedPath)
			}
		}
	}
}
