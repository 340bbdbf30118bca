package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	invoiceWriterCount = 4
	// maxUnansweredWrites is for each writer.
	maxUnansweredWrites = 20_000
	statusPollInterval  = 20 * time.Millisecond
	// maxTimeStep is below the interval that a group takes for an outage, in which nothing expires.
	maxTimeStep = 58 * time.Minute
	bytesPerMiB = 1 << 20
)

// invoiceCluster is a fresh cluster whose days a case lets pass.
type invoiceCluster struct {
	*session
	invoiceSource
	local *cluster.Local
	api   *client.Client
	shard *groupclient.Shard
	// replica and finder are the nodes that are measured.
	replica, finder config.Node
	faults          *pb.FaultState
}

// withInvoiceCluster gives each member balance, in minor units, and calls use.
func (s *session) withInvoiceCluster(ctx context.Context, balance int64, use func(*invoiceCluster) error) error {
	if s.load.InvoiceCount < 1 || s.load.ParticipantCount < 2 || s.Settings.FinderCount < 1 {
		return fmt.Errorf("invoices=%d, participants=%d and finder_count=%d, expected at least 1, 2 and 1",
			s.load.InvoiceCount, s.load.ParticipantCount, s.Settings.FinderCount)
	}
	return s.WithFaultyCluster(ctx, func(local *cluster.Local) error {
		c := &invoiceCluster{
			session: s, invoiceSource: invoiceSource{seed: s.load.Seed, memberCount: s.load.ParticipantCount}, local: local,
			replica: local.Config.ListNodes(config.RoleLedger, invoiceLedger)[0], finder: local.Config.ListNodes(config.RoleFinder, 0)[0],
			faults: &pb.FaultState{}, shard: local.NewShardClient(1),
		}
		defer c.shard.Close()
		clientConfig, err := local.NewClientConfig()
		if err != nil {
			return err
		}
		if c.api, err = client.New(clientConfig); err != nil {
			return err
		}
		defer c.api.Close()
		if _, err := c.sendWrites(ctx, 0, c.memberCount, func(number int) *pb.Write {
			request := &pb.FundsRequest{Ledger: invoiceLedger, Participant: formatMember(number), Amount: balance, RequestId: strconv.Itoa(number)}
			return &pb.Write{Kind: &pb.Write_Deposit{Deposit: request}}
		}); err != nil {
			return err
		}
		err = use(c)
		s.AddCheck(len(local.GetCrashes()) == 0, "no node crashes", "crashes=%v", local.GetCrashes())
		return err
	})
}

// sendWrites sends count writes from the index first on, and fails if one is rejected.
func (c *invoiceCluster) sendWrites(ctx context.Context, first, count int, create func(index int) *pb.Write) (duplicateCount int, err error) {
	var duplicates atomic.Int64
	var rejection atomic.Pointer[pb.Error]
	countResult := func(result *pb.WriteResult) {
		if result.Error != nil {
			rejection.Store(result.Error)
		} else if result.Duplicate {
			duplicates.Add(1)
		}
	}
	var writers errgroup.Group
	for offset := range invoiceWriterCount {
		writers.Go(func() error {
			writer := c.api.NewWriter(client.PipelineOptions{MaxInFlight: maxUnansweredWrites})
			defer writer.Close()
			// Adjacent writes stay together, so that both debts of a pair arrive at once.
			for index := first; index < first+count && rejection.Load() == nil; index++ {
				if index/2%invoiceWriterCount != offset {
					continue
				}
				if err := writer.Send(ctx, create(index), countResult); err != nil {
					return err
				}
			}
			return writer.Flush(ctx)
		})
	}
	if err = writers.Wait(); err == nil && rejection.Load() != nil {
		err = rejection.Load()
	}
	return int(duplicates.Load()), err
}

func wrapPost(post *pb.PostObligationRequest) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Post{Post: post}}
}

// measureLedgerCPU returns the microseconds of c.replica's CPU time during run, for each of count.
func (c *invoiceCluster) measureLedgerCPU(ctx context.Context, count int, run func() error) (float64, error) {
	ids := []config.NodeID{c.replica.ID}
	before := c.local.GetNodeStatuses(ctx, ids)[c.replica.ID]
	err := run()
	after := c.local.GetNodeStatuses(ctx, ids)[c.replica.ID]
	if err == nil && (before == nil || after == nil) {
		err = fmt.Errorf("node=%s has not reported its CPU time", c.replica.ID)
	}
	return (after.GetCpuSeconds() - before.GetCpuSeconds()) * 1e6 / float64(count), err
}

// waitForStatus returns the first status of the cluster that isReached accepts.
func (c *invoiceCluster) waitForStatus(ctx context.Context, isReached func(*pb.ClusterStatus) bool) (*pb.ClusterStatus, error) {
	for {
		status, err := c.api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
		if err != nil || getLedgerStatus(status) != nil && isReached(status) {
			return status, err
		}
		if err := wait.SleepFor(ctx, statusPollInterval); err != nil {
			return nil, err
		}
	}
}

func getLedgerStatus(status *pb.ClusterStatus) *pb.LedgerStatus {
	return status.Ledgers[invoiceLedger-1].Status
}

