package relay_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/relay"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const secret = "whsec_c2VjcmV0IG9mIHRoZSB0ZXN0"

// receiver records the obligations of the events that it accepts, each at its first delivery.
type receiver struct {
	mutex         sync.Mutex
	eventIDs      []string
	obligationIDs []string
}

func (r *receiver) acceptEvent(t *testing.T, encoded []byte) {
	var event struct {
		ID           string `json:"id"`
		ObligationID string `json:"obligation_id"`
	}
	if err := json.Unmarshal(encoded, &event); err != nil {
		t.Error(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.eventIDs, event.ID) {
		r.eventIDs, r.obligationIDs = append(r.eventIDs, event.ID), append(r.obligationIDs, event.ObligationID)
	}
}

func (r *receiver) waitForObligations(t *testing.T, expected ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !slices.Equal(r.obligationIDs, expected) {
			return fmt.Errorf("obligation_ids=%q, expected %q", r.obligationIDs, expected)
		}
		return nil
	})
}

func loadPosition(path string, lastFromTipLedger uint32) (*relay.Position, error) {
	position, err := relay.LoadPosition(path, lastFromTipLedger != 0)
	if err != nil {
		return nil, err
	}
	return position, position.SetParticipant("alice", lastFromTipLedger)
}

// startRelay follows alice's events until stop is called.
func startRelay(t *testing.T, f *apitest.Fixture, path string, lastFromTipLedger uint32, sink relay.Sink) (stop func()) {
	position, err := loadPosition(path, lastFromTipLedger)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		if err := relay.Run(ctx, f.NewParticipantClient("alice"), position, sink, slog.New(slog.DiscardHandler)); ctx.Err() == nil {
			t.Errorf("Run has ended: %v", err)
		}
	})
	stop = func() { cancel(); task.Wait(); sink.Close() }
	t.Cleanup(stop)
	return stop
}

func postDebts(t *testing.T, f *apitest.Fixture, ids ...string) {
	var writes []*pb.Write
	for _, id := range ids {
		writes = append(writes, apitest.NewPost(1, "alice", id, "bob", 1))
	}
	f.ApplyWrites(t, writes...)
}

func startCluster(t *testing.T) *apitest.Fixture {
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	f.AddMembers(t, "alice", "bob")
	return f
}

func TestWebhookIsNotCalledBeforeItsRetryAfter(t *testing.T) {
	t.Parallel()
	f := startCluster(t)
	postDebts(t, f, "x")
	// Both exceed the relay's own first delay.
	for name, buildHeader := range map[string]func() (header string, notBefore time.Time){
		"seconds": func() (string, time.Time) { return "2", time.Now().Add(2 * time.Second) },
		"date": func() (string, time.Time) {
			notBefore := time.Now().Add(3 * time.Second).Truncate(time.Second)
			return notBefore.UTC().Format(http.TimeFormat), notBefore
		},
	} {
		received, notBefore := &receiver{}, time.Time{}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if notBefore.IsZero() {
				var header string
				header, notBefore = buildHeader()
				writer.Header().Set("Retry-After", header)
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			if remainder := time.Until(notBefore); remainder > 0 {
				t.Errorf("%s: the request came %s before Retry-After", name, remainder)
			}
			body, _ := io.ReadAll(request.Body)
			received.acceptEvent(t, body)
		}))
		sink, err := relay.NewWebhookSink(server.URL, secret)
		require.NoError(t, err)
		stop := startRelay(t, f, filepath.Join(t.TempDir(), "cursors.json"), 0, sink)
		received.waitForObligations(t, "x")
		stop()
		server.Close()
	}
}

