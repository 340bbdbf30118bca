package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	nodesDirectoryName = "nodes"
	nodeFileName       = "node.toml"
	// certificateTermsFileName, beside a node file, holds the result of describeCertificateTerms for its certificate.
	certificateTermsFileName = "certificate-terms"
	// retiredDirectoryName, in the data directory, receives the data of each node that has left the machine. It can
	// become the last copy if the successor's group fails, so it stays until a controller has found that group intact.
	retiredDirectoryName = "retired"
	// unknownGeneration is that of a node without a certificate. The generation file then decides on its data.
	unknownGeneration = ^uint32(0)
)

// managedNode is a node with a directory on this machine. The daemon's mutex guards it.
type managedNode struct {
	directory  string
	generation uint32
	// dataDirectory is empty until the node file has been read.
	dataDirectory string
	// stop is nil unless the node runs.
	stop func(isGraceful bool)
	// request is nil unless the node needs a certificate.
	request     *auth.CertificateRequest
	fingerprint string
	// copier is nil unless the node is moving away.
	copier *copier
}

func (n *managedNode) getCredentialsDirectory() string {
	return filepath.Join(n.directory, machines.CredentialsDirectoryName)
}

func (n *managedNode) getNodeFile() string { return filepath.Join(n.directory, nodeFileName) }

func (n *managedNode) stopProcess(isGraceful bool) {
	if n.stop != nil {
		n.stop(isGraceful)
		n.stop = nil
	}
}

// reconcileLocked makes the files and the processes match the state. Every step can be repeated.
func (d *daemon) reconcileLocked() {
	if d.ctx.Err() != nil {
		return
	}
	err := d.listNodeDirectories()
	if state := d.GetState(); err == nil && state != nil {
		err = d.followState(state)
	} else if err == nil {
		d.startCopiedNodes()
	}
	d.inspectDisksLocked()
	d.refillReserve()
	failure := ""
	if err != nil {
		failure = err.Error()
	}
	if failure != "" && failure != d.failure {
		d.Logger.Error("cannot follow the cluster state", "error", err)
	}
	d.failure = failure
}

func (d *daemon) listNodeDirectories() error {
	entries, err := os.ReadDir(d.getPath(nodesDirectoryName))
	for _, entry := range entries {
		if id, err := config.ParseNodeID(entry.Name()); err == nil {
			d.getNode(id)
		}
	}
	return ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *daemon) getNode(id config.NodeID) *managedNode {
	if d.nodes[id] == nil {
		node := &managedNode{directory: d.getPath(nodesDirectoryName, id.String()), generation: unknownGeneration}
		if identity, _, err := auth.InspectIdentity(node.getCredentialsDirectory()); err == nil {
			node.generation = identity.Generation
		}
		d.nodes[id] = node
	}
	return d.nodes[id]
}

// startCopiedNodes keeps the nodes of release 0.4.0 running until the machine is admitted.
func (d *daemon) startCopiedNodes() {
	for _, node := range d.nodes {
		if node.stop == nil {
			node.stop = d.StartNode(node.getNodeFile())
		}
	}
}

func (d *daemon) followState(state *machines.State) error {
	var assigned []config.Node
	if d.isMember(state) {
		assigned = state.Cluster.ListNodesOn(d.file.Host)
	}
	var problems []error
	for _, id := range slices.Collect(maps.Keys(d.nodes)) {
		isKept := func(node config.Node) bool {
			return node.ID == id && (node.Generation == d.nodes[id].generation || d.nodes[id].generation == unknownGeneration)
		}
		if !slices.ContainsFunc(assigned, isKept) {
			problems = append(problems, d.removeNode(state, id))
		}
	}
	problems = append(problems, writeIfChanged(d.getPath(config.ClusterFileName), state.ClusterFile), d.followSecrets(state))
	for _, node := range assigned {
		d.getNode(node.ID).generation = node.Generation
	}
	problems = append(problems, concurrent.MapItems(assigned, func(node config.Node) error {
		if err := d.followNode(state, node, d.nodes[node.ID]); err != nil {
			return fmt.Errorf("%s: %w", node.ID, err)
		}
		return nil
	})...)
	return errors.Join(append(problems, d.removeAbandonedCopies(state))...)
}

func writeIfChanged(path string, content []byte) error {
	if present, err := os.ReadFile(path); err == nil && bytes.Equal(present, content) {
		return nil
	}
	return atomicfile.Write(path, content)
}

// followSecrets deletes the secrets that the machine must not hold, and lists those that it lacks.
func (d *daemon) followSecrets(state *machines.State) error {
	directory := d.getCredentialsDirectory()
	problems := []error{writeIfChanged(filepath.Join(directory, auth.CAFileName), state.Authorities)}
	d.missingSecrets = nil
	for _, name := range machines.SecretFileNames {
		if !d.isMember(state) || !state.IsSecretAssigned(d.file.Host, name) {
			problems = append(problems, atomicfile.Remove(filepath.Join(directory, name)))
		} else if state.ReadCurrentSecret(directory, name) == nil {
			d.missingSecrets = append(d.missingSecrets, name)
		}
	}
	return errors.Join(problems...)
}

