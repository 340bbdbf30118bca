package cli

import (
	"context"
	"fmt"
	"io"
	"os"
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

const tokenRolePrefix = "TOKEN_ROLE_"

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Issue, renew, list and revoke bearer tokens",
		newTokenIssueCommand(), newTokenRenewCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

// tokenScopes are also the names of the flags that select them.
var tokenScopes = []auth.Scope{auth.ScopeParticipant, auth.ScopeOperator, auth.ScopeAuditor}

// tokenRequest holds the flags of "token issue".
type tokenRequest struct {
	scope                   auth.Scope
	subject                 string
	lifetime, renewalPeriod time.Duration
}

func newTokenIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue {--participant ID | --operator NAME | --auditor NAME}",
		Short: "Issue a token, with the cluster's key or with an operator's token",
		Long: `Print a token for the public API. A new participant becomes a member of the network.

With the cluster's files, the token is signed here, and the cluster need not be running: the name and the token are
then registered at their first use. Without them, or with --address or --token, a gateway signs it for an operator.

A participant's token covers only its own accounts, debts and legs. An auditor's reads everything and changes nothing.
The token's ID, which "token revoke" needs, goes to standard error.`,
		Example: "  export CERVANE_TOKEN=$(cervane token issue --participant alice --lifetime 720h)",
		Args:    cobra.NoArgs,
	}
	request, connection, flags := &tokenRequest{}, addConnectionFlags(command), command.Flags()
	flags.StringVar(&request.subject, "participant", "", "the participant's `ID`")
	flags.StringVar(&request.subject, "operator", "", "the operator's `name`")
	flags.StringVar(&request.subject, "auditor", "", "the auditor's `name`")
	flags.DurationVar(&request.lifetime, "lifetime", 24*time.Hour, "validity period")
	flags.DurationVar(&request.renewalPeriod, "renewable-for", 0,
		"how long the holder can keep the token valid (default: 366 days for a participant, else 0s)")
	command.MarkFlagsOneRequired("participant", "operator", "auditor")
	command.MarkFlagsMutuallyExclusive("participant", "operator", "auditor")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		isSelected := func(scope auth.Scope) bool { return flags.Changed(string(scope)) }
		request.scope = tokenScopes[slices.IndexFunc(tokenScopes, isSelected)]
		validate := swap.ValidateID
		if request.scope == auth.ScopeParticipant {
			validate = swap.ValidateParticipant
		}
		if err := validate("--"+string(request.scope), request.subject); err != nil {
			return err
		}
		if !flags.Changed("renewable-for") {
			request.renewalPeriod = auth.GetDefaultRenewalPeriod(request.scope)
		}
		if connection.isSignedByGateway() {
			return connection.withSession(request.issueThroughGateway)(command, arguments)
		}
		return connection.withAccess(request.issueWithKey)(command, arguments)
	}
	return command
}

// isSignedByGateway prefers the cluster's key to the environment, which often holds a participant's token.
func (f *connectionFlags) isSignedByGateway() bool {
	_, clusterError := os.Stat(f.getPath())
	return f.addresses != "" || f.token != "" || clusterError != nil && os.Getenv("CERVANE_ADDRESS") != ""
}

func (r *tokenRequest) issueWithKey(command *cobra.Command, _ []string, access *cluster.Access) error {
	token, claims, err := access.GetTokenIssuer().IssueAdminToken(r.scope, r.subject, r.lifetime, r.renewalPeriod)
	if err == nil {
		err = registerToken(command, access, token, claims)
	}
	if err != nil {
		return err
	}
	return printToken(command, token, claims)
}

func (r *tokenRequest) issueThroughGateway(s *session) error {
	// The API would replace 0 with its default.
	if r.lifetime < time.Second {
		return fmt.Errorf("--lifetime=%s, expected at least 1s", r.lifetime)
	}
	issued, err := s.api.IssueToken(s.ctx, &pb.IssueTokenRequest{
		Role:    pb.TokenRole(pb.TokenRole_value[tokenRolePrefix+strings.ToUpper(string(r.scope))]),
		Subject: r.subject, LifetimeMs: r.lifetime.Milliseconds(), RenewableMs: new(r.renewalPeriod.Milliseconds()),
	})
	if err != nil {
		return err
	}
	return printIssuedToken(s.command, issued)
}

func printIssuedToken(command *cobra.Command, issued *pb.IssueTokenResponse) error {
	identity := issued.Identity
	return printToken(command, issued.Token, auth.Claims{
		TokenID: identity.TokenId, Scope: auth.Scope(formatRole(identity.Role)), Subject: identity.Subject,
		ExpiresAt: time.UnixMilli(identity.ExpiresAtMs).UTC(), RenewableUntilMS: identity.RenewableUntilMs,
	})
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
		if cause := client.GetError(err); cause.GetCode() == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED &&
			strings.Contains(cause.Message, "is revoked") {
			return fmt.Errorf("the last revocation of %s=%q is dated after this machine's clock, and covers the new token; "+
				"have a gateway issue it, with --token and an operator's token", claims.Scope, claims.Subject)
		}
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
	return strings.ToLower(strings.TrimPrefix(role.String(), tokenRolePrefix))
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
		return printIssuedToken(command, renewed)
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
		return []any{
			identity.TokenId, formatRole(identity.Role), identity.Subject, formatTime(identity.ExpiresAtMs), state,
		}
	},
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list [SUBJECT]", Short: "List the unexpired tokens that the cluster has seen",
		Args: cobra.MaximumNArgs(1),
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
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		condition := sameArguments
		if request.Participant != "" {
			request.RequestId = requestID.getValue()
			condition = requestID.getCondition()
		}
		// The parts of a token are separated by dots, which no token ID contains.
		if argument := s.getArgument(0); strings.Contains(argument, ".") {
			request.Token = argument
		} else {
			request.TokenId = argument
		}
		response, err := s.api.RevokeToken(s.ctx, request)
		if err != nil {
			return explainWriteError(err, condition)
		}
		return reportAppliedWrite(condition, func() error {
			if kind := requestID.classifyDuplicate(response.Duplicate, response.Resent); kind == notDuplicate {
				response.Duplicate, response.Resent = false, false
			}
			return printRevocation(s, request, response)
		})
	})
	return command
}

func printRevocation(s *session, request *pb.RevokeTokenRequest, response *pb.RevokeTokenResponse) error {
	return printResult(s.command, response, func(writer io.Writer) {
		switch {
		case request.Participant == "":
			fmt.Fprintf(writer, "Revoked token %s.\n", response.TokenId)
			if response.Unchecked {
				fmt.Fprintln(writer, "Coordinator shard 1 did not answer, so only the ID's checksum was checked.")
			}
		case response.Duplicate:
			fmt.Fprintln(writer, classifyDuplicate(true, response.Resent).getNotice())
			fmt.Fprintf(writer, "It covers no token of %s that was issued since; a new revocation needs another --request-id.\n",
				request.Participant)
		case response.Unchecked:
			fmt.Fprintf(writer, "Revoked the tokens of %s that are dated up to now.\n", request.Participant)
		default:
			fmt.Fprintf(writer, "Revoked every token of %s.\n", request.Participant)
		}
		if response.Unchecked && request.Participant != "" {
			fmt.Fprintln(writer, "Coordinator shard 1 did not answer, so a token from a clock that is ahead may stay "+
				"valid until that shard is back.")
		}
		if len(response.UnreachableLedgers) > 0 {
			fmt.Fprintf(writer, "Ledgers %v did not record it; repeat the command when they are back.\n",
				response.UnreachableLedgers)
		}
	})
}
