package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The API answers a repeated write with its first result, which later writes may have outdated. The commands
// therefore print duplicateNotice, followed by the present state.
const duplicateNotice = "Already applied: this is a duplicate, which changed nothing."

// encodeDuplicate returns the JSON object of message with the added field "duplicate".
func encodeDuplicate(message proto.Message) (json.RawMessage, error) {
	encoded, err := encodeMessage(message)
	if err != nil {
		return nil, err
	}
	return slices.Concat([]byte(`{"duplicate":true,`), encoded[1:]), nil
}

// printDuplicate is printResult for the state after a repeated write.
func printDuplicate(s *session, message proto.Message, writeText func(io.Writer)) error {
	encoded, err := encodeDuplicate(message)
	if err != nil {
		return err
	}
	return printResult(s.command, encoded, func(writer io.Writer) {
		fmt.Fprintln(writer, duplicateNotice)
		writeText(writer)
	})
}

func explainStateError(err error) error {
	return fmt.Errorf("the write is a duplicate and changed nothing; read the present state: %w", err)
}

func readPresentAccount(s *session, earlier *pb.Account) (*pb.Account, error) {
	account, err := s.api.GetAccount(s.ctx,
		&pb.GetAccountRequest{Ledger: earlier.Ledger, Participant: earlier.Participant})
	if err != nil {
		return nil, explainStateError(err)
	}
	return account, nil
}

// printFundsResult prints the account of a deposit, a withdrawal or a transfer.
func printFundsResult(s *session, result *pb.WriteResult) error {
	if !result.Duplicate {
		return accountTable.printOne(s, result.Account)
	}
	account, err := readPresentAccount(s, result.Account)
	if err != nil {
		return err
	}
	return printDuplicate(s, account, func(writer io.Writer) { accountTable.writeRows(s, writer, account) })
}

// printChangeResult prints the obligation that a write has changed, unless it has expired from history.
func printChangeResult(s *session, result *pb.WriteResult) error {
	obligation := result.Obligation
	if !result.Duplicate {
		return obligationTable.printOne(s, obligation)
	}
	if obligation != nil {
		var err error
		obligation, err = s.api.GetObligation(s.ctx,
			&pb.GetObligationRequest{Ledger: obligation.Ledger, Debtor: obligation.Debtor, Id: obligation.Id})
		if err == nil {
			return printDuplicate(s, obligation, func(writer io.Writer) {
				obligationTable.writeRows(s, writer, obligation)
			})
		}
		if client.GetError(err).Code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return explainStateError(err)
		}
		// The first result is outdated, and its obligation has expired.
		result.Obligation, result.ObligationState = nil, pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED
	}
	return printResult(s.command, result, func(writer io.Writer) {
		fmt.Fprintln(writer, duplicateNotice, "The debt has closed, and has expired from history.")
		if result.ObligationState != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
			writeCells(writer, "STATE", formatEnum(result.ObligationState, "OBLIGATION_STATE_"))
		}
	})
}

// printConfiguredAccounts prints the accounts of a participant's control, which is a duplicate on some ledgers or none.
func printConfiguredAccounts(s *session, response *pb.ConfigureParticipantResponse) (err error) {
	encoded := make([]json.RawMessage, len(response.Accounts))
	for index, account := range response.Accounts {
		encode := encodeMessage
		if slices.Contains(response.DuplicateLedgers, account.Ledger) {
			response.Accounts[index], err = readPresentAccount(s, account)
			if err != nil {
				return err
			}
			encode = encodeDuplicate
		}
		encoded[index], err = encode(response.Accounts[index])
		if err != nil {
			return err
		}
	}
	return printResult(s.command, encoded, func(writer io.Writer) {
		writeDuplicateLedgers(writer, response.DuplicateLedgers)
		accountTable.writeRows(s, writer, response.Accounts...)
	})
}

func writeDuplicateLedgers(writer io.Writer, ledgers []uint32) {
	if len(ledgers) > 0 {
		fmt.Fprintf(writer, "Ledgers %v: %s\n", ledgers, duplicateNotice)
	}
}