// removeNode ends a node that has been replaced, moved or removed. Its data stays in place while the cluster file still
// has it here, as after the machine's removal by force.
func (d *daemon) removeNode(state *machines.State, id config.NodeID) error {
	node := d.nodes[id]
	node.stopCopier()
	node.stopProcess(false)
	present, err := state.Cluster.GetNode(id)
	if err != nil || present.GetHost() != d.file.Host || present.Generation != node.generation && node.generation != unknownGeneration {
		d.Logger.Warn("the cluster has replaced or removed a node of this machine", "node", id.String(), "successor_address", present.Address)
		dataDirectory := filepath.Join(d.file.DataDirectory, id.String())
		if file, err := config.LoadNodeFile(node.getNodeFile()); err == nil {
			dataDirectory = file.DataDirectory
		}
		var keptGeneration []byte
		if err == nil {
			keptGeneration = describeGeneration(state.Cluster.ID, present.Generation)
		}
		if err := d.retireData(dataDirectory, keptGeneration); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(node.directory); err != nil {
		return err
	}
	delete(d.nodes, id)
	return nil
}

func describeGeneration(clusterID string, generation uint32) []byte {
	return fmt.Appendf(nil, "cluster_id=%s generation=%d\n", clusterID, generation)
}

// retireData moves a data directory aside, unless it is absent or belongs to keptGeneration.
func (d *daemon) retireData(dataDirectory string, keptGeneration []byte) error {
	if generation, err := os.ReadFile(filepath.Join(dataDirectory, machines.GenerationFileName)); err == nil && bytes.Equal(generation, keptGeneration) {
		return nil
	}
	if _, err := os.Stat(dataDirectory); err != nil {
		return ignoreAbsence(err)
	}
	retired := filepath.Join(filepath.Dir(dataDirectory), retiredDirectoryName,
		filepath.Base(dataDirectory)+time.Now().UTC().Format(retiredTimeLayout))
	d.Logger.Info("retiring a data directory", "directory", dataDirectory, "retired_directory", retired)
	if err := os.MkdirAll(filepath.Dir(retired), 0o700); err != nil {
		return err
	}
	return ignoreAbsence(atomicfile.Rename(dataDirectory, retired))
}

// findRetiredData returns the latest directory that retireData has moved from dataDirectory with generation.
func findRetiredData(dataDirectory string, generation []byte) (directory string, isFound bool) {
	parent := filepath.Join(filepath.Dir(dataDirectory), retiredDirectoryName)
	// Without the data, the node starts empty and its group keeps waiting.
	entries, _ := os.ReadDir(parent)
	for _, entry := range slices.Backward(entries) {
		directory = filepath.Join(parent, entry.Name())
		stored, _ := os.ReadFile(filepath.Join(directory, machines.GenerationFileName))
		if strings.HasPrefix(entry.Name(), filepath.Base(dataDirectory)+"-") && bytes.Equal(stored, generation) {
			return directory, true
		}
	}
	return "", false
}

func (d *daemon) followNode(state *machines.State, assigned config.Node, node *managedNode) error {
	file, err := d.prepareNodeFile(assigned.ID, node)
	if err != nil {
		return err
	}
	node.dataDirectory = file.DataDirectory
	if node.stop == nil && node.copier == nil {
		if err := d.prepareData(state, assigned, file.DataDirectory); err != nil {
			return err
		}
	}
	isComplete, err := d.prepareCredentials(state, assigned, node)
	if isStopped := d.followMove(state, assigned, node, file.DataDirectory); isComplete && !isStopped && d.mayStartNodes && node.stop == nil {
		err = errors.Join(err, reclaimRecord(getRecordPath(state, assigned), state.GetVersion()))
		node.stop = d.StartNode(node.getNodeFile())
	}
	return err
}

// prepareNodeFile keeps an existing file, which an operator may have edited.
func (d *daemon) prepareNodeFile(id config.NodeID, node *managedNode) (*config.NodeFile, error) {
	if _, err := os.Stat(node.getNodeFile()); errors.Is(err, fs.ErrNotExist) {
		file := config.NodeFile{
			ID: id, ClusterFile: filepath.Join("..", "..", config.ClusterFileName), CredentialsDirectory: machines.CredentialsDirectoryName,
			DataDirectory: filepath.Join(d.file.DataDirectory, id.String()), BindHost: d.file.BindHost,
		}
		if err := file.Save(node.getNodeFile()); err != nil {
			return nil, err
		}
	}
	return config.LoadNodeFile(node.getNodeFile())
}

// prepareData gives the node the copy that a move has brought or the data of a withdrawn replacement, and otherwise never
// the data of another generation. Data without a generation file is from release 0.4.0.
func (d *daemon) prepareData(state *machines.State, assigned config.Node, dataDirectory string) error {
	generation, path := describeGeneration(state.Cluster.ID, assigned.Generation), filepath.Join(dataDirectory, machines.GenerationFileName)
	stored, err := os.ReadFile(path)
	if bytes.Equal(stored, generation) || ignoreAbsence(err) != nil {
		return err
	}
	copyDirectory, hasCopy := d.findCompleteCopy(state, assigned)
	if err == nil || hasCopy {
		if err := d.retireData(dataDirectory, generation); err != nil {
			return err
		}
	}
	if hasCopy {
		d.importRecord(state, assigned, state.Moves[assigned.ID.String()], dataDirectory)
	}
	if replacement := state.GetReplacement(assigned); replacement.GetIsWithdrawn() {
		copyDirectory, hasCopy = findRetiredData(dataDirectory, describeGeneration(state.Cluster.ID, replacement.PredecessorGeneration))
	}
	if hasCopy {
		if err := atomicfile.Rename(copyDirectory, dataDirectory); err != nil {
			return err
		}
	}
	return atomicfile.Write(path, generation)
}

func describeCertificateTerms(state *machines.State, node config.Node) []byte {
	return fmt.Appendf(nil, "generation=%d rotation_count=%d api_hosts=%q\n", node.Generation, state.RotationCount, auth.ListAPIHosts(node))
}

// prepareCredentials reports whether the node has everything that it needs to start, even if some of it is outdated.
func (d *daemon) prepareCredentials(state *machines.State, assigned config.Node, node *managedNode) (isComplete bool, err error) {
	directory := node.getCredentialsDirectory()
	problems := []error{writeIfChanged(filepath.Join(directory, auth.CAFileName), state.Authorities)}
	isComplete = true
	for _, name := range machines.ListNodeSecrets(assigned.ID) {
		path := filepath.Join(directory, name)
		if state.SecretDigests[name] == nil {
			problems = append(problems, atomicfile.Remove(path))
		} else if content := state.ReadCurrentSecret(d.getCredentialsDirectory(), name); content != nil {
			problems = append(problems, writeIfChanged(path, content))
		} else if _, err := os.Stat(path); err != nil && assigned.ID.Role == config.RoleGateway {
			isComplete = false
		}
	}
	identity, isRenewalDue, identityErr := auth.InspectIdentity(directory)
	terms, _ := os.ReadFile(filepath.Join(node.directory, certificateTermsFileName))
	if node.request == nil && (isRenewalDue || identity.NodeID != assigned.ID || !bytes.Equal(terms, describeCertificateTerms(state, assigned))) {
		node.request, err = auth.NewCertificateRequest()
		problems = append(problems, err)
	}
	if credentials, err := auth.LoadCredentials(directory); err == nil {
		node.fingerprint = credentials.GetFingerprint()
	}
	return isComplete && identityErr == nil && identity.Generation == assigned.Generation, errors.Join(problems...)
}

// saveCertificates ignores a certificate that answers an earlier request, because several controllers sign.
func (d *daemon) saveCertificates(state *machines.State, certificates map[string][]byte) error {
	return errors.Join(concurrent.MapItems(state.Cluster.ListNodesOn(d.file.Host), func(assigned config.Node) error {
		node, certificate := d.nodes[assigned.ID], certificates[assigned.ID.String()]
		if node == nil || node.request == nil || certificate == nil {
			return nil
		}
		if err := node.request.SaveIdentity(node.getCredentialsDirectory(), certificate); errors.Is(err, auth.ErrOtherKey) {
			return nil
		} else if err != nil {
			return err
		}
		node.request = nil
		return atomicfile.Write(filepath.Join(node.directory, certificateTermsFileName), describeCertificateTerms(state, assigned))
	})...)
}

func (d *daemon) buildStatusLocked() *pb.MachineStatus {
	state := d.GetState()
	status := &pb.MachineStatus{
		PublicKey: getPublicKey(d.key), ChangeId: state.GetChangeID(), MissingSecrets: d.missingSecrets, Failure: d.failure,
		HasAcceptedState:    d.vote.BaseChangeId == state.GetChangeID() && d.vote.AcceptedState != nil,
		CertificateRequests: map[string][]byte{}, CredentialsFingerprints: map[string]string{},
		Report: d.getRecentReport(), CopiedPhases: map[uint64]pb.MovePhase{}, MoveFailures: map[uint64]string{},
		SupportedVersion: machine.NewestVersion, IsDiskFull: d.disks.isFull, HasExpiredData: len(d.disks.expired) > 0,
	}
	for id, node := range d.nodes {
		status.CredentialsFingerprints[id.String()] = node.fingerprint
		if node.request != nil {
			status.CertificateRequests[id.String()] = node.request.PublicKey
		}
		if node.copier != nil {
			node.copier.addProgress(status)
		}
	}
	return status
}