func (c *invoiceCluster) readLedgerStatus(ctx context.Context) (*pb.LedgerStatus, error) {
	status, err := c.waitForStatus(ctx, func(*pb.ClusterStatus) bool { return true })
	if err != nil {
		return nil, err
	}
	return getLedgerStatus(status), nil
}

// waitUntilNetted returns when the ledger has at most deferredCount debts on disk, and no cycle of the others is left.
func (c *invoiceCluster) waitUntilNetted(ctx context.Context, deferredCount int) (*pb.LedgerStatus, error) {
	status, err := c.waitForStatus(ctx, func(status *pb.ClusterStatus) bool {
		return getLedgerStatus(status).DeferredObligationCount <= uint64(deferredCount)
	})
	if err != nil {
		return nil, err
	}
	cursor := getLedgerStatus(status).Cursor
	if _, err = c.waitForStatus(ctx, func(status *pb.ClusterStatus) bool {
		return slices.ContainsFunc(status.Finders, func(finder *pb.FinderInfo) bool {
			return finder.Status.GetIdle() && finder.Status.Ledgers[invoiceLedger-1].Cursor >= cursor
		})
	}); err != nil {
		return nil, err
	}
	return c.readLedgerStatus(ctx)
}

// advanceTime moves every group's time to targetMS, in steps of at most maxStep. No cycle may be in flight.
func (c *invoiceCluster) advanceTime(ctx context.Context, targetMS int64, maxStep time.Duration) error {
	status, err := c.readLedgerStatus(ctx)
	for timeMS := status.GetTimeMs(); err == nil && timeMS < targetMS; {
		stepMS := min(targetMS-timeMS, maxStep.Milliseconds())
		c.faults = &pb.FaultState{TimeShiftMs: c.faults.TimeShiftMs + stepMS, Sequence: c.faults.Sequence + 1}
		for _, node := range c.local.Config.Nodes {
			err = errors.Join(err, c.local.SetFaultState(ctx, node.ID, c.faults))
		}
		if err == nil {
			timeMS, err = c.waitForTime(ctx, timeMS+stepMS)
		}
	}
	return err
}

// waitForTime returns the ledger's time once that and the first shard's have reached minTimeMS.
func (c *invoiceCluster) waitForTime(ctx context.Context, minTimeMS int64) (int64, error) {
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}}
	status, err := c.waitForStatus(ctx, func(status *pb.ClusterStatus) bool {
		result, rejection := c.shard.ExecuteQuery(ctx, query)
		return rejection == nil && min(result.TimeMs, getLedgerStatus(status).TimeMs) >= minTimeMS
	})
	if err != nil {
		return 0, err
	}
	return getLedgerStatus(status).TimeMs, nil
}

// startNextDate moves the time to the start of the next date, which it returns, so that a case crosses no midnight unasked.
func (c *invoiceCluster) startNextDate(ctx context.Context) (uint32, error) {
	status, err := c.readLedgerStatus(ctx)
	if err != nil {
		return 0, err
	}
	date := status.TimeMs/swap.DayMS + 1
	return uint32(date), c.advanceTime(ctx, date*swap.DayMS, 24*time.Hour)
}

var heapBytesPattern = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// readLiveHeapBytes makes node collect its garbage.
func readLiveHeapBytes(ctx context.Context, node config.Node) (heapBytes float64, err error) {
	// The second collection frees the pools.
	for range 2 {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MetricsAddress+"/debug/pprof/heap?gc=1&debug=1", nil)
		if err != nil {
			return 0, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		profile, err := io.ReadAll(response.Body)
		match := heapBytesPattern.FindSubmatch(profile)
		if err := errors.Join(err, response.Body.Close()); err != nil || match == nil {
			return 0, fmt.Errorf("read the heap profile of node=%s, which has status=%q: %w", node.ID, response.Status, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		heapBytes, _ = strconv.ParseFloat(string(match[1]), 64) // The pattern matches only digits.
	}
	return heapBytes, nil
}

// footprint describes c.replica and c.finder at one time. diskBytes leaves out the Raft log, which is bounded.
type footprint struct{ heapBytes, finderHeapBytes, diskBytes float64 }

func (c *invoiceCluster) readFootprint(ctx context.Context) (result footprint, err error) {
	var ledgerError, finderError error
	result.heapBytes, ledgerError = readLiveHeapBytes(ctx, c.replica)
	result.finderHeapBytes, finderError = readLiveHeapBytes(ctx, c.finder)
	err = filepath.WalkDir(c.local.GetDataDirectory(c.replica.ID), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".data" {
			return err
		}
		// A merge may have removed the file.
		if info, err := entry.Info(); err == nil {
			result.diskBytes += float64(info.Size())
		}
		return nil
	})
	return result, errors.Join(ledgerError, finderError, err)
}

func (c *invoiceCluster) closeDay(ctx context.Context, date uint32) (time.Duration, error) {
	startTime := time.Now()
	_, err := c.api.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: swap.FormatDate(date), PayDue: true})
	return time.Since(startTime), err
}
