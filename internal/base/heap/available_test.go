package heap

import (
	"testing"
	"testing/fstest"
)

func TestSystemMemoryIsThatOfTheTightestLimit(t *testing.T) {
	const version2, version1 = "sys/fs/cgroup/", "sys/fs/cgroup/memory/"
	machine := SystemMemory{UsedBytes: 40 << 10, AvailableBytes: 60 << 10}
	for name, testCase := range map[string]struct {
		files    map[string]string
		expected SystemMemory
	}{
		"no cgroup": {nil, machine},
		"no limit":  {map[string]string{"proc/self/cgroup": "0::/a\n", version2 + "a/memory.max": "max\n"}, machine},
		"a limit above what the machine has left": {map[string]string{
			"proc/self/cgroup": "0::/\n", version2 + "memory.max": "90000\n", version2 + "memory.current": "100\n", version2 + "memory.stat": "",
		}, machine},
		"an ancestor's limit": {map[string]string{
			"proc/self/cgroup":          "0::/a/b\n",
			version2 + "a/b/memory.max": "5000\n", version2 + "a/b/memory.current": "100\n", version2 + "a/b/memory.stat": "",
			version2 + "a/memory.max": "max\n", version2 + "a/memory.high": "9000\n", version2 + "a/memory.current": "8900\n",
			version2 + "a/memory.stat": "anon 7000\nshmem 1000\nactive_file 500\ninactive_file 400\n",
		}, SystemMemory{UsedBytes: 8000, AvailableBytes: 1000}},
		"a container of version 1, whose cgroup is the root": {map[string]string{
			"proc/self/cgroup":                 "5:cpu:/other\n4:memory:/docker/id\n0::/\n",
			version1 + "memory.limit_in_bytes": "9000\n", version1 + "memory.usage_in_bytes": "8000\n",
			version1 + "memory.stat": "inactive_file 1\ntotal_inactive_file 2000\n",
		}, SystemMemory{UsedBytes: 6000, AvailableBytes: 3000}},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:   100 kB\nMemFree:   1 kB\nMemAvailable:   60 kB\n")}}
		for path, content := range testCase.files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual, err := ReadSystemMemory(root); actual != testCase.expected || err != nil {
			t.Errorf("%s: memory=%+v and error=%v, expected %+v", name, actual, err, testCase.expected)
		}
	}
	if _, err := ReadSystemMemory(fstest.MapFS{}); err == nil {
		t.Error("a system without /proc has no error")
	}
}
