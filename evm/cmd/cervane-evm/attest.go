package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/evm/attestor"
	"github.com/cervane/cervane/evm/ethereum"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const stepInterval = time.Second

func newAttestCommand() *cobra.Command {
	var maxFeeGwei uint32
	var metricsAddress string
	signer := &ethereum.Signer{}
	command := newSessionCommand("attest", "Report deposits to the ledger and sign its payouts, until interrupted",
		"the `file` with this attestor's key, which needs funds for gas", func(s *session, command *cobra.Command) error {
			signer.Key, signer.MaxFeePerGas = s.key, new(big.Int).Mul(big.NewInt(int64(maxFeeGwei)), big.NewInt(params.GWei))
			service, err := s.newAttestor(signer)
			if err != nil {
				return err
			}
			registry, logger := prometheus.NewRegistry(), slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
			successTime := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
				Name: "cervane_attestor_success_timestamp_seconds", Help: "When the attestor last served both the ledger and the chain.",
			})
			if metricsAddress != "" {
				listener, err := net.Listen("tcp", metricsAddress)
				if err != nil {
					return err
				}
				defer listener.Close()
				go func() { _ = http.Serve(listener, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})) }()
			}
			err = service.Run(s.ctx, stepInterval, func(err error) {
				if err != nil {
					logger.Warn("the step failed, and is repeated", "error", formatError(err))
				} else {
					successTime.SetToCurrentTime()
				}
			})
			if s.ctx.Err() != nil {
				return nil //nolint:nilerr // An interrupt is the normal end.
			}
			return err
		})
	command.Flags().Uint32Var(&maxFeeGwei, "max-fee", 200, "the highest fee for a unit of gas, in `gwei`")
	command.Flags().DurationVar(&signer.ResendInterval, "resend-after", 36*time.Second, "when an unmined transaction is replaced, with higher fees")
	command.Flags().StringVar(&metricsAddress, "metrics-address", "", "serve Prometheus metrics at this `HOST:PORT`")
	return command
}

// newAttestor checks the token and the key, which would otherwise fail only at the first deposit or payout.
func (s *session) newAttestor(signer *ethereum.Signer) (*attestor.Attestor, error) {
	identity, identityError := s.api.GetIdentity(s.ctx, &pb.GetIdentityRequest{})
	backing, backingError := s.api.GetBacking(s.ctx, &pb.GetBackingRequest{Ledger: s.ledger.Ledger})
	vault, err := s.openVault()
	if err := cmp.Or(identityError, backingError, err); err != nil {
		return nil, err
	}
	if identity.Role != pb.TokenRole_TOKEN_ROLE_AUDITOR || !slices.Contains(backing.Vault.Attestors, identity.Subject) {
		return nil, fmt.Errorf("the token has role=%s and subject=%q, expected an auditor's of one of %q",
			identity.Role, identity.Subject, backing.Vault.Attestors)
	}
	address := crypto.PubkeyToAddress(signer.Key.PublicKey)
	isAttestor, err := ethereum.CallMethod[bool](vault.Contract, &bind.CallOpts{Context: s.ctx}, "isAttestor", address)
	if !isAttestor {
		return nil, cmp.Or(err, fmt.Errorf("the key's address=%s is no attestor of the vault", address))
	}
	vault.Signer = signer
	return &attestor.Attestor{API: s.api, Name: identity.Subject, Ledger: s.ledger.Ledger, Adapter: vault}, nil
}
