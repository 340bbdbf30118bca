package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
)

// serviceTemplate takes the result of buildHomeProtection and the data directory.
// Restart=always also covers the clean
// exit of a rolling restart.
const serviceTemplate = `[Unit]
Description=Cervane node %%i
Wants=network-online.target time-sync.target
After=network-online.target time-sync.target
PartOf=cervane.target
StartLimitIntervalSec=0

[Service]
ExecStart=/usr/local/bin/cervane node --config /etc/cervane/nodes/%%i/node.toml
User=cervane
Restart=always
RestartSec=500ms
TimeoutStopSec=30
LimitNOFILE=65536
TimerSlackNSec=1ms
UMask=0077
NoNewPrivileges=yes
PrivateDevices=yes
%s
ProtectSystem=strict
ReadWritePaths=%s
`

// targetTemplate takes one Wants line for each node.
const targetTemplate = `[Unit]
Description=Every Cervane node of this machine
%s
[Install]
WantedBy=multi-user.target
`

// buildHomeProtection hides the home directories from a node. ProtectHome=yes
// would hide a data directory inside one too, in spite of ReadWritePaths.
func buildHomeProtection(dataDirectory string) string {
	for _, home := range []string{"/home/", "/root/", "/run/user/"} {
		if strings.HasPrefix(filepath.Clean(dataDirectory)+"/", home) {
			return "ProtectHome=tmpfs\nBindPaths=" + strings.ReplaceAll(dataDirectory, ":", `\:`)
		}
	}
	return "ProtectHome=yes"
}

func writeUnits(hostDirectory string, nodes []config.Node, dataDirectory string) error {
	var wants []byte
	for _, node := range nodes {
		wants = fmt.Appendf(wants, "Wants=cervane@%s.service\n", node.ID)
	}
	directory := filepath.Join(hostDirectory, "systemd")
	service := fmt.Appendf(nil, serviceTemplate, buildHomeProtection(dataDirectory), dataDirectory)
	return errors.Join(
		atomicfile.Write(filepath.Join(directory, "cervane@.service"), service),
		atomicfile.Write(filepath.Join(directory, "cervane.target"), fmt.Appendf(nil, targetTemplate, wants)),
	)
}

// writeScrapeTargets lists the nodes for Prometheus's file_sd_configs, with the
// labels that the alert rules use.
func writeScrapeTargets(directory string, cluster *config.Cluster) error {
	type targetGroup struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	var groups []targetGroup
	for _, node := range cluster.Nodes {
		groups = append(groups, targetGroup{
			Targets: []string{node.MetricsAddress},
			Labels: map[string]string{
				"node": node.ID.String(), "role": string(node.ID.Role), "group": node.ID.GetGroupName(),
			},
		})
	}
	content, err := json.MarshalIndent(groups, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, "prometheus-targets.json"), append(content, '\n'))
}
