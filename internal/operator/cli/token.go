package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These bound the wait of "token issue" for a cluster that may be stopped.
const (
	memberRetryTimeout = 200 * time.Millisecond
	memberCallTimeout  = 5 * time.Second
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Issue, renew, list and revoke bearer tokens",
		newTokenIssueCommand(), newTokenRenewCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

// tokenScopes are also the names of the flags that select them.
var tokenScopes = []auth.Scope{auth.ScopeParticipant, auth.ScopeOperator, auth.ScopeAuditor}

func newTokenIssueCommand() *cobra.Command {
	var (
		subject                 string
		lifetime, renewalPeriod time.Duration
	)
	command := &cobra.Command{
		Use:   "issue {--participant ID | --operator NAME | --auditor NAME}",
		Short: "Sign a token with the cluster's key",
		Long: `Print a token for the public API. A new participant becomes a member of the network.
The cluster need not be running: the name and the token are then registered at their first use.

A participant's token covers only its own accounts, debts and legs. An auditor's reads everything and changes nothing.
The token's ID, which "token revoke" needs, goes to standard error.`,
		Example: "  export CERVANE_TOKEN=$(cervane token issue --participant alice --lifetime 720h)",
		Args:    cobra.NoArgs,
	}
	flag, flags := addClusterFlag(command), command.Flags()
	flags.StringVar(&subject, "participant", "", "the participant's `ID`")
	flags.StringVar(&subject, "operator", "", "the operator's `name`")
	flags.StringVar(&subject, "auditor", "", "the auditor's `name`")
	flags.DurationVar(&lifetime, "lifetime", 24*time.Hour, "validity period")
	flags.DurationVar(&renewalPeriod, "renewable-for", 0,
		"how long the holder can keep the token valid (default: 366 days for a participant, else 0s)")
	command.MarkFlagsOneRequired("participant", "operator", "auditor")
	command.MarkFlagsMutuallyExclusive("participant", "operator", "auditor")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		scope := tokenScopes[slices.IndexFunc(tokenScopes, func(scope auth.Scope) bool { return flags.Changed(string(scope)) })]
		validate := swap.ValidateID
		if scope == auth.ScopeParticipant {
			validate = swap.ValidateParticipant
		}
		if err := validate("--"+string(scope), subject); err != nil {
			return err
		}
		if !flags.Changed("renewable-for") {
			renewalPeriod = auth.GetDefaultRenewalPeriod(scope)
		}
		token, claims, err := access.GetTokenIssuer().IssueRenewableToken(scope, subject, lifetime, renewalPeriod)
		if err == nil {
			err = registerToken(command, access, token, claims)
		}
		if err != nil {
			return err
		}
		return printToken(command, token, claims)
	})
	return command
}

func printToken(command *cobra.Command, token string, claims auth.Claims) error {
	result := struct {
		Token string `json:"token"`
		auth.Claims
	}{token, claims}
	return printResult(command, result, func(writer io.Writer) {
		fmt.Fprintf(command.ErrOrStderr(), "token_id=%s expires_at=%s\n",
			claims.TokenID, claims.ExpiresAt.UTC().Format(time.RFC3339))
		fmt.Fprintln(writer, token)
	})
}

// registerToken shows the token to the cluster, and makes a participant a member, if the cluster is reachable.
func registerToken(command *cobra.Command, access *cluster.Access, token string, claims auth.Claims) error {
	clientConfig, err := access.NewClientConfig()
	if err != nil {
		return err
	}
	clientConfig.RetryTimeout = memberRetryTimeout
	api, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(command.Context(), memberCallTimeout)
	defer cancel()
	if claims.Scope == auth.ScopeParticipant {
		_, err = api.AddMember(ctx, &pb.AddMemberRequest{Participant: claims.Subject})
	}
	if err == nil {
		_, err = api.WithToken(token).ListTokens(ctx, &pb.ListTokensRequest{Subject: claims.Subject, Limit: 1})
	}
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		return err
	} else if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "%s=%q is registered at the token's first use, not now: %v\n",
			claims.Scope, claims.Subject, err)
	}
	return nil
}

func formatRole(role pb.TokenRole) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "TOKEN_ROLE_"))
}

func newTokenRenewCommand() *cobra.Command {
	command := &cobra.Command{Use: "renew", Short: "Print the token in use, with a later expiry", Args: cobra.NoArgs}
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		renewed, err := s.api.RenewToken(s.ctx, &pb.RenewTokenRequest{})
		if err != nil {
			return err
		}
		identity := renewed.Identity
		if identity.RenewableUntilMs == 0 {
			return fmt.Errorf("token_id=%s is not renewable; an operator can issue another", identity.TokenId)
		}
		return printToken(command, renewed.Token, auth.Claims{
			TokenID: identity.TokenId, Scope: auth.Scope(formatRole(identity.Role)), Subject: identity.Subject,
			ExpiresAt: time.UnixMilli(identity.ExpiresAtMs).UTC(), RenewableUntilMS: identity.RenewableUntilMs,
		})
	})
	return command
}

var tokenTable = messageTable[*pb.ListedToken]{
	columns: []tableColumn{{"TOKEN ID", 0}, {"ROLE", 0}, {"SUBJECT", 0}, {"EXPIRES", 0}, {"STATE", 0}},
	getCells: func(_ *session, token *pb.ListedToken) []any {
		identity, state := token.Identity, "valid"
		if token.Revoked {
			state = "revoked"
		}
		return []any{identity.TokenId, formatRole(identity.Role), identity.Subject, formatTime(identity.ExpiresAtMs), state}
	},
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list [SUBJECT]", Short: "List the unexpired tokens that the cluster has seen", Args: cobra.MaximumNArgs(1),
	}
	var limit uint32
	addLimitFlag(command, &limit)
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		request := &pb.ListTokensRequest{Subject: s.getArgument(0), Limit: getPageLimit(limit)}
		return tokenTable.printList(s, s.api.IterateTokens(s.ctx, request), limit)
	})
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke {TOKEN_ID | TOKEN | --participant ID}",
		Short: "Make every gateway refuse a token, or all of a member's",
		Args:  cobra.MaximumNArgs(1),
	}
	request := &pb.RevokeTokenRequest{}
	command.Flags().StringVar(&request.Participant, "participant", "", "revoke every token issued so far to this `ID`")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		// The parts of a token are separated by dots, which no token ID contains.
		if argument := s.getArgument(0); strings.Contains(argument, ".") {
			request.Token = argument
		} else {
			request.TokenId = argument
		}
		response, err := s.api.RevokeToken(s.ctx, request)
		if err != nil {
			return err
		}
		return printResult(command, response, func(writer io.Writer) {
			if request.Participant != "" {
				fmt.Fprintf(writer, "Revoked every token of %s.\n", request.Participant)
			} else {
				fmt.Fprintf(writer, "Revoked token %s.\n", response.TokenId)
			}
			if response.Unchecked {
				fmt.Fprintln(writer, "Coordinator shard 1 did not answer, so a mistyped argument would not be noticed.")
			}
			if len(response.UnreachableLedgers) > 0 {
				fmt.Fprintf(writer, "Ledgers %v did not record it; repeat the command when they are back.\n",
					response.UnreachableLedgers)
			}
		})
	})
	return command
}
