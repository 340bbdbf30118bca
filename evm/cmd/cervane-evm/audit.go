package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/evm/backing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newAuditCommand() *cobra.Command {
	return newSessionCommand("audit", "Check a ledger's funds against its vault (operators and auditors only)", "",
		func(s *session, command *cobra.Command) error { return s.auditBacking(command.OutOrStdout()) })
}

func (s *session) auditBacking(output io.Writer) error {
	identity, err := s.api.GetIdentity(s.ctx, &pb.GetIdentityRequest{})
	if err != nil {
		return err
	}
	if identity.Role == pb.TokenRole_TOKEN_ROLE_PARTICIPANT {
		return errors.New("the audit needs an operator's or an auditor's token")
	}
	vault, err := s.openVault()
	if err != nil {
		return err
	}
	report, err := backing.AuditLedger(s.ctx, s.api, s.ledger.Ledger, vault)
	if err != nil {
		return err
	}
	stated := report.Ledger
	fmt.Fprintf(output, "Events applied   %d of %d\nMembers' funds   %s\nUnpaid payouts   %s\nVault's holdings %s\n",
		stated.LastEvent.GetSequence(), report.Vault.LastSequence, s.formatAmount(stated.OutstandingTotal),
		s.formatAmount(stated.OrderedTotal-stated.PaidTotal), s.formatAmount(report.Vault.Holdings))
	if len(report.Violations) > 0 {
		return fmt.Errorf("the ledger is not backed (amounts are in minor units):\n%s", strings.Join(report.Violations, "\n"))
	}
	_, err = fmt.Fprintln(output, "The vault backs the ledger.")
	return err
}