func TestWebhookGetsEveryEventAcrossFailuresAndARestart(t *testing.T) {
	t.Parallel()
	f, received, path := startCluster(t), &receiver{}, filepath.Join(t.TempDir(), "cursors.json")
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(t, err)
	// Each status answers one request. The test provides them, so a request without one waits.
	statuses := make(chan int, 10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err := errors.Join(err, verifier.Verify(body, request.Header)); err != nil {
			t.Errorf("method=%s: %v", request.Method, err)
		}
		select {
		case status := <-statuses:
			if status == http.StatusNoContent {
				received.acceptEvent(t, body)
			}
			http.Redirect(writer, request, "/login", status)
		case <-request.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	openSink := func() relay.Sink {
		sink, err := relay.NewWebhookSink(server.URL, secret)
		require.NoError(t, err)
		return sink
	}
	postDebts(t, f, "past")
	// A start also gets the events within the margin for its request's delay.
	time.Sleep(5 * time.Second)
	earliestStartMS := time.Now().UnixMilli()
	stop := startRelay(t, f, path, 1, openSink())
	clustertest.WaitUntil(t, func() error {
		position, err := loadPosition(path, 0)
		if err != nil || len(position.Cursors) == 0 {
			return errors.Join(err, errors.New("no cursor is saved"))
		}
		if position.StartTimeMS < earliestStartMS {
			t.Errorf("the saved position has start_time_ms=%d, expected at least %d", position.StartTimeMS, earliestStartMS)
		}
		return nil
	})
	postDebts(t, f, "a", "b", "c")
	for _, status := range []int{http.StatusNoContent, http.StatusFound, http.StatusInternalServerError, http.StatusNoContent} {
		statuses <- status
	}
	received.waitForObligations(t, "a", "b")
	stop()
	f.RestartNodes(t, "gateway")
	postDebts(t, f, "d")
	for range cap(statuses) {
		statuses <- http.StatusNoContent
	}
	startRelay(t, f, path, 1, openSink())
	received.waitForObligations(t, "a", "b", "c", "d")
}

// No registry that CI reaches has a Kafka broker, so this uses franz-go's implementation of the protocol.
func TestKafkaGetsEveryEventInOrderAfterARefusal(t *testing.T) {
	t.Parallel()
	f, received := startCluster(t), &receiver{}
	brokers, err := kfake.NewCluster(kfake.SeedTopics(4, "events"), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "alice", "secret"))
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	brokers.ControlKey(int16(kmsg.Produce), func(request kmsg.Request) (kmsg.Response, error, bool) {
		topic, response := request.(*kmsg.ProduceRequest).Topics[0], request.ResponseKind().(*kmsg.ProduceResponse)
		partition := kmsg.ProduceResponseTopicPartition{Partition: topic.Partitions[0].Partition, ErrorCode: kerr.TopicAuthorizationFailed.Code}
		response.Topics = []kmsg.ProduceResponseTopic{
			{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{partition}},
		}
		return response, nil, true
	})
	sink, err := relay.NewKafkaSink(relay.KafkaConfig{Brokers: brokers.ListenAddrs(), Topic: "events", User: "alice", Password: "secret"})
	require.NoError(t, err)
	postDebts(t, f, "a", "b", "c")
	postDebts(t, f, "d")
	startRelay(t, f, "", 0, sink)

	consumer, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.ConsumeTopics("events"),
		kgo.SASL(scram.Auth{User: "alice", Pass: "secret"}.AsSha512Mechanism()))
	require.NoError(t, err)
	defer consumer.Close()
	for ctx := apitest.NewTestContext(t); !slices.Contains(received.obligationIDs, "d") && ctx.Err() == nil; {
		consumer.PollFetches(ctx).EachRecord(func(record *kgo.Record) { received.acceptEvent(t, record.Value) })
	}
	received.waitForObligations(t, "a", "b", "c", "d")
}

func TestCursorFileOfAnotherMemberOrFormatIsRefused(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "cursors.json")
	for _, content := range []string{"", "{}", `{"participant": "bob", "cursors": {"1": 5}}`, `{"participant": "alice", "cursors": {"1":`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := loadPosition(path, 0)
		if kept, _ := os.ReadFile(path); err == nil || string(kept) != content {
			t.Errorf("content=%q has error=%v and is now %q, expected a refusal that keeps it", content, err, kept)
		}
	}
}

func TestKafkaAttemptEndsWhenTheBrokerStopsDuringARequest(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the delivery timeout")
	}
	t.Parallel()
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "events"))
	require.NoError(t, err)
	brokers.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) {
		go brokers.Close()
		return nil, nil, true
	})
	sink, err := relay.NewKafkaSink(relay.KafkaConfig{Brokers: brokers.ListenAddrs(), Topic: "events"})
	require.NoError(t, err)
	results := make(chan error, 1)
	go func() {
		_, err := sink.DeliverEvents(t.Context(), []*pb.FlatEvent{{Id: "1"}})
		results <- err
	}()
	select {
	case err := <-results:
		if err == nil {
			t.Error("DeliverEvents has succeeded, expected an error")
		}
	case <-time.After(2 * time.Minute):
		t.Error("DeliverEvents has not returned, expected an error after its timeout")
	}
}

// recordingSink passes each call's events to its function, and accepts them unless that fails.
type recordingSink func(events []*pb.FlatEvent) error

func (s recordingSink) DeliverEvents(_ context.Context, events []*pb.FlatEvent) (int, error) {
	if err := s(events); err != nil {
		return 0, err
	}
	return len(events), nil
}

func (recordingSink) Close() {}

