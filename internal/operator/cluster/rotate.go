package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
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
		err = errors.Join(authority.SaveSigner(filepath.Join(layout.getOperatorCredentials(), machines.ExpiredAuthorityDirectoryName)),
			atomicfile.Write(layout.getReplacementMarkerPath(), nil))
	}
	if err != nil {
		return false, err
	}
	_, err = authority.ReplaceIfExpired()
	return err == nil && layout.hasReplacementMarker(), err
}

// GetCertificateExpiry returns when the certificates that were last written expire.
func (a *Access) GetCertificateExpiry() time.Time { return a.credentials.GetExpiry() }

// RotateCredentials gives every node and the admin a new key and certificate. A node loads them within a second, or
// when its machine returns.
func (a *Access) RotateCredentials(ctx context.Context, step AuthorityStep, replaceTokenKey bool) error {
	directory := a.layout.getOperatorCredentials()
	authority, err := auth.LoadAuthority(directory)
	if err != nil {
		return err
	}
	if !a.IsLocal() {
		if err := a.checkRotatable(ctx, replaceTokenKey); err != nil {
			return err
		}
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
	if err := a.renewNodeCredentials(ctx, authority, step, replaceTokenKey); err != nil {
		return err
	}
	if err := a.credentials.Reload(); err != nil {
		return err
	}
	a.waitForReload(ctx)
	if err := atomicfile.Remove(a.layout.getReplacementMarkerPath()); err != nil || a.IsLocal() || !replaceTokenKey {
		return err
	}
	return a.checkTokenKeyDelivered(ctx)
}

func (a *Access) checkTokenKeyDelivered(ctx context.Context) error {
	view, err := a.deliverState(ctx)
	if err != nil {
		return err
	}
	for _, gateway := range view.State.Cluster.ListNodes(config.RoleGateway, 0) {
		if host := gateway.GetHost(); view.State.HasJoined(host) && view.CheckDelivered(host) != nil {
			return fmt.Errorf(`the token key is replaced, but %s accepts the old one until "cervane machine sync" succeeds: %w`,
				gateway.ID, view.CheckDelivered(host))
		}
	}
	return nil
}

// checkRotatable keeps a rotation from changing the operator's keys if the machines could not learn of that, or if
// it would bring back keys that another copy of the operator's directory has replaced.
func (a *Access) checkRotatable(ctx context.Context, replaceTokenKey bool) error {
	view, err := a.machines.RefreshState(ctx)
	if err != nil {
		return err
	}
	keptNames := []string{auth.CAFileName, auth.AuthorityFileName}
	if !replaceTokenKey {
		keptNames = append(keptNames, auth.TokenFileNames...)
	}
	return cmp.Or(view.State.CheckAdopted(), view.State.CheckNotRetired(a.layout.getOperatorCredentials(), keptNames...), view.CheckVoterMajority())
}

func (a *Access) renewNodeCredentials(ctx context.Context, authority *auth.Authority, step AuthorityStep, replaceTokenKey bool) error {
	if a.IsLocal() {
		return a.layout.issueNodeCredentials(authority, a.Config.Nodes...)
	}
	description := fmt.Sprintf("rotated the certificates, with authority=%q and token_key=%t", step, replaceTokenKey)
	return a.changeState(ctx, description, func(next *machines.State) error {
		next.RotationCount++
		return next.PublishCredentials(a.layout.getOperatorCredentials())
	})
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

// waitForReload lets the operator's next command find the new keys in use.
// It ignores the nodes that do not answer, which load them when they start.
func (a *Access) waitForReload(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	expected, _ := a.listFingerprints(ctx)
	for ids := slices.Collect(maps.Keys(expected)); ; {
		isPending := false
		for id, status := range a.GetNodeStatuses(ctx, ids) {
			isPending = isPending || status.CredentialsFingerprint != expected[id]
		}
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
	certificates, err := auth.ParseAuthorities(bundle)
	if err != nil {
		return 0, 0, fmt.Errorf("%s: %w", path, err)
	}
	for _, certificate := range certificates {
		if !time.Now().After(certificate.NotAfter) {
			unexpiredCount++
		}
	}
	return len(certificates), unexpiredCount, nil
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
	for _, directory := range append(directories, a.listLocalCredentials()...) {
		if err := authority.CheckSuccessorTrusted(directory); err != nil {
			return fmt.Errorf(`the previous step is not complete: %w; run "cervane cluster rotate --authority add"`, err)
		}
	}
	return authority.SwitchToSuccessor()
}

// removePredecessors refuses to follow a switch that ended before it had written every node's certificate.
func (a *Access) removePredecessors(authority *auth.Authority) error {
	for _, directory := range a.listLocalCredentials() {
		if err := authority.CheckIssued(directory); err != nil {
			return fmt.Errorf(`the previous step is not complete: %w; complete it with "cervane cluster rotate"`, err)
		}
	}
	return authority.RemovePredecessors()
}

// listLocalCredentials returns the nodes' credentials directories that are in the operator's directory.
func (a *Access) listLocalCredentials() (directories []string) {
	for _, node := range a.Config.Nodes {
		if a.IsLocal() {
			directories = append(directories, a.layout.getNodeCredentials(node))
		}
	}
	return directories
}

// CheckCredentialsLoaded reports an error unless every node runs with the credentials of the last rotation, and every
// machine has them.
func (a *Access) CheckCredentialsLoaded(ctx context.Context) error {
	expected, err := a.listFingerprints(ctx)
	if err != nil {
		return err
	}
	statuses := a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs())
	for _, node := range a.Config.Nodes {
		if status := statuses[node.ID]; status == nil {
			return fmt.Errorf("node %s does not answer", node.ID)
		} else if status.CredentialsFingerprint != expected[node.ID] {
			return fmt.Errorf("node %s has not loaded the files in its credentials directory", node.ID)
		}
	}
	return nil
}

// listFingerprints returns those of the nodes' files. After an error, it has those that are known.
func (a *Access) listFingerprints(ctx context.Context) (fingerprints map[config.NodeID]string, err error) {
	fingerprints = map[config.NodeID]string{}
	if a.IsLocal() {
		for _, node := range a.Config.Nodes {
			credentials, loadErr := auth.LoadCredentials(a.layout.getNodeCredentials(node))
			if err = cmp.Or(err, loadErr); loadErr == nil {
				fingerprints[node.ID] = credentials.GetFingerprint()
			}
		}
		return fingerprints, err
	}
	view, err := a.deliverState(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range view.State.Cluster.Nodes {
		if status := view.Statuses[node.GetHost()]; status != nil {
			fingerprints[node.ID] = status.CredentialsFingerprints[node.ID.String()]
		}
	}
	if bundle, err := os.ReadFile(a.GetCAFile()); err != nil || !bytes.Equal(bundle, view.State.Authorities) {
		return fingerprints, cmp.Or(err, errors.New(`the machines have other authorities; run "cervane cluster rotate"`))
	}
	err = a.checkSigner(view.State)
	for _, host := range view.State.ListHosts() {
		if hostErr := view.CheckDelivered(host); view.State.HasJoined(host) && hostErr != nil {
			err = cmp.Or(err, fmt.Errorf(`%w; start it, or run "cervane machine remove %s"`, hostErr, host))
		}
	}
	return fingerprints, err
}
