package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/atomicfile"
)

// getRenewalPath returns the file that holds the latest renewal of configuredToken.
func getRenewalPath(configuredToken string) (string, error) {
	directory, err := os.UserConfigDir()
	name := fmt.Sprintf("%x", sha256.Sum256([]byte(configuredToken)))
	return filepath.Join(directory, "cervane", "renewed-tokens", name), err
}

// loadRenewedToken returns the renewal of configuredToken that an agent has saved, or else configuredToken.
func loadRenewedToken(configuredToken string) string {
	path, err := getRenewalPath(configuredToken)
	if err != nil || configuredToken == "" {
		return configuredToken
	}
	// The agent reports a directory that it cannot use; any other command needs none.
	renewedToken, _ := os.ReadFile(path)
	return cmp.Or(string(renewedToken), configuredToken)
}

// newRenewableClient returns api if a token is configured. Otherwise the token of api is not renewable, and the
// result has one that is.
func (f *connectionFlags) newRenewableClient(api *client.Client) (*client.Client, error) {
	if f.getConfiguredToken() != "" {
		return api, nil
	}
	access, err := f.openCluster()
	if err != nil {
		return nil, err
	}
	defer access.Close()
	token, err := access.IssueRenewableToolToken()
	return api.WithToken(token), err
}

// startRenewals keeps the token of s.api valid for a command that may run for longer than that token.
func (s *session) startRenewals(logger *slog.Logger) error {
	api, err := s.connection.newRenewableClient(s.api)
	if err == nil {
		s.api = api
		go keepRenewalsSaved(s.ctx, api, s.connection.getConfiguredToken(), logger)
	}
	return err
}

// newLogger returns a logger of text on standard error.
func (s *session) newLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(s.command.ErrOrStderr(), nil))
}

// keepRenewalsSaved renews the token of api until ctx ends, and saves each renewal for loadRenewedToken.
func keepRenewalsSaved(ctx context.Context, api *client.Client, configuredToken string, logger *slog.Logger) {
	err := api.KeepTokenRenewed(ctx, func(renewedToken string) {
		if configuredToken == "" {
			// A restart signs a new token with the cluster's key.
			return
		}
		path, err := getRenewalPath(configuredToken)
		if err == nil {
			err = atomicfile.Write(path, []byte(renewedToken))
		}
		if err != nil {
			logger.Error("the renewed token is not saved, so a later restart needs a new token", "error", err)
		}
	})
	// The command ends by itself when its token does.
	if err != nil && ctx.Err() == nil {
		logger.Warn("the token cannot be renewed", "error", err)
	}
}
