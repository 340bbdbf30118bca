package repair

import (
	"context"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
)

// deletionInterval limits the calls for retired data that stays, as after an accepted loss.
const deletionInterval = 10 * time.Second

// permitDeletions tells the machines with expired data which groups do not need it.
func (c *Controller) permitDeletions(ctx context.Context, view *machines.View) error {
	hosts := slices.DeleteFunc(view.State.ListHosts(), func(host string) bool { return !view.Statuses[host].GetHasExpiredData() })
	if len(hosts) == 0 || time.Since(c.deletionPermittedAt) < deletionInterval {
		return nil
	}
	c.deletionPermittedAt = time.Now()
	nodes, err := c.getNodeStatuses(ctx, view.State)
	if err != nil {
		return err
	}
	return c.client.SendIntactGroups(ctx, view.State, hosts, observation{View: view, nodes: nodes}.listIntactGroups())
}

// listIntactGroups returns the groups that have every confirmed write on all their present replicas, and in their log
// archive. After an accepted loss, any old directory may be the last copy of a lost write.
func (o observation) listIntactGroups() (names []string) {
	for _, group := range o.State.Cluster.Settings.ListGroups() {
		nodes := o.State.Cluster.ListNodes(group.Role, group.Group)
		if archive, hasArchive := o.State.Cluster.Settings.GetArchiveID(group); hasArchive {
			nodes = append(nodes, config.Node{ID: archive})
		}
		if !slices.ContainsFunc(nodes, func(node config.Node) bool {
			status, name := o.nodes[node.ID], node.ID.String()
			return status == nil || status.NotReadyReason != "" || len(status.AcceptedLosses) > 0 || status.Archive.GetDetachmentReason() != "" ||
				o.State.Replacements[name] != nil || o.State.Moves[name] != nil
		}) {
			names = append(names, group.GetGroupName())
		}
	}
	return names
}
