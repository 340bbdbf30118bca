package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/relay"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newEventsCommand() *cobra.Command {
	return newGroupCommand("events", "Deliver a member's events to its own systems", newEventsFollowCommand())
}

// relayFlags holds the flags of "events follow".
type relayFlags struct {
	cursorPath, webhookAddress string
	startsAtTip                bool
	kafka                      relay.KafkaConfig
}

func newEventsFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "follow [PARTICIPANT]",
		Short: "Send each event to standard output, a webhook or Kafka, until interrupted",
		Long: `Send each of a member's events as a flat JSON object, at least once and in the order of its ledger.
An event has the same id in every delivery. A failed delivery is repeated until it succeeds.
--cursor-file stores how far the delivery has come, and a restart continues there.

A webhook's requests are signed as in Standard Webhooks, with the base64 secret in $CERVANE_WEBHOOK_SECRET.
With --kafka-user, $CERVANE_KAFKA_PASSWORD has the password for SCRAM-SHA-512.
The token is renewed like that of "participant agent".`,
		Example: "  cervane events follow --cursor-file events.json --webhook https://erp.example.com/cervane",
		Args:    cobra.MaximumNArgs(1),
	}
	connection, options, flags := addConnectionFlags(command), &relayFlags{}, command.Flags()
	flags.StringVar(&options.cursorPath, "cursor-file", "", "the `file` that stores the position; required for a webhook or Kafka")
	flags.BoolVar(&options.startsAtTip, "from-now", false, "without a stored position, skip the past events")
	flags.StringVar(&options.webhookAddress, "webhook", "", "post each event to this `URL`")
	flags.StringSliceVar(&options.kafka.Brokers, "kafka", nil, "produce to the brokers at these `addresses`")
	flags.StringVar(&options.kafka.Topic, "topic", "", "the Kafka `topic`")
	flags.BoolVar(&options.kafka.UsesTLS, "kafka-tls", false, "connect to the brokers with TLS")
	flags.StringVar(&options.kafka.User, "kafka-user", "", "authenticate to the brokers with this `name`")
	command.MarkFlagsMutuallyExclusive("webhook", "kafka")
	command.MarkFlagsRequiredTogether("kafka", "topic")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		sink, err := options.openSink(command)
		if err != nil {
			return err
		}
		defer sink.Close()
		// The start precedes the session, whose first calls can be slow or fail.
		position, err := relay.LoadPosition(options.cursorPath, options.startsAtTip)
		if err != nil {
			return err
		}
		return connection.withSession(func(s *session) error { return runRelay(s, position, sink) })(command, arguments)
	}
	return command
}

func runRelay(s *session, position *relay.Position, sink relay.Sink) error {
	participant, err := resolveRelayParticipant(s)
	if err != nil {
		return err
	}
	if err := position.SetParticipant(participant, uint32(len(s.network.Ledgers))); err != nil {
		return err
	}
	logger := s.newLogger()
	if err := s.startRenewals(logger); err != nil {
		return err
	}
	err = relay.Run(s.ctx, s.api, position, sink, logger)
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		return fmt.Errorf("%w; the days' statements have the missed payments. To go on, set that ledger's cursor in the "+
			"cursor file to a backup_cursor that this error names and delete its entry of started_cursors, "+
			"or remove the file and pass --from-now", err)
	}
	return s.ignoreInterrupt(err)
}

func (f *relayFlags) openSink(command *cobra.Command) (relay.Sink, error) {
	secret := os.Getenv("CERVANE_WEBHOOK_SECRET")
	switch {
	case !command.Flags().Changed("webhook") && !command.Flags().Changed("kafka"):
		return &relay.LineSink{Output: command.OutOrStdout(), ConfirmsLines: f.cursorPath != ""}, nil
	case f.cursorPath == "":
		return nil, errors.New("--cursor-file is missing; a webhook and Kafka need it")
	case command.Flags().Changed("kafka"):
		f.kafka.Password = os.Getenv("CERVANE_KAFKA_PASSWORD")
		return relay.NewKafkaSink(f.kafka)
	case secret == "":
		return nil, errors.New(`$CERVANE_WEBHOOK_SECRET is empty, expected base64, as from "openssl rand -base64 32"`)
	}
	return relay.NewWebhookSink(f.webhookAddress, secret)
}

func resolveRelayParticipant(s *session) (string, error) {
	identity, err := s.api.GetIdentity(s.ctx, &pb.GetIdentityRequest{})
	if err != nil {
		return "", err
	}
	participant := s.getArgument(0)
	if identity.Role == pb.TokenRole_TOKEN_ROLE_PARTICIPANT {
		participant = cmp.Or(participant, identity.Subject)
	} else if participant == "" {
		return "", errors.New("PARTICIPANT is missing, and the token is no participant's")
	}
	// A mistyped name would otherwise look like a firm without events.
	if participant != identity.Subject || identity.Role != pb.TokenRole_TOKEN_ROLE_PARTICIPANT {
		return participant, requireParticipant(s, participant)
	}
	return participant, nil
}
