package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/usage"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// The first and the last pass replay the same firstReaderCount members, and the one between up to laterReaderCount.
	firstReaderCount  = 200
	laterReaderCount  = 50_000
	concurrentReplays = 64
	// historyLedger is the busiest ledger.
	historyLedger = 1
)

var errCaughtUp = errors.New("the stream has reached the tip")

// executeMemberHistory replays the load, and then reads random members' events from genesis.
func executeMemberHistory(ctx context.Context, s *session) error {
	day, err := s.load.createDay(s.Settings)
	if err != nil {
		return err
	}
	parameters := s.load.Parameters
	parameters.LedgerCount = s.Settings.LedgerCount
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	names := slices.Clone(generator.GetNames())
	rand.New(rand.NewPCG(parameters.Seed, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	_, err = s.Replay(ctx, s.name, day, replay.Options{After: func(ctx context.Context, local *cluster.Local) error {
		first := names[:min(len(names), firstReaderCount)]
		firstDigest, firstError := s.measureReplays(ctx, local, "first readers", first)
		_, laterError := s.measureReplays(ctx, local, "many readers", names[:min(len(names), laterReaderCount)])
		lastDigest, lastError := s.measureReplays(ctx, local, "first readers again", first)
		s.AddCheck(firstDigest == lastDigest, "a repeated replay has the same events", "digests %x and %x", firstDigest, lastDigest)
		return errors.Join(firstError, laterError, lastError)
	}})
	return err
}

// measureReplays adds the figures of one pass, and returns a digest of its events. The CPU time is that of all ledger
// replicas, with their idle work.
func (s *session) measureReplays(ctx context.Context, local *cluster.Local, name string, members []string) (uint64, error) {
	clientConfig, err := local.NewClientConfig()
	if err != nil {
		return 0, err
	}
	api, err := client.New(clientConfig)
	if err != nil {
		return 0, err
	}
	defer api.Close()
	meter := usage.StartMeter(ctx, local.Access)
	defer meter.Stop()
	var eventCount, digest atomic.Uint64
	replays, replayCtx := errgroup.WithContext(ctx)
	replays.SetLimit(concurrentReplays)
	for _, member := range members {
		replays.Go(func() error {
			events := xxhash.New()
			request := &pb.StreamParticipantEventsRequest{Participant: member, Ledgers: []uint32{historyLedger}}
			err := api.FollowParticipant(replayCtx, request, func(batch *pb.LedgerEventBatch) error {
				if len(batch.Events) == 0 {
					return errCaughtUp
				}
				eventCount.Add(uint64(len(batch.Events)))
				_, err := events.Write(pb.Encode(batch))
				return err
			})
			if !errors.Is(err, errCaughtUp) {
				return fmt.Errorf("replay participant=%q: %w", member, err)
			}
			digest.Add(events.Sum64())
			return nil
		})
	}
	if err := replays.Wait(); err != nil {
		return 0, err
	}
	report, count := meter.GetUsage(ctx), float64(max(eventCount.Load(), 1))
	s.AddFigure(name+": events", count, "")
	s.AddFigure(name+": duration", report.Elapsed.Seconds(), "s")
	s.AddFigure(name+": ledgers' CPU for each event",
		report.ByRole[config.RoleLedger].CPUSeconds*float64(time.Second/time.Microsecond)/count, "us")
	return digest.Load(), nil
}
