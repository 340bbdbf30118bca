package cli

import (
	"context"
	"fmt"
	"io"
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
	return newGroupCommand("token", "Issue and revoke bearer tokens", newTokenIssueCommand(), newTokenRevokeCommand())
}

func newTokenIssueCommand() *cobra.Command {
	var (
		participant, operator string
		lifetime              time.Duration
	)
	command := &cobra.Command{
		Use:   "issue {--participant ID | --operator NAME}",
		Short: "Sign a token with the cluster's key",
		Long: `Print a token for the public API. A new participant becomes a member of the network.
The cluster need not be running: the name is then checked and registered at the token's first write.

A participant's token covers only its own accounts, debts and legs.
The token's ID, which "token revoke" needs, goes to standard error.`,
		Example: "  export CERVANE_TOKEN=$(cervane token issue --participant alice --lifetime 720h)",
		Args:    cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().StringVar(&participant, "participant", "", "the participant's `ID`")
	command.Flags().StringVar(&operator, "operator", "", "the operator's `name`")
	command.Flags().DurationVar(&lifetime, "lifetime", 24*time.Hour, "validity period")
	command.MarkFlagsOneRequired("participant", "operator")
	command.MarkFlagsMutuallyExclusive("participant", "operator")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		scope, subject := auth.ScopeOperator, operator
		if command.Flags().Changed("participant") {
			if err := swap.ValidateParticipant("--participant", participant); err != nil {
				return err
			}
			scope, subject = auth.ScopeParticipant, participant
		} else if err := swap.ValidateID("--operator", operator); err != nil {
			return err
		}
		token, claims, err := access.IssueToken(scope, subject, lifetime)
		if err == nil && scope == auth.ScopeParticipant {
			err = registerTokenSubject(command, access, subject)
		}
		if err != nil {
			return err
		}
		result := struct {
			Token string `json:"token"`
			auth.Claims
		}{token, claims}
		return printResult(command, result, func(writer io.Writer) {
			fmt.Fprintf(
				command.ErrOrStderr(),
				"token_id=%s expires_at=%s\n",
				claims.TokenID,
				claims.ExpiresAt.Format(time.RFC3339),
			)
			fmt.Fprintln(writer, token)
		})
	})
	return command
}

// registerTokenSubject makes participant a member if the cluster is reachable.
func registerTokenSubject(command *cobra.Command, access *cluster.Access, participant string) error {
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
	_, err = api.AddMember(ctx, &pb.AddMemberRequest{Participant: participant})
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		return err
	} else if err != nil {
		fmt.Fprintf(
			command.ErrOrStderr(),
			"participant=%q becomes a member at its first write, not now: %v\n",
			participant,
			err,
		)
	}
	return nil
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke {TOKEN_ID | TOKEN}",
		Short: "Make every gateway refuse a token",
		Args:  cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		api, err := connection.connectClient()
		if err != nil {
			return err
		}
		defer api.Close()
		// The parts of a token are separated by dots, which no token ID contains.
		request := &pb.RevokeTokenRequest{TokenId: arguments[0]}
		if strings.Contains(arguments[0], ".") {
			request = &pb.RevokeTokenRequest{Token: arguments[0]}
		}
		response, err := api.RevokeToken(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, func(writer io.Writer) {
			fmt.Fprintf(writer, "Revoked token %s.\n", response.TokenId)
			if len(response.UnreachableLedgers) > 0 {
				fmt.Fprintf(
					writer,
					"Ledgers %v did not record it; repeat the command when they are back.\n",
					response.UnreachableLedgers,
				)
			}
		})
	}
	return command
}
