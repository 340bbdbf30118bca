package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// obligationWrite sends one change of the obligation with key.
type obligationWrite func(s *session, key *pb.GetObligationRequest, requestID string) (*pb.WriteResult, error)

// newObligationWriteCommand is newObligationIDCommand for a write. Unless isForEitherParty is set,
// a participant can send it only as the debtor.
//
// A request ID is unique only for one ledger and debtor, and outlives the obligation's history. A repetition
// must therefore find the same ledger and debtor, or it would apply again to another debt with the same ID.
func newObligationWriteCommand(
	connection *connectionFlags, use, summary string, isForEitherParty bool, write obligationWrite,
) *cobra.Command {
	var requestID *requestIDFlag
	command := newObligationKeyCommand(connection, use, summary, func(s *session, key *pb.GetObligationRequest) error {
		var err error
		if requestID.value == "" {
			_, err = completeObligationKey(s, key)
		} else {
			err = completeRepeatableKey(s, key, isForEitherParty)
		}
		if err != nil {
			return err
		}
		result, err := write(s, key, requestID.getValue())
		condition := fmt.Sprintf(" with --ledger %d --debtor %q --request-id %s",
			key.Ledger, key.Debtor, requestID.value)
		if err != nil {
			return explainWriteError(err, condition)
		}
		return reportAppliedWrite(condition, func() error {
			return printChangeResult(s, result, requestID.classifyDuplicate(result.Duplicate, result.Resent))
		})
	})
	requestID = addRequestIDFlag(command, "request-id")
	return command
}

// completeRepeatableKey is completeObligationKey, except that an expired obligation makes the ID ambiguous too.
func completeRepeatableKey(s *session, key *pb.GetObligationRequest, isForEitherParty bool) error {
	ledgers := s.listLedgers()
	if key.Ledger != 0 {
		ledgers = []uint32{key.Ledger}
	}
	identity, err := s.api.GetIdentity(s.ctx, &pb.GetIdentityRequest{})
	if err != nil {
		return err
	}
	isParticipant := identity.Role == pb.TokenRole_TOKEN_ROLE_PARTICIPANT
	if isParticipant && !isForEitherParty {
		key.Debtor = cmp.Or(key.Debtor, identity.Subject)
	}
	// No query finds an expired debt without its debtor, or for its creditor.
	canCheckIDs := key.Debtor != "" && (!isParticipant || key.Debtor == identity.Subject)
	found, err := completeObligationKey(s, key)
	switch {
	case err != nil || found == nil:
		return err
	case canCheckIDs:
		return checkExpiredObligations(s, found)
	}
	for _, ledger := range ledgers {
		err := readFirstBatch(s, ledger, isParticipant)
		if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
			return errors.New("--request-id needs --ledger and --debtor, because history has expired, " +
				"and a repetition could change another debt with the same ID")
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readFirstBatch fails with CURSOR_EXPIRED unless ledger has all the history that the caller may read.
func readFirstBatch(s *session, ledger uint32, isParticipant bool) (err error) {
	errReceived := errors.New("the stream starts at genesis")
	stopStream := func(*pb.LedgerEventBatch) error { return errReceived }
	if isParticipant {
		err = s.api.FollowParticipant(s.ctx, &pb.StreamParticipantEventsRequest{Ledgers: []uint32{ledger}}, stopStream)
	} else {
		err = s.api.FollowLedger(s.ctx, &pb.StreamLedgerEventsRequest{Ledger: ledger}, stopStream)
	}
	if errors.Is(err, errReceived) {
		return nil
	}
	return err
}

// checkExpiredObligations fails if the debtor of found has used its ID on another ledger.
// Lists omit such an obligation once it has expired from history, but a post's check still meets its ID,
// with any valid amount. That of found is 0 after a cancellation.
func checkExpiredObligations(s *session, found *pb.Obligation) error {
	request := &pb.PostObligationsRequest{}
	for _, ledger := range s.listLedgers() {
		request.Obligations = append(request.Obligations, &pb.PostObligationRequest{
			Ledger: ledger, Debtor: found.Debtor, Id: found.Id, Creditor: found.Creditor, Amount: 1,
		})
	}
	response, err := s.api.CheckObligations(s.ctx, request)
	if err != nil {
		return fmt.Errorf("%w; with --ledger, only that ledger is asked", err)
	}
	for index, result := range response.Results {
		ledger := request.Obligations[index].Ledger
		isUsed := result.Duplicate || result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ID_CONFLICT
		if isUsed && ledger != found.Ledger {
			return fmt.Errorf("id=%q is ambiguous: add --ledger %d, or --ledger %d for the debt that has expired",
				found.Id, found.Ledger, ledger)
		}
	}
	return nil
}
