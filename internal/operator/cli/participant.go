package cli

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// memberLookupTimeout covers a leader election.
const memberLookupTimeout = 3 * time.Second

func newParticipantCommand() *cobra.Command {
	group := newGroupCommand("participant", "Manage membership, mandates and escrow caps")
	connection := addConnectionFlags(group)
	group.AddCommand(
		newConfigureCommand(connection, "add", "Open a participant's accounts", &pb.ConfigureParticipantRequest{}, nil),
		newConfigureCommand(connection, "suspend", "Keep a participant out of new cycles; claims and refunds go on",
			&pb.ConfigureParticipantRequest{Suspended: new(true)}, nil),
		newConfigureCommand(connection, "resume", "End a suspension, or a back-off for missed locks",
			&pb.ConfigureParticipantRequest{Suspended: new(false)}, nil),
		newGroupCommand("mandate", "Choose who locks a participant's legs",
			newConfigureCommand(connection, "grant", "Let the coordinator lock the participant's legs (the default)",
				&pb.ConfigureParticipantRequest{SelfLocking: new(false)}, nil),
			newConfigureCommand(connection, "withdraw", "Leave locking to the participant's own agent",
				&pb.ConfigureParticipantRequest{SelfLocking: new(true)}, nil),
		),
		newMemberListCommand(connection),
		newMemberImportCommand(connection),
		newMemberRemoveCommand(connection),
		newParticipantCapCommand(connection),
		newParticipantAgentCommand(connection),
	)
	return group
}

// newConfigureCommand returns a command that sends request for one participant,
// after complete, if it is not nil, has filled in what depends on other flags.
func newConfigureCommand(
	connection *connectionFlags, name, summary string,
	request *pb.ConfigureParticipantRequest, complete func(*session) error,
) *cobra.Command {
	command := &cobra.Command{Use: name + " PARTICIPANT", Short: summary, Args: cobra.ExactArgs(1)}
	var ledgerTexts []string
	command.Flags().StringSliceVar(&ledgerTexts, "ledger", nil,
		"the ledgers' `numbers`, comma-separated (default all, and those added later)")
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = connection.withSession(func(s *session) error {
		request.Participant, request.RequestId = s.arguments[0], requestID.getValue()
		for _, text := range ledgerTexts {
			var ledger decimalFlag
			if err := ledger.Set(text); err != nil {
				return fmt.Errorf("--ledger %q: %w", text, err)
			}
			request.Ledgers = append(request.Ledgers, uint32(ledger))
		}
		if complete != nil {
			if err := complete(s); err != nil {
				return err
			}
		}
		// A change opens the accounts too, so with a mistyped name it would seem to succeed.
		if request.Suspended != nil || request.SelfLocking != nil || request.EscrowCap != nil {
			if err := requireMember(s, request.Participant); err != nil {
				return err
			}
		}
		response, err := s.api.ConfigureParticipant(s.ctx, request)
		if err != nil {
			return requestID.explainError(err)
		}
		return reportAppliedWrite(requestID.getCondition(), func() error {
			return printConfiguredAccounts(s, response, requestID.classifyDuplicate(true, response.Resent))
		})
	})
	return command
}

// requireMember fails if an operator names a participant that is not a member. While the
// registry is unreachable, an account shows membership, so that a suspension need not wait.
func requireMember(s *session, participant string) error {
	identity, err := s.api.GetIdentity(s.ctx, &pb.GetIdentityRequest{})
	if err != nil || identity.Role != pb.TokenRole_TOKEN_ROLE_OPERATOR {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, memberLookupTimeout)
	defer cancel()
	response, err := s.api.ListMembers(ctx, &pb.ListMembersRequest{Participant: participant})
	if err != nil {
		// Without the registry, the change itself cannot add a mistyped name.
		if err = requireParticipant(s, participant); client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return nil
		}
		return err
	}
	if len(response.Members) == 0 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"participant=%q is not a member and has no account; \"cervane participant add\" adds it", participant)
	}
	return nil
}

// requireParticipant fails unless participant has an account on a reachable ledger.
func requireParticipant(s *session, participant string) error {
	request := &pb.ListAccountsRequest{Participant: participant, AllowPartial: true}
	for _, err := range s.api.IterateAccounts(s.ctx, request) {
		return err
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		"participant=%q has no account on any reachable ledger; \"cervane participant add\" opens its accounts",
		participant)
}

func newParticipantCapCommand(connection *connectionFlags) *cobra.Command {
	var amountText string
	request := &pb.ConfigureParticipantRequest{}
	command := newConfigureCommand(connection, "cap",
		"Limit a participant's reserved and escrowed funds on each ledger", request,
		func(s *session) error {
			ledger, err := findCommonCurrencyLedger(s, request.Ledgers)
			if err != nil {
				return err
			}
			amount, err := s.parseAmount(ledger, amountText)
			request.EscrowCap = &amount
			return err
		})
	command.Use += " --amount DECIMAL"
	addAmountFlag(command, &amountText, "the limit, or 0 for none")
	return command
}

// findCommonCurrencyLedger returns one of ledgers (of all, if it is empty),
// provided that one amount means the same on each of them.
func findCommonCurrencyLedger(s *session, ledgers []uint32) (uint32, error) {
	if len(ledgers) == 0 {
		ledgers = s.listLedgers()
	}
	for _, ledger := range ledgers {
		description, err := s.getLedger(ledger)
		if err != nil {
			return 0, err
		}
		if first := ledgers[0]; description.Currency != s.getCurrency(first) {
			return 0, fmt.Errorf(
				"ledger %d is in %s and ledger %d in %s: name the ledgers of one currency with --ledger",
				first, s.getCurrency(first), ledger, description.Currency)
		}
	}
	return ledgers[0], nil
}

func newParticipantAgentCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "agent PARTICIPANT",
		Short: "Check, lock and claim a participant's legs until interrupted",
		Long:  `Run the agent of a participant that has withdrawn its mandate ("cervane participant mandate withdraw").`,
		Args:  cobra.ExactArgs(1),
	}
	var minStagger time.Duration
	command.Flags().DurationVar(&minStagger, "min-stagger", 30*time.Second,
		"the least stagger to accept in a cycle without the refund guard")
	command.RunE = connection.withSession(func(s *session) error {
		if err := requireParticipant(s, s.arguments[0]); err != nil {
			return err
		}
		logger := s.newLogger()
		if isJSONRequested(command) {
			logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
		}
		if err := s.startRenewals(logger); err != nil {
			return err
		}
		logger.Info("agent started", "participant", s.arguments[0])
		agent := client.NewAgent(s.api,
			client.AgentConfig{Participant: s.arguments[0], MinStagger: minStagger, Logger: logger})
		return s.ignoreInterrupt(agent.Run(s.ctx))
	})
	return command
}
