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

// duplicateKind says whether an earlier command has applied a write. The API answers a repeated write with its
// first result, which later writes may have outdated. The commands therefore print a notice, and the present state.
type duplicateKind int

const (
	notDuplicate duplicateKind = iota
	certainDuplicate
	// possibleDuplicate is a duplicate of a write that the command itself has resent.
	possibleDuplicate
)

func classifyDuplicate(isDuplicate, isResent bool) duplicateKind {
	switch {
	case !isDuplicate:
		return notDuplicate
	case isResent:
		return possibleDuplicate
	}
	return certainDuplicate
}

func (k duplicateKind) getNotice() string {
	if k == possibleDuplicate {
		return "Applied once: by this command, which had to resend it, or by an earlier one with the same ID."
	}
	return "Already applied: this is a duplicate, which changed nothing."
}

// encodeDuplicate returns the JSON object of message with the added fields "duplicate" and "resent".
func encodeDuplicate(message proto.Message, kind duplicateKind) (json.RawMessage, error) {
	encoded, err := encodeMessage(message)
	if err != nil || kind == notDuplicate {
		return encoded, err
	}
	prefix := fmt.Appendf(nil, `{"duplicate":true,"resent":%t,`, kind == possibleDuplicate)
	return slices.Concat(prefix, encoded[1:]), nil
}

// printDuplicate is printResult for the state after a repeated write.
func printDuplicate(s *session, message proto.Message, kind duplicateKind, writeText func(io.Writer)) error {
	encoded, err := encodeDuplicate(message, kind)
	if err != nil {
		return err
	}
	return printResult(s.command, encoded, func(writer io.Writer) {
		fmt.Fprintln(writer, kind.getNotice())
		writeText(writer)
	})
}

// reportUnreadState takes the error of reading the state after a repeated write. A token that may write but not read
// gets only the notice, because the write's first result may be outdated.
func reportUnreadState(s *session, kind duplicateKind, err error) error {
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		return err
	}
	return printResult(s.command, map[string]bool{"duplicate": true, "resent": kind == possibleDuplicate}, func(writer io.Writer) {
		fmt.Fprintln(writer, kind.getNotice(), "The token may not read the present state.")
	})
}

func readPresentAccount(s *session, earlier *pb.Account) (*pb.Account, error) {
	return s.api.GetAccount(s.ctx, &pb.GetAccountRequest{Ledger: earlier.Ledger, Participant: earlier.Participant})
}

// printFundsResult prints the account of a deposit, a withdrawal or a transfer.
func printFundsResult(s *session, result *pb.WriteResult, kind duplicateKind) error {
	if kind == notDuplicate {
		return accountTable.printOne(s, result.Account)
	}
	account, err := readPresentAccount(s, result.Account)
	if err != nil {
		return reportUnreadState(s, kind, err)
	}
	return printDuplicate(s, account, kind, func(writer io.Writer) { accountTable.writeRows(s, writer, account) })
}

// printChangeResult prints the obligation that a write has changed, unless it has expired from history.
func printChangeResult(s *session, result *pb.WriteResult, kind duplicateKind) error {
	obligation := result.Obligation
	if kind == notDuplicate && obligation != nil {
		return obligationTable.printOne(s, obligation)
	}
	if obligation != nil {
		var err error
		obligation, err = s.api.GetObligation(s.ctx,
			&pb.GetObligationRequest{Ledger: obligation.Ledger, Debtor: obligation.Debtor, Id: obligation.Id})
		if err == nil {
			return printDuplicate(s, obligation, kind, func(writer io.Writer) {
				obligationTable.writeRows(s, writer, obligation)
			})
		}
		if client.GetError(err).Code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return reportUnreadState(s, kind, err)
		}
		// The first result is outdated, and its obligation has expired.
		result.Obligation, result.ObligationState = nil, pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED
	}
	return printResult(s.command, result, func(writer io.Writer) {
		fmt.Fprintln(writer, kind.getNotice(), "The debt has closed, and has expired from history.")
		if result.ObligationState != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
			writeCells(writer, "STATE", formatEnum(result.ObligationState, "OBLIGATION_STATE_"))
		}
	})
}

// printConfiguredAccounts prints the accounts of a participant's control, which is a duplicate on some ledgers or none.
func printConfiguredAccounts(s *session, response *pb.ConfigureParticipantResponse, kind duplicateKind) (err error) {
	if len(response.Accounts) == 0 {
		if kind == notDuplicate {
			response.DuplicateLedgers = nil
		}
		return printResult(s.command, []json.RawMessage{}, func(writer io.Writer) {
			writeDuplicateLedgers(writer, response.DuplicateLedgers, kind)
			fmt.Fprintln(writer, "The request has applied. The accounts are shown only to a token with the permission read.")
		})
	}
	for index, account := range response.Accounts {
		if kind != notDuplicate && slices.Contains(response.DuplicateLedgers, account.Ledger) {
			if response.Accounts[index], err = readPresentAccount(s, account); err != nil {
				return reportUnreadState(s, kind, err)
			}
		}
	}
	return printAccounts(s, accountTable, response.Accounts, response.DuplicateLedgers, kind)
}

// printAccounts marks the accounts of duplicateLedgers, unless kind is notDuplicate.
func printAccounts(s *session, table messageTable[*pb.Account], accounts []*pb.Account, duplicateLedgers []uint32, kind duplicateKind) (err error) {
	if kind == notDuplicate {
		duplicateLedgers = nil
	}
	encoded := make([]json.RawMessage, len(accounts))
	for index, account := range accounts {
		accountKind := notDuplicate
		if slices.Contains(duplicateLedgers, account.Ledger) {
			accountKind = kind
		}
		if encoded[index], err = encodeDuplicate(account, accountKind); err != nil {
			return err
		}
	}
	return printResult(s.command, encoded, func(writer io.Writer) {
		writeDuplicateLedgers(writer, duplicateLedgers, kind)
		table.writeRows(s, writer, accounts...)
	})
}

func writeDuplicateLedgers(writer io.Writer, ledgers []uint32, kind duplicateKind) {
	if len(ledgers) > 0 {
		fmt.Fprintf(writer, "Ledgers %v: %s\n", ledgers, kind.getNotice())
	}
}
