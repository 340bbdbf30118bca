package cli

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestClusterStatusShowsTheExclusionsOfTheLatestLog(t *testing.T) {
	var nodes []config.Node
	for index := range uint32(6) {
		id := config.NodeID{Role: config.RoleLedger, Group: 1 + index/3, Member: 1 + index%3}
		nodes = append(nodes, config.Node{ID: id})
	}
	rows, _ := buildNodeRows(nodes, map[config.NodeID]*pb.NodeStatus{
		nodes[0].ID: {CommitIndex: 9, BlockedMemberIds: []uint64{3}, Leader: true},
		nodes[1].ID: {CommitIndex: 9},
		nodes[3].ID: {CommitIndex: 20, Leader: true},
		nodes[4].ID: {CommitIndex: 5, BlockedMemberIds: []uint64{3}},
		nodes[5].ID: {CommitIndex: 20},
	})
	var table strings.Builder
	writeNodeRows(&table, rows)
	lines := strings.Split(table.String(), "\n")[1:]
	expectedStates := []string{"ready, leader", "ready", "unreachable, excluded", "ready, leader", "ready", "ready"}
	for index, expected := range expectedStates {
		if !strings.HasSuffix(lines[index], "\t"+expected) {
			t.Errorf("row = %q, expected state=%q", lines[index], expected)
		}
	}
}
