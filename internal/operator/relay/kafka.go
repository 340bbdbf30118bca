package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// kafkaTimeout ends an attempt, so that its failure is logged.
	kafkaTimeout = 15 * time.Second
	// The size of a batch starts at Kafka's default limit, and is halved while a topic refuses it. The minimum holds any event.
	maxKafkaBatchBytes, minKafkaBatchBytes = 1_000_012, 8 << 10
)

// KafkaConfig describes a topic, which must exist.
type KafkaConfig struct {
	Brokers []string
	Topic   string
	// UsesTLS verifies the brokers with the system's certificate authorities.
	UsesTLS bool
	// User, unless it is empty, authenticates with SCRAM-SHA-512.
	User, Password string
}

type kafkaSink struct {
	topic      string
	options    []kgo.Opt
	batchBytes int32
	// client is replaced after each failure, because it keeps some for ever, such as a refused producer ID.
	client *kgo.Client
	// isTopicChecked is true once client has passed checkTopic.
	isTopicChecked bool
}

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
	sink := &kafkaSink{topic: config.Topic, options: options, batchBytes: maxKafkaBatchBytes}
	return sink, sink.openClient()
}

func (s *kafkaSink) openClient() (err error) {
	s.client, err = kgo.NewClient(append(slices.Clip(s.options), kgo.ProducerBatchMaxBytes(s.batchBytes))...)
	s.isTopicChecked = false
	return err
}

// checkTopic refuses a compacted topic, which would keep one event of each key. It accepts one that it may not describe.
func (s *kafkaSink) checkTopic(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, kafkaTimeout)
	defer cancel()
	const policyName = "cleanup.policy"
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: s.topic, ConfigNames: []string{policyName}},
	}
	response, err := request.RequestWith(ctx, s.client)
	if err != nil {
		// Some brokers lack the request. Any other cause also fails the delivery, which then repeats this check.
		return nil
	}
	for _, resource := range response.Resources {
		for _, setting := range resource.Configs {
			if setting.Name == policyName && setting.Value != nil && strings.Contains(*setting.Value, "compact") {
				return fmt.Errorf("topic=%q has %s=%s, which discards events, expected delete", s.topic, policyName, *setting.Value)
			}
		}
	}
	return nil
}

func (s *kafkaSink) DeliverEvents(ctx context.Context, events []*pb.FlatEvent) (int, error) {
	deliveredCount, err := s.produceEvents(ctx, events)
	if err == nil {
		return deliveredCount, nil
	}
	if errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge) {
		s.batchBytes = max(s.batchBytes/2, minKafkaBatchBytes)
	}
	s.client.Close()
	if openError := s.openClient(); openError != nil {
		err = fmt.Errorf("%w: %w", errPermanent, openError)
	}
	return deliveredCount, err
}

func (s *kafkaSink) produceEvents(ctx context.Context, events []*pb.FlatEvent) (int, error) {
	if !s.isTopicChecked {
		if err := s.checkTopic(ctx); err != nil {
			return 0, err
		}
		s.isTopicChecked = true
	}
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
	failures := map[*kgo.Record]error{}
	for _, result := range s.client.ProduceSync(ctx, records...) {
		failures[result.Record] = result.Err
	}
	for index, record := range records {
		if err := failures[record]; err != nil {
			return index, err
		}
	}
	return len(events), nil
}

func (s *kafkaSink) Close() {
	if s.client != nil {
		s.client.Close()
	}
}
