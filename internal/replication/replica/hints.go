package replica

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// streamHints is the pb.GroupSubscription.stream of Client.SubscribeHints. It is no stream of the history.
const streamHints = 255

var errStatusNoHints = status.Error(codes.Unavailable, "replica is not a leader with current state, and gives no hints")

// hintSubscription is a subscriber's feed, with the signal of its new requests.
type hintSubscription struct {
	feed  *core.AdmissionFeed
	added chan struct{}
}

// publishAdmissionLocked directly follows each successful core.Core.Submit.
func (n *Node) publishAdmissionLocked(request machine.Request) {
	for _, subscription := range n.hintSubscriptions {
		if subscription.feed.AddRequest(request) {
			wait.NotifyWaiter(subscription.added)
		}
	}
}

// openHintSubscription also returns a channel that is closed at the next change of leadership. subscription may be nil.
func (n *Node) openHintSubscription() (subscription *hintSubscription, leadershipChanged <-chan struct{}) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	if feed := n.core.NewAdmissionFeed(n.readClocks()); feed != nil {
		subscription = &hintSubscription{feed: feed, added: make(chan struct{}, 1)}
		n.hintSubscriptions = append(n.hintSubscriptions, subscription)
	}
	return subscription, n.leadershipChanged
}

func (n *Node) closeHintSubscription(closed *hintSubscription) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	n.hintSubscriptions = slices.DeleteFunc(n.hintSubscriptions, func(other *hintSubscription) bool { return other == closed })
}

// serveHints sends hints until the leader's term ends. A slow subscriber misses hints, and delays nothing.
func (n *Node) serveHints(ctx context.Context, caller Caller, stream pb.GroupService_SubscribeServer) error {
	if caller.Role != machine.RoleFinder || n.config.Hooks.NewPredictor == nil {
		return status.Errorf(codes.PermissionDenied, "%s gives no hints to role=%d", n.config.Group, caller.Role)
	}
	subscription, leadershipChanged := n.openHintSubscription()
	if subscription == nil {
		return errStatusNoHints
	}
	defer n.closeHintSubscription(subscription)
	predictor := n.config.Hooks.NewPredictor()
	for {
		select {
		case <-subscription.added:
		case <-leadershipChanged:
			return errStatusNoHints
		case <-ctx.Done():
			return ctx.Err()
		}
		hints, err := n.predictRecords(subscription.feed, predictor)
		if err != nil {
			return err
		}
		if len(hints) == 0 {
			continue
		}
		batch := &pb.GroupRecordBatch{}
		for _, hint := range hints {
			batch.Records = append(batch.Records, &pb.GroupRecord{Cursor: hint.Cursor, Data: hint.Data})
		}
		if err := stream.Send(batch); err != nil {
			return err
		}
	}
}

func (n *Node) predictRecords(feed *core.AdmissionFeed, predictor machine.Predictor) ([]machine.Hint, error) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.coreMutex.Lock()
	admissions, isOpen := feed.TakeAdmissions(n.readClocks())
	n.coreMutex.Unlock()
	// After a failed entry the state is incomplete.
	if !isOpen || n.ctx.Err() != nil {
		return nil, errStatusNoHints
	}
	return predictor.PredictRecords(admissions, n.store.History.GetReader())
}

// SubscribeHints passes the hints of each leader to handle. It calls onStreamEnd after the last hint of each stream,
// whose entries may then never commit. It returns when ctx ends or a leader refuses the subscription.
func (c *Client) SubscribeHints(ctx context.Context, handle func(machine.Hint), onStreamEnd func()) error {
	return c.runAttempts(ctx, false, func(ctx context.Context, member pb.GroupServiceClient) error {
		defer onStreamEnd()
		stream, err := member.Subscribe(ctx, &pb.GroupSubscription{Stream: streamHints})
		for err == nil {
			var batch *pb.GroupRecordBatch
			batch, err = stream.Recv()
			for _, record := range batch.GetRecords() {
				handle(machine.Hint{Cursor: record.GetCursor(), Data: record.GetData()})
			}
		}
		return err
	})
}
