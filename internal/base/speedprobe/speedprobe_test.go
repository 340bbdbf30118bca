package speedprobe

import (
	"testing"
	"time"
)

func TestShareIsTheMeanOfRecentResults(t *testing.T) {
	t.Parallel()
	var probe Background
	probe.addResult(result{share: 30, measuredAt: time.Now().Add(-2 * maxResultAge)})
	for _, step := range []struct{ added, expected float32 }{{3, 0}, {6, 0}, {9, 6}, {12, 9}} {
		probe.addResult(result{share: step.added, measuredAt: time.Now().Add(time.Hour)})
		if actual := probe.GetShare(); actual != step.expected {
			t.Errorf("share=%g after result=%g, expected %g", actual, step.added, step.expected)
		}
	}
}
