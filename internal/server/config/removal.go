package config

import (
	"fmt"
	"slices"
	"strings"
)

func (s Settings) isRemoved(id NodeID) bool {
	return s.RemovedNodes != "" && slices.Contains(strings.Split(s.RemovedNodes, ","), id.String())
}

// RemoveNode takes a gateway or a finder out of the cluster. Its number is not used again.
func (c *Cluster) RemoveNode(id NodeID) error {
	if id.Role != RoleGateway && id.Role != RoleFinder {
		return fmt.Errorf("node %s: expected a gateway or a finder", id)
	}
	if c.Settings.isRemoved(id) {
		return nil
	}
	if _, err := c.GetNode(id); err != nil {
		return err
	}
	if len(c.ListNodes(id.Role, 0)) == 1 {
		return fmt.Errorf("node %s is the only %s; add another first", id, id.Role)
	}
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node Node) bool { return node.ID == id })
	c.Settings.RemovedNodes = strings.TrimPrefix(c.Settings.RemovedNodes+","+id.String(), ",")
	return nil
}
