package cluster

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reloadTimeout is several times the interval at which a node reads its files.
const reloadTimeout = 5 * time.Second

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

// loadAdminCredentials renews the admin's certificate if it is invalid, as it is
// after its expiry, and the directory holds the authority's key.
func loadAdminCredentials(directory string) (*auth.Credentials, error) {
	credentials, loadErr := auth.LoadCredentials(directory)
	if loadErr == nil {
		return credentials, nil
	}
	authority, err := auth.LoadAuthority(directory)
	if err != nil {
		return nil, loadErr
	}
	if authority.IsExpired() {
		return nil, fmt.Errorf(`the authority has expired; replace it with "cervane cluster rotate": %w`, loadErr)
	}
	if err := authority.RenewAdminCredentials(); err != nil {
		return nil, errors.Join(loadErr, err)
	}
	return auth.LoadCredentials(directory)
}

// replacementMarkerName is a file among the operator's credentials. It exists from the replacement of an expired
// authority until RotateCredentials has finished.
const replacementMarkerName = "authority-replaced"

func (l layout) getReplacementMarkerPath() string {
	return filepath.Join(l.getOperatorCredentials(), replacementMarkerName)
}

func (l layout) hasReplacementMarker() bool {
	_, err := os.Stat(l.getReplacementMarkerPath())
	return err == nil
}

// ReplaceExpiredAuthority makes a cluster whose authority has expired accessible
// to Open. The caller then renews the nodes' certificates with RotateCredentials.
// Until that has finished, a repetition also sets isReplaced.
func ReplaceExpiredAuthority(path string) (isReplaced bool, err error) {
	layout := locateLayout(path)
	authority, err := auth.LoadAuthority(layout.getOperatorCredentials())
	if err == nil && authority.IsExpired() {
		err = atomicfile.Write(layout.getReplacementMarkerPath(), nil)
	}
	if err != nil {
		return false, err
	}
	_, err = authority.ReplaceIfExpired()
	return err == nil && layout.hasReplacementMarker(), err
}

// GetCertificateExpiry returns when the certificates that were last written expire.
func (a *Access) GetCertificateExpiry() time.Time { return a.credentials.GetExpiry() }

// RotateCredentials writes a new key and certificate for every node and for the
// admin. A node loads them within a second of their arrival on its machine.
func (a *Access) RotateCredentials(ctx context.Context, step AuthorityStep, replaceTokenKey bool) error {
	directory := a.layout.getOperatorCredentials()
	authority, err := auth.LoadAuthority(directory)
	if err != nil {
		return err
	}
	if !replaceTokenKey {
		if err := checkTokenKeyPair(directory); err != nil {
			return err
		}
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
	if err := a.credentials.Reload(); err != nil {
		return err
	}
	if !a.layout.hasHosts() {
		a.waitForLocalReload(ctx)
	}
	if err := os.Remove(a.layout.getReplacementMarkerPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkTokenKeyPair fails if a replacement of the token keys in directory has written only one of the two files.
func checkTokenKeyPair(directory string) error {
	issuer, issuerErr := auth.LoadTokenIssuer(directory)
	verifier, verifierErr := auth.LoadTokenVerifier(directory)
	if err := errors.Join(issuerErr, verifierErr); err != nil {
		return err
	}
	token, _, err := issuer.IssueToken(auth.ScopeOperator, auth.AdminID.String(), toolTokenLifetime)
	if err != nil {
		return err
	}
	if _, err := verifier.VerifySignature(token); err != nil {
		return fmt.Errorf(`the token keys in %s do not match: %w; run "cervane cluster rotate --token-key"`, directory, err)
	}
	return nil
}

// waitForLocalReload lets the operator's next command find the new keys in use.
// It ignores the nodes that do not answer, which load them when they start.
func (a *Access) waitForLocalReload(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	for {
		statuses := a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs())
		isPending := slices.ContainsFunc(a.Config.Nodes, func(node config.Node) bool {
			return statuses[node.ID] != nil && a.checkNodeCredentials(node, statuses[node.ID]) != nil
		})
		if !isPending || !wait.SleepUnlessDone(ctx, pollInterval) {
			return
		}
	}
}

// countAuthorities counts the certificates in the bundle at path.
func countAuthorities(path string) (totalCount, unexpiredCount int, err error) {
	bundle, err := os.ReadFile(path)
	if err != nil {
		return 0, 0, err
	}
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return 0, 0, fmt.Errorf("%s: %w", path, err)
		}
		totalCount++
		if !time.Now().After(certificate.NotAfter) {
			unexpiredCount++
		}
	}
	return totalCount, unexpiredCount, nil
}

