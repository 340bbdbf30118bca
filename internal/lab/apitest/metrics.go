package apitest

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
)

// ReadMetric returns the value of a node's metric. series is its name, followed by its labels if it has any.
func (f *Fixture) ReadMetric(t *testing.T, nodeName, series string) float64 {
	t.Helper()
	index := slices.IndexFunc(f.Config.Nodes, func(node config.Node) bool { return node.ID.String() == nodeName })
	response, err := http.Get("http://" + f.Config.Nodes[index].MetricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(page)
	if match == nil {
		t.Fatalf("%s has no metric %s", nodeName, series)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}
