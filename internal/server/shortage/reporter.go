// Package shortage tells the gateways which nodes are short of memory or disk space, so that they refuse what would grow
// the state before that resource ends. See journal/decisions/resource-shortage.md.
package shortage

import (
	"log/slog"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The resources of pb.ShortageReport.
const (
	ResourceMemory = "memory"
	ResourceDisk   = "disk"
)

// Reporter holds the report of one node, and serves it. It is safe for concurrent use.
type Reporter struct {
	pb.UnimplementedShortageServiceServer
	logger *slog.Logger

	mutex            sync.Mutex
	reasonByResource map[string]string
	// report is never modified. changed is closed when it is replaced.
	report  *pb.ShortageReport
	changed chan struct{}
}

// NewReporter returns the reporter of a node that is short of nothing.
func NewReporter(logger *slog.Logger) *Reporter {
	return &Reporter{logger: logger, reasonByResource: map[string]string{}, report: &pb.ShortageReport{}, changed: make(chan struct{})}
}

// Set begins or continues a shortage of resource, and logs reason at its beginning. An empty reason ends it.
func (r *Reporter) Set(resource, reason string) {
	r.updateReport(func(report *pb.ShortageReport) {
		switch wasShort := r.reasonByResource[resource] != ""; {
		case reason != "":
			if !wasShort {
				r.logger.Warn("the node is short of a resource", "resource", resource, "reason", reason)
			}
			r.reasonByResource[resource] = reason
		case wasShort:
			r.logger.Info("the shortage has ended", "resource", resource)
			delete(r.reasonByResource, resource)
		}
		report.Resources = slices.Sorted(maps.Keys(r.reasonByResource))
	})
}

// GetReasons returns pb.NodeStatus.shortages.
func (r *Reporter) GetReasons() map[string]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.reasonByResource)
}

// updateReport passes a copy of the report to change, under r.mutex.
func (r *Reporter) updateReport(change func(*pb.ShortageReport)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := proto.CloneOf(r.report)
	if change(report); !proto.Equal(report, r.report) {
		close(r.changed)
		r.report, r.changed = report, make(chan struct{})
	}
}

func (r *Reporter) getReport() (report *pb.ShortageReport, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report, r.changed
}

// WatchShortage implements pb.ShortageServiceServer.
func (r *Reporter) WatchShortage(_ *pb.WatchShortageRequest, stream grpc.ServerStreamingServer[pb.ShortageReport]) error {
	if err := auth.RequireRole(stream.Context(), config.RoleGateway); err != nil {
		return err
	}
	for {
		report, changed := r.getReport()
		if err := stream.Send(report); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-stream.Context().Done():
			return nil
		}
	}
}
