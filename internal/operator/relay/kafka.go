package relay

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// kafkaTimeout ends an attempt, so that its failure is logged.
const kafkaTimeout = 15 * time.Second

// KafkaConfig describes a topic, which must exist.
type KafkaConfig struct {
	Brokers []string
	Topic   string
	// UsesTLS verifies the brokers with the system's certificate authorities.
	UsesTLS bool
	// User, unless it is empty, authenticates with SCRAM-SHA-512.
	User, Password string
}

type kafkaSink struct{ client *kgo.Client }

// NewKafkaSink returns an idempotent producer that awaits all in-sync replicas.
func NewKafkaSink(config KafkaConfig) (Sink, error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(config.Brokers...), kgo.DefaultProduceTopic(config.Topic), kgo.RecordDeliveryTimeout(kafkaTimeout),
		// Without the second, the timeout does not end a request that a stopped broker has received.
		kgo.ProducerLinger(0), kgo.AllowIdempotentProduceCancellation(),
	}
	if config.UsesTLS {
		options = append(options, kgo.DialTLS())
	}
	if config.User != "" {
		options = append(options, kgo.SASL(scram.Auth{User: config.User, Pass: config.Password}.AsSha512Mechanism()))
	}
	client, err := kgo.NewClient(options...)
	return kafkaSink{client}, err
}

func (s kafkaSink) DeliverEvents(ctx context.Context, events []*pb.FlatEvent) (int, error) {
	records := make([]*kgo.Record, len(events))
	for index, event := range events {
		value, err := encodeEvent(event)
		if err != nil {
			return 0, err
		}
		// The key keeps a ledger's events in one partition, and so in order.
		records[index] = &kgo.Record{
			Key: fmt.Appendf(nil, "%s/%d", event.Participant, event.Ledger), Value: value,
			Headers: []kgo.RecordHeader{{Key: "id", Value: []byte(event.Id)}},
		}
	}
	// A record that has been sent ignores the end of ctx while its broker is silent.
	defer context.AfterFunc(ctx, s.client.Close)()
	if err := s.client.ProduceSync(ctx, records...).FirstErr(); err != nil {
		return 0, err
	}
	return len(events), nil
}

func (s kafkaSink) Close() { s.client.Close() }
