"""Print one JSON line for each interval, with the kernel's counters and the metrics of this machine's nodes."""

import argparse
import http.client
import json
import re
import time
import tomllib
import urllib.request
from pathlib import Path

METRIC_PATTERN = re.compile(r"^cervane_(stage_|replica_|ledger_|finder_|coordinator_|gateway_|node_ready)")
DISK_PATTERN = re.compile(r"(sd|vd|xvd)[a-z]+|nvme\d+n\d+")
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
SECTOR_BYTES = 512


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_kernel_counters() -> dict[str, float]:
    """Return cumulative seconds and bytes, and the present free memory."""
    ticks = read_rows("/proc/stat")[0][1:]
    counters = {f"cpu_{name}": int(value) / TICKS_PER_SECOND for name, value in zip(CPU_FIELDS, ticks)}
    for resource in ("cpu", "io", "memory"):
        stalled_microseconds = read_rows(f"/proc/pressure/{resource}")[0][-1].removeprefix("total=")
        counters[f"pressure_{resource}"] = int(stalled_microseconds) / 1e6
    disks = [row for row in read_rows("/proc/diskstats") if DISK_PATTERN.fullmatch(row[2])]
    counters["disk_written_bytes"] = sum(int(row[9]) for row in disks) * SECTOR_BYTES
    counters["disk_busy"] = sum(int(row[12]) for row in disks) / 1000
    for row in read_rows("/proc/net/dev")[2:]:
        counters[f"received_bytes_{row[0][:-1]}"] = int(row[1])
        counters[f"sent_bytes_{row[0][:-1]}"] = int(row[9])
    counters["available_memory_bytes"] = int(read_rows("/proc/meminfo")[2][1]) * 1024
    return counters


def read_metrics(address: str, timeout_seconds: float) -> dict[str, float]:
    """Return the nonzero metrics that match METRIC_PATTERN, or none if the node does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=timeout_seconds) as response:
            lines = response.read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}
    pairs = (line.removeprefix("cervane_").rsplit(" ", 1) for line in lines if METRIC_PATTERN.match(line))
    return {name: float(value) for name, value in pairs if value != "0"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("host", help="this machine's name in cluster_file")
    parser.add_argument("--interval", type=float, default=0.5, help="seconds between samples")
    arguments = parser.parse_args()
    nodes = tomllib.loads(arguments.cluster_file.read_text())["nodes"]
    addresses = {
        node["name"]: node["metrics_address"] for node in nodes if node["address"].rsplit(":", 1)[0] == arguments.host
    }
    while True:
        time.sleep(arguments.interval - time.time() % arguments.interval)
        sample: dict[str, object] = {"time": time.time(), "kernel": read_kernel_counters()}
        sample["nodes"] = {name: read_metrics(address, arguments.interval) for name, address in addresses.items()}
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
