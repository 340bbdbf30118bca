package replica

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// restartWithGaps restarts every member with its element of gaps in its marker.
func (g *testGroup) restartWithGaps(gaps [][]*pb.RestartGap, configure func(*Config)) {
	for index, member := range g.members {
		g.killMember(member)
		node := &Node{config: Config{Directory: member.directory, FS: vfs.Default}}
		node.replaceMarker(&pb.WitnessReport{UncheckedGaps: gaps[index]})
	}
	g.configure = configure
	g.restartAllMembers()
}

func TestLateWitnessIsAskedAfterACrashBeforeTheGapIsComplete(t *testing.T) {
	g := startGroup(t, nil)
	g.addKey("first")
	// runGapChecks calls ListWitnesses for earlierGap, and stores no complete gap while that call blocks.
	earlierGap, unblocked := &pb.RestartGap{EndMs: 1}, make(chan struct{})
	unblockChecks := sync.OnceFunc(func() { close(unblocked) })
	defer unblockChecks()
	g.restartWithGaps([][]*pb.RestartGap{{earlierGap}, {earlierGap}, {earlierGap}}, func(config *Config) {
		config.ListWitnesses = func() []Witness { <-unblocked; return nil }
		config.QueryWitnesses = func(context.Context) (*pb.WitnessReport, []Witness) {
			return &pb.WitnessReport{}, []Witness{func(context.Context, *pb.WitnessQuery) (*pb.WitnessReport, error) {
				return nil, errors.New("the witness is unreachable")
			}}
		}
	})
	g.addKey("second")
	var gapsAtCrash [][]*pb.RestartGap
	for _, member := range g.members {
		gaps := member.node.readMarker().UncheckedGaps
		gapsAtCrash = append(gapsAtCrash, slices.DeleteFunc(gaps, func(gap *pb.RestartGap) bool { return gap.EndMs == earlierGap.EndMs }))
	}
	unblockChecks()

	var queriedTimeMS atomic.Int64
	g.restartWithGaps(gapsAtCrash, func(config *Config) {
		config.QueryWitnesses = func(context.Context) (*pb.WitnessReport, []Witness) { return &pb.WitnessReport{}, nil }
		config.ListWitnesses = func() []Witness {
			return []Witness{func(_ context.Context, query *pb.WitnessQuery) (*pb.WitnessReport, error) {
				queriedTimeMS.Store(query.RestartTimeMs)
				return &pb.WitnessReport{}, nil
			}}
		}
	})
	waitUntil(t, "a query about the start before the crash", func() bool { return queriedTimeMS.Load() != 0 })
	for _, member := range g.members {
		waitUntil(t, "a marker without gaps", func() bool { return len(member.node.readMarker().UncheckedGaps) == 0 })
	}
	g.addKey("third")
}

func TestGenesisGapIsStoredWithoutEndingThePermit(t *testing.T) {
	g := startGroup(t, nil)
	g.addKey("key")
	stopped := g.members[0].node
	g.killMember(g.members[0])
	// node has ended its survey under a permit, and has no marker.
	config := stopped.config
	config.Directory, config.FS = filepath.Join(t.TempDir(), "replica"), vfs.Default
	node := &Node{config: config, core: stopped.core, startedAt: stopped.startedAt, silentWitnesses: make([]Witness, 1)}
	node.storeOpenGap()
	for _, expectsMarker := range []bool{false, true} {
		restarted := &Node{config: config}
		if gaps := restarted.readMarker().UncheckedGaps; len(gaps) != 1 || restarted.hasMarker() != expectsMarker {
			t.Fatalf("gaps = %v and has_marker=%t, expected one gap and %t", gaps, restarted.hasMarker(), expectsMarker)
		}
		restarted.writeMarker()
	}
}
