package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// formatVersion is the version of both file formats.
const formatVersion = 1

// FaultStateVariable names the environment variable from which a node with
// --enable-faults takes its first FaultState, as JSON, so that a fault outlasts a restart.
const FaultStateVariable = "CERVANE_FAULT_STATE"

type clusterFile struct {
	Version        int            `toml:"version"`
	ClusterID      string         `toml:"cluster_id"`
	Supervisor     string         `toml:"supervisor_address,omitempty"`
	PreferredSites []string       `toml:"preferred_sites,omitempty"`
	SharesLeaders  bool           `toml:"shares_leaders,omitempty"`
	SimulatedSites bool           `toml:"simulated_sites,omitempty"`
	Settings       map[string]any `toml:"settings"`
	Machines       []Machine      `toml:"machines,omitempty"`
	Nodes          []Node         `toml:"nodes"`
	Ancestors      []Ancestor     `toml:"ancestors,omitempty"`
}

// LoadCluster reads and validates a cluster file. A key that the file omits has
// its value from the standard profile, or from its absent tag.
func LoadCluster(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return ParseCluster(path, content)
}

// ParseCluster is LoadCluster for the content of a file. Errors name path.
func ParseCluster(path string, content []byte) (*Cluster, error) {
	var file clusterFile
	if err := decodeContent(path, content, &file); err != nil {
		return nil, err
	}
	settings, err := parseWrittenValues(flattenTable("", file.Settings))
	if err != nil {
		return nil, fmt.Errorf("%s: [settings]: %w", path, err)
	}
	cluster := &Cluster{
		ID:                file.ClusterID,
		Settings:          settings,
		Nodes:             file.Nodes,
		Machines:          file.Machines,
		PreferredSites:    file.PreferredSites,
		SharesLeaders:     file.SharesLeaders,
		HasSimulatedSites: file.SimulatedSites,
		SupervisorAddress: file.Supervisor,
		Ancestors:         file.Ancestors,
	}
	if err := cluster.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

// Save validates the cluster and replaces the file at path.
func (c *Cluster) Save(path string) error {
	content, err := c.Encode()
	if err != nil {
		return err
	}
	return atomicfile.Write(path, content)
}

// Encode validates the cluster and returns the content of its file.
func (c *Cluster) Encode() ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return toml.Marshal(clusterFile{
		Version:        formatVersion,
		ClusterID:      c.ID,
		Supervisor:     c.SupervisorAddress,
		Settings:       c.Settings.buildTable(),
		Nodes:          c.Nodes,
		Machines:       c.Machines,
		PreferredSites: c.PreferredSites,
		SharesLeaders:  c.SharesLeaders,
		SimulatedSites: c.HasSimulatedSites,
		Ancestors:      c.Ancestors,
	})
}

// NodeFile is the content of a node file: what one process needs to find the
// rest of its configuration. Relative paths start at the file's directory.
type NodeFile struct {
	Version              int    `toml:"version"`
	ID                   NodeID `toml:"name"`
	ClusterFile          string `toml:"cluster_file"`
	CredentialsDirectory string `toml:"credentials_directory"`
	DataDirectory        string `toml:"data_directory"`
	// BindHost replaces the host of the node's addresses when it listens, for a
	// machine that peers reach through a translated address.
	BindHost string `toml:"bind_host,omitempty"`
	// MaxProcs limits the threads that run Go code; 0 uses every available core.
	MaxProcs int `toml:"max_procs,omitempty"`
}

// LoadNodeFile reads a node file and resolves its paths.
func LoadNodeFile(path string) (*NodeFile, error) {
	var file NodeFile
	if err := decodeFile(path, &file); err != nil {
		return nil, err
	}
	if file.ID == (NodeID{}) {
		return nil, fmt.Errorf("%s: name is missing", path)
	}
	if file.MaxProcs < 0 {
		return nil, fmt.Errorf("%s: max_procs=%d: expected at least 0", path, file.MaxProcs)
	}
	for key, value := range map[string]*string{
		"cluster_file":          &file.ClusterFile,
		"credentials_directory": &file.CredentialsDirectory,
		"data_directory":        &file.DataDirectory,
	} {
		if *value == "" {
			return nil, fmt.Errorf("%s: %s is missing", path, key)
		}
		if !filepath.IsAbs(*value) {
			*value = filepath.Join(filepath.Dir(path), *value)
		}
	}
	return &file, nil
}

// GetReplicaDirectory returns where a ledger or coordinator node keeps its log,
// snapshots and history.
func GetReplicaDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, "replica")
}

// Save replaces the file at path.
func (f NodeFile) Save(path string) error {
	f.Version = formatVersion
	return encodeFile(path, f)
}

func decodeFile(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return decodeContent(path, content, target)
}

func decodeContent(path string, content []byte, target any) error {
	// The version is checked first, because a later format has unknown keys.
	var header struct {
		Version int `toml:"version"`
	}
	if err := toml.Unmarshal(content, &header); err != nil {
		return describeDecodeError(path, err)
	}
	if header.Version != formatVersion {
		return fmt.Errorf("%s: version=%d: expected %d", path, header.Version, formatVersion)
	}
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target); err != nil {
		return describeDecodeError(path, err)
	}
	return nil
}

func describeDecodeError(path string, err error) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		row, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, row, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		row, column := invalid.Position()
		return fmt.Errorf("%s:%d:%d: %w", path, row, column, err)
	}
	return fmt.Errorf("%s: %w", path, err)
}

func encodeFile(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, content)
}
