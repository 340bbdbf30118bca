package config

import "fmt"

// These files are beside the cluster file of a machine.
const (
	MachineFileName = "machine.toml"
	// MachineReportFileName holds a pb.MachineReport as JSON.
	MachineReportFileName = "machines.json"
)

// MachineFile is the content of a machine file, which "cervane machine join" writes.
type MachineFile struct {
	Version   int    `toml:"version"`
	ClusterID string `toml:"cluster_id"`
	Host      string `toml:"host"`
	Port      uint16 `toml:"port"`
	// DataDirectory gets one subdirectory for each node.
	DataDirectory string `toml:"data_directory"`
	// BindHost is that of the machine's own services, and of each node file that it writes.
	BindHost string `toml:"bind_host,omitempty"`
	// These are the cluster's defaults of DataDirectory and BindHost, which a backup keeps for a restore.
	DefaultDataDirectory string `toml:"default_data_directory,omitempty"`
	DefaultBindHost      string `toml:"default_bind_host,omitempty"`
}

// LoadMachineFile reads and validates a machine file.
func LoadMachineFile(path string) (file MachineFile, err error) {
	if err := decodeFile(path, &file); err != nil {
		return file, err
	}
	if file.ClusterID == "" || file.Host == "" || file.Port == 0 || file.DataDirectory == "" {
		return file, fmt.Errorf("%s: expected cluster_id, host, port and data_directory", path)
	}
	return file, nil
}

// Save replaces the file at path.
func (f MachineFile) Save(path string) error {
	f.Version = formatVersion
	return encodeFile(path, f)
}