// advanceAuthority applies step to the operator's files. If they already reflect it, the step is a repetition. That
// is equivalent to AuthorityKeep, so the nodes need not have loaded the files of the interrupted run.
func (a *Access) advanceAuthority(ctx context.Context, authority *auth.Authority, step AuthorityStep) error {
	totalCount, unexpiredCount, err := countAuthorities(a.GetCAFile())
	if err != nil {
		return err
	}
	successorErr := authority.CheckSuccessorTrusted(a.layout.getOperatorCredentials())
	isOnlySignerValid := unexpiredCount == 1 && !authority.IsExpired()
	if isOnlySignerValid && successorErr == nil {
		// The successor is the signer: an interrupted switch has not deleted its key file, which AddSuccessor would reuse.
		if err := authority.SwitchToSuccessor(); err != nil {
			return err
		}
		successorErr = fs.ErrNotExist
	}
	var advance func() error
	switch step {
	case AuthorityKeep:
		return nil
	case AuthorityAdd:
		return authority.AddSuccessor()
	case AuthoritySwitch:
		// Without a successor, a second authority is the signer's predecessor.
		if (totalCount > 1 || a.layout.hasReplacementMarker()) && errors.Is(successorErr, fs.ErrNotExist) {
			return nil
		}
		advance = func() error { return a.switchToSuccessor(authority) }
	case AuthorityRemove:
		if isOnlySignerValid {
			return authority.RemovePredecessors()
		}
		advance = func() error { return a.removePredecessors(authority) }
	default:
		return fmt.Errorf("authority step %q: expected %s, %s or %s",
			step, AuthorityAdd, AuthoritySwitch, AuthorityRemove)
	}
	// A node that missed the previous step would be cut off by this one.
	if err := a.CheckCredentialsLoaded(ctx); err != nil {
		return fmt.Errorf("the previous step is not complete: %w", err)
	}
	return advance()
}

// switchToSuccessor refuses to follow an addition that ended before it had written every bundle.
func (a *Access) switchToSuccessor(authority *auth.Authority) error {
	directories := []string{a.layout.getOperatorCredentials()}
	for _, node := range a.Config.Nodes {
		directories = append(directories, a.layout.getNodeCredentials(node))
	}
	for _, directory := range directories {
		if err := authority.CheckSuccessorTrusted(directory); err != nil {
			return fmt.Errorf(`the previous step is not complete: %w; run "cervane cluster rotate --authority add"`, err)
		}
	}
	return authority.SwitchToSuccessor()
}

// removePredecessors refuses to follow a switch that ended before it had written every node's certificate.
func (a *Access) removePredecessors(authority *auth.Authority) error {
	for _, node := range a.Config.Nodes {
		if err := authority.CheckIssued(a.layout.getNodeCredentials(node)); err != nil {
			return fmt.Errorf(`the previous step is not complete: %w; complete it with "cervane cluster rotate"`, err)
		}
	}
	return authority.RemovePredecessors()
}

// CheckCredentialsLoaded reports an error unless every node runs with the
// credentials that were last written for it.
func (a *Access) CheckCredentialsLoaded(ctx context.Context) error {
	statuses := a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs())
	for _, node := range a.Config.Nodes {
		if err := a.checkNodeCredentials(node, statuses[node.ID]); err != nil {
			return err
		}
	}
	return nil
}

func (a *Access) checkNodeCredentials(node config.Node, status *pb.NodeStatus) error {
	directory := a.layout.getNodeCredentials(node)
	expected, err := auth.LoadCredentials(directory)
	switch {
	case err != nil:
		return err
	case status == nil:
		return fmt.Errorf("node %s does not answer", node.ID)
	case status.CredentialsFingerprint != expected.GetFingerprint():
		return fmt.Errorf("node %s has not loaded the files in %s", node.ID, directory)
	}
	return nil
}
