package streams

import (
	"regexp"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func getRedactedCopy(event *pb.LedgerEvent, participant string) *pb.LedgerEvent {
	event = proto.CloneOf(event)
	redactEvent(event, participant)
	return event
}

func TestJSONOmitsOnlyHiddenFunds(t *testing.T) {
	event := &pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{Leg: &pb.LegEvent{
		Terms: &pb.SwapTerms{Hashlock: []byte{0xab}}, Leg: &pb.Leg{Payer: "alice", Payee: "bob"},
	}}}
	testCases := []struct {
		event            *pb.LedgerEvent
		expected, hidden string
	}{
		{event: event, expected: `"payerBalance": ?"0"`, hidden: `HIDDEN_PARTY_PAYE`},
		{event: event, expected: `"cycleId": ?"ab"`, hidden: `HIDDEN_PARTY_PAYE`},
		{event: getRedactedCopy(event, "alice"), expected: `"payerBalance":"0"`, hidden: `payeeBalance|credited`},
		{event: getRedactedCopy(event, "bob"), expected: `"payeeBalance":"0"`, hidden: `payerBalance|payerReserved`},
	}
	for _, testCase := range testCases {
		encoded, err := httpio.JSONCodec{}.Marshal(&pb.LedgerEventBatch{Events: []*pb.LedgerEvent{testCase.event}})
		if !regexp.MustCompile(testCase.expected).Match(encoded) || regexp.MustCompile(testCase.hidden).Match(encoded) {
			t.Errorf("Marshal = %s, %v; expected %s and no %s", encoded, err, testCase.expected, testCase.hidden)
		}
	}
}

func TestParticipantDoesNotSeeTheThirdPartyThatClaimedItsLeg(t *testing.T) {
	event := &pb.LedgerEvent{
		Actor: &pb.Actor{Subject: "carol", TokenId: "1", Role: pb.ActorRole_ACTOR_ROLE_PARTICIPANT},
		Kind:  &pb.LedgerEvent_Leg{Leg: &pb.LegEvent{Leg: &pb.Leg{Payer: "alice", Payee: "bob"}}},
	}
	if actor := getRedactedCopy(event, "alice").Actor; actor != nil {
		t.Errorf("actor={%v}, expected none", actor)
	}
}
