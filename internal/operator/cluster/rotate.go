package cluster

import (
	"context"
	"fmt"

	"github.com/cervane/cervane/internal/server/auth"
)

// AuthorityStep is one step of replacing the certificate authority.
type AuthorityStep string

// The steps run in this order.
const (
	// AuthorityKeep only renews the nodes' certificates.
	AuthorityKeep AuthorityStep = ""
	// AuthorityAdd makes the nodes trust a new authority as well.
	AuthorityAdd AuthorityStep = "add"
	// AuthoritySwitch signs the certificates with the new authority.
	AuthoritySwitch AuthorityStep = "switch"
	// AuthorityRemove ends the trust in the old authority.
	AuthorityRemove AuthorityStep = "remove"
)

// RotateCredentials writes a new key and certificate for every node and for the
// admin. A node loads them within a second of their arrival on its machine.
func (a *Access) RotateCredentials(ctx context.Context, step AuthorityStep, replaceTokenKey bool) error {
	directory := a.layout.getOperatorCredentials()
	authority, err := auth.LoadAuthority(directory)
	if err != nil {
		return err
	}
	if err := a.advanceAuthority(ctx, authority, step); err != nil {
		return err
	}
	if replaceTokenKey {
		if err := auth.CreateTokenKeys(directory); err != nil {
			return err
		}
	}
	if err := authority.RenewAdminCredentials(); err != nil {
		return err
	}
	if err := a.layout.issueNodeCredentials(authority, a.Config.Nodes...); err != nil {
		return err
	}
	return a.credentials.Reload()
}

func (a *Access) advanceAuthority(ctx context.Context, authority *auth.Authority, step AuthorityStep) error {
	var advance func() error
	switch step {
	case AuthorityKeep:
		return nil
	case AuthorityAdd:
		return authority.AddSuccessor()
	case AuthoritySwitch:
		advance = authority.SwitchToSuccessor
	case AuthorityRemove:
		advance = authority.RemovePredecessors
	default:
		return fmt.Errorf("authority step %q: expected %s, %s or %s", step, AuthorityAdd, AuthoritySwitch, AuthorityRemove)
	}
	// A node that missed the previous step would be cut off by this one.
	if err := a.CheckCredentialsLoaded(ctx); err != nil {
		return fmt.Errorf("the previous step is not complete: %w", err)
	}
	return advance()
}

// CheckCredentialsLoaded reports an error unless every node runs with the
// credentials that were last written for it.
func (a *Access) CheckCredentialsLoaded(ctx context.Context) error {
	statuses := a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs())
	for _, node := range a.Config.Nodes {
		directory := a.layout.getNodeCredentials(node)
		expected, err := auth.LoadCredentials(directory)
		switch {
		case err != nil:
			return err
		case statuses[node.ID] == nil:
			return fmt.Errorf("node %s does not answer", node.ID)
		case statuses[node.ID].CredentialsFingerprint != expected.GetFingerprint():
			return fmt.Errorf("node %s has not loaded the files in %s", node.ID, directory)
		}
	}
	return nil
}
