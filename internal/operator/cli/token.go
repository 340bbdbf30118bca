package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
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
	epoch                   uint64
	permissionNames         []string
	permissions             auth.Permissions
}

func newTokenIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue {--participant ID | --operator NAME | --auditor NAME}",
		Short: "Issue a token, with the cluster's key or with an operator's token",
		Long: `Print a token for the public API. A new participant becomes a member of the network.

The token is for the cluster that the other commands use. With that cluster's files, no operator's token is needed, and
the cluster need not be running: the name and the token are then registered at their first use. Without the files, or with
--address or --token, a gateway signs the token for an operator.

Each "token revoke --participant" and each removal begins a new epoch of the member's tokens. A running cluster supplies the
epoch. Otherwise --epoch must name it, or the token is refused.

A participant's token covers only its own accounts, debts and legs. An auditor's reads everything, and writes only as a vault's attestor.
--permissions limits a token to some of read, post (obligations and cycles), funds (cash) and admin (tokens and settings).
A member issues its own tokens with --token, if that has the admin permission.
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
	flags.Uint64Var(&request.epoch, "epoch", 0, "sign with the cluster's key for this `epoch` of the participant")
	flags.StringSliceVar(&request.permissionNames, "permissions", nil,
		"limit the token to these `names`, such as read,post (default: all that the issuer has)")
	command.MarkFlagsMutuallyExclusive("permissions", "auditor")
	command.MarkFlagsMutuallyExclusive("epoch", "operator", "auditor")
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
		var err error
		if request.permissions, err = auth.ParsePermissions(request.permissionNames); err != nil {
			return fmt.Errorf("--permissions: %w", err)
		} else if flags.Changed("permissions") && request.permissions == 0 {
			return errors.New("--permissions is empty, expected at least one name")
		}
		if !flags.Changed("renewable-for") {
			request.renewalPeriod = auth.GetDefaultRenewalPeriod(request.scope)
		}
		if connection.hasSigningKey() {
			return connection.withAccess(request.issueWithKey)(command, arguments)
		}
		if flags.Changed("epoch") {
			return fmt.Errorf("--epoch=%d needs the cluster's files; a gateway sets the epoch by itself", request.epoch)
		}
		return connection.withSession(func(s *session) error { return request.issueThroughGateway(s.ctx, command, s.api) })(
			command, arguments)
	}
	return command
}

// hasSigningKey reports whether the cluster's files are those of the cluster that the other commands would use. They are
// then preferred to $CERVANE_TOKEN, which often holds a participant's token.
func (f *connectionFlags) hasSigningKey() bool {
	if f.addresses != "" || f.token != "" {
		return false
	}
	if f.path != "" || os.Getenv("CERVANE_ADDRESS") == "" {
		return true
	}
	access, err := f.openCluster()
	if err != nil {
		return false
	}
	defer access.Close()
	// Each cluster has its own certificate authority.
	local, configError := access.NewClientConfig()
	localAuthority, localError := os.ReadFile(local.CAFile)
	remoteAuthority, remoteError := os.ReadFile(cmp.Or(f.caFile, os.Getenv("CERVANE_CA_FILE")))
	return cmp.Or(configError, localError, remoteError) == nil && bytes.Equal(localAuthority, remoteAuthority)
}

// issueWithKey has a gateway sign a participant's token if it can, because only the ledgers know the member's epoch.
func (r *tokenRequest) issueWithKey(command *cobra.Command, _ []string, access *cluster.Access) error {
	// This also validates the flags.
	token, claims, err := access.GetTokenIssuer().SignToken(auth.TokenTerms{
		Scope: r.scope, Subject: r.subject, Lifetime: r.lifetime, RenewalPeriod: r.renewalPeriod,
		Issuer: auth.AdminID.String(), Epoch: r.epoch, Permissions: r.permissions,
	})
	if err != nil {
		return err
	}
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
	if r.scope == auth.ScopeParticipant && !command.Flags().Changed("epoch") {
		ctx, cancel := context.WithTimeout(command.Context(), memberCallTimeout)
		defer cancel()
		if err := r.issueThroughGateway(ctx, command, api); !errors.As(err, new(issueUnavailableError)) {
			return err
		}
	}
	if err := registerToken(command, api, token, claims); err != nil {
		return err
	}
	return printToken(command, token, claims)
}

// issueUnavailableError is a retryable error of IssueToken.
type issueUnavailableError struct{ error }

func (e issueUnavailableError) Unwrap() error { return e.error }

func (r *tokenRequest) issueThroughGateway(ctx context.Context, command *cobra.Command, api *client.Client) error {
	// The API would replace 0 with its default.
	if r.lifetime < time.Second {
		return fmt.Errorf("--lifetime=%s, expected at least 1s", r.lifetime)
	}
	issued, err := api.IssueToken(ctx, &pb.IssueTokenRequest{
		Role:    pb.TokenRole(pb.TokenRole_value[tokenRolePrefix+strings.ToUpper(string(r.scope))]),
		Subject: r.subject, LifetimeMs: r.lifetime.Milliseconds(), RenewableMs: new(r.renewalPeriod.Milliseconds()),
		Permissions: r.permissionNames,
	})
	if client.GetError(err).GetRetryable() {
		return issueUnavailableError{err}
	} else if err != nil {
		return err
	}
	if r.permissions != 0 && len(issued.Identity.Permissions) == 0 {
		return fmt.Errorf("the gateway has ignored --permissions=%s; upgrade the cluster first", r.permissions)
	}
	return printIssuedToken(command, issued)
}

func printIssuedToken(command *cobra.Command, issued *pb.IssueTokenResponse) error {
	identity := issued.Identity
	permissions, _ := auth.ParsePermissions(identity.Permissions)
	return printToken(command, issued.Token, auth.Claims{
		TokenID: identity.TokenId, Scope: auth.Scope(formatRole(identity.Role)), Subject: identity.Subject,
		ExpiresAt: time.UnixMilli(identity.ExpiresAtMs).UTC(), RenewableUntilMS: identity.RenewableUntilMs,
		Epoch: identity.Epoch, Permissions: permissions,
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

// registerToken shows the token to the cluster, and makes a participant a member, if the cluster is reachable. It fails if
// the cluster refuses the token.
func registerToken(command *cobra.Command, api *client.Client, token string, claims auth.Claims) error {
	ctx, cancel := context.WithTimeout(command.Context(), memberCallTimeout)
	defer cancel()
	// A gateway checks the token before it needs the registry.
	_, err := api.WithToken(token).ListTokens(ctx, &pb.ListTokensRequest{Subject: claims.Subject, Limit: 1})
	if client.GetError(err).GetCode() == apierror.PermissionDenied {
		// The token lacks the read permission, but has been accepted.
		err = nil
	}
	isParticipant, code := claims.Scope == auth.ScopeParticipant, client.GetError(err).GetCode()
	if isParticipant && code == apierror.Unauthenticated {
		return fmt.Errorf("the cluster refuses a token of participant=%q with --epoch=%d; without that flag, a gateway "+
			"signs a valid one once it can issue tokens: %w", claims.Subject, claims.Epoch, err)
	}
	if isParticipant && err == nil {
		_, err = api.AddMember(ctx, &pb.AddMemberRequest{Participant: claims.Subject})
	}
	if err == nil || client.GetError(err).GetCode() == apierror.InvalidArgument {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s=%q is registered at the token's first use, not now: %v\n",
		claims.Scope, claims.Subject, err)
	if isParticipant && !command.Flags().Changed("epoch") {
		fmt.Fprintln(command.ErrOrStderr(),
			"The token has epoch 0. If the member's tokens were ever revoked, "+
				"repeat the command with --epoch, or once the cluster answers.")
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
	columns: []tableColumn{{"TOKEN ID", 0}, {"ROLE", 0}, {"SUBJECT", 0}, {"EXPIRES", 0}, {"STATE", 0}, {"PERMISSIONS", 0}},
	getCells: func(_ *session, token *pb.ListedToken) []any {
		identity, state := token.Identity, "valid"
		if token.Revoked {
			state = "revoked"
		}
		return []any{
			identity.TokenId, formatRole(identity.Role), identity.Subject, formatTime(identity.ExpiresAtMs), state,
			strings.Join(identity.Permissions, ","),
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
	err := printResult(s.command, response, func(writer io.Writer) {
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
				"valid. Repeat the command with another request ID when that shard is back.")
		}
		if response.Epoch > 0 {
			fmt.Fprintf(writer, "Its new tokens have epoch %d.\n", response.Epoch)
		}
		if len(response.UnreachableLedgers) > 0 {
			fmt.Fprintf(writer, "Ledgers %v have not recorded it yet; the gateways copy it to them.\n",
				response.UnreachableLedgers)
		}
	})
	if err == nil && response.IsIncomplete {
		return errors.New("the revocation is in effect, but at most half of the ledgers have it, so a gateway that is cut off " +
			"together with the others may still accept the token; repeat the command")
	}
	return err
}