func TestRestartReportsAStartedEntryThatHasBeenUndone(t *testing.T) {
	t.Parallel()
	f, path := startCluster(t), filepath.Join(t.TempDir(), "cursors.json")
	postDebts(t, f, "a")
	// The copy is what a crash during the delivery leaves.
	copies := make(chan *relay.Position, 1)
	stop := startRelay(t, f, path, 0, recordingSink(func(events []*pb.FlatEvent) error {
		position, err := loadPosition(path, 0)
		if err != nil || position.StartedCursors[1] != events[len(events)-1].Cursor {
			t.Errorf("position=%+v with error=%v, expected the start of the event {%v}", position, err, events[len(events)-1])
		}
		copies <- position
		return nil
	}))
	position := <-copies
	stop()
	// The stream has no event of alice in this entry, as after its loss.
	deposit, err := f.Operator.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "bob", Amount: 1, RequestId: "wire"})
	require.NoError(t, err)
	position.StartedCursors = map[uint32]uint64{1: deposit.Cursor}
	postDebts(t, f, "b")
	sink := recordingSink(func([]*pb.FlatEvent) error { return nil })
	err = relay.Run(apitest.NewTestContext(t), f.NewParticipantClient("alice"), position, sink, slog.New(slog.DiscardHandler))
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, "has undone")
}

func TestFromNowCountsFromTheFirstStart(t *testing.T) {
	t.Parallel()
	f, path, received := startCluster(t), filepath.Join(t.TempDir(), "cursors.json"), &receiver{}
	// The first run ends before its ledger has answered.
	require.NoError(t, apitest.GetError(loadPosition(path, 1)))
	time.Sleep(5 * time.Second)
	postDebts(t, f, "a")
	startRelay(t, f, path, 1, recordingSink(func(events []*pb.FlatEvent) error {
		for _, event := range events {
			received.acceptEvent(t, fmt.Appendf(nil, `{"id": %q, "obligation_id": %q}`, event.Id, event.ObligationId))
		}
		return nil
	}))
	received.waitForObligations(t, "a")
}

func TestLineInAPipeIsDeliveredOnlyOnceItIsRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the unread bytes of a pipe")
	}
	t.Parallel()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	go func() {
		defer reader.Close()
		_, _ = bufio.NewReader(iotest.OneByteReader(reader)).ReadString('\n')
		_, _ = reader.Read(make([]byte, 1))
	}()
	sink := relay.LineSink{Output: writer, ConfirmsLines: true}
	for _, expectedCount := range []int{1, 0} {
		if count, err := sink.DeliverEvents(t.Context(), []*pb.FlatEvent{{}}); count != expectedCount || (err == nil) != (count == 1) {
			t.Errorf("delivered_count=%d with error=%v, expected %d", count, err, expectedCount)
		}
	}
}

func TestWebhookErrorHasNoKey(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	sink, err := relay.NewWebhookSink(server.URL+"/path-key?query-key", secret)
	require.NoError(t, err)
	if _, err := sink.DeliverEvents(t.Context(), []*pb.FlatEvent{{Id: "1"}}); err == nil || strings.Contains(err.Error(), "-key") {
		t.Errorf("error=%v, expected one without the path and the query", err)
	}
}

// deliverToKafka makes up to 10 attempts to deliver events to a topic with configs, and returns the last error.
func deliverToKafka(t *testing.T, configs map[string]string, prepare func(*kfake.Cluster), events []*pb.FlatEvent) error {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1))
	require.NoError(t, err)
	defer brokers.Close()
	require.NoError(t, brokers.CreateTopic("events", 1, configs))
	prepare(brokers)
	sink, err := relay.NewKafkaSink(relay.KafkaConfig{Brokers: brokers.ListenAddrs(), Topic: "events"})
	require.NoError(t, err)
	defer sink.Close()
	for attempt := 0; attempt < 10 && len(events) > 0; attempt++ {
		var deliveredCount int
		deliveredCount, err = sink.DeliverEvents(t.Context(), events)
		events = events[deliveredCount:]
	}
	return err
}

func TestKafkaRecoversFromARefusedProducerID(t *testing.T) {
	t.Parallel()
	require.NoError(t, deliverToKafka(t, nil, func(brokers *kfake.Cluster) {
		brokers.ControlKey(int16(kmsg.InitProducerID), func(request kmsg.Request) (kmsg.Response, error, bool) {
			response := request.ResponseKind().(*kmsg.InitProducerIDResponse)
			response.ErrorCode = kerr.ClusterAuthorizationFailed.Code
			return response, nil, true
		})
	}, []*pb.FlatEvent{{Id: "1"}}))
}

func TestKafkaAdaptsToTheBatchLimitOfATopic(t *testing.T) {
	t.Parallel()
	events := make([]*pb.FlatEvent, 5000)
	for index := range events {
		events[index] = &pb.FlatEvent{Id: rand.Text(), Reference: rand.Text()}
	}
	require.NoError(t, deliverToKafka(t, map[string]string{"max.message.bytes": "20000"}, func(*kfake.Cluster) {}, events))
}

func TestKafkaRefusesACompactedTopic(t *testing.T) {
	t.Parallel()
	err := deliverToKafka(t, map[string]string{"cleanup.policy": "compact"}, func(*kfake.Cluster) {}, []*pb.FlatEvent{{Id: "1"}})
	if err == nil || !strings.Contains(err.Error(), "cleanup.policy=compact") {
		t.Errorf("error=%v, expected a refusal of the policy", err)
	}
}
