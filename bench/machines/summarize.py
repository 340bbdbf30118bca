"""Print each machine's use of its time, and when it finished each phase, from the output of sample.py."""

import argparse
import json
import lzma
import math
from dataclasses import dataclass
from pathlib import Path

BUSY_FIELDS = ("user", "nice", "system", "irq", "softirq")
ALL_FIELDS = (*BUSY_FIELDS, "idle", "iowait", "steal")
STAGE_PREFIX = 'stage_busy_seconds_total{stage="'
# A machine has finished a phase when these counters of its nodes have reached their final values.
PHASE_METRICS: dict[str, tuple[str, ...]] = {
    "postings": ("ledger_posted_obligations_total", "gateway_writes_total"),
    "cycles": ("ledger_claimed_legs_total", "coordinator_finished_cycles_total", "finder_settled_cycles_total"),
}


@dataclass
class Sample:
    time: float
    kernel: dict[str, float]
    nodes: dict[str, dict[str, float]]


def read_samples(path: Path) -> list[Sample]:
    content = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
    # The sampler may have been stopped within its last line.
    return [Sample(**json.loads(line)) for line in content.split(b"\n")[:-1]]


def find_sample(samples: list[Sample], time: float) -> Sample:
    """Return the sample nearest to time in which every node answered."""
    return min(samples, key=lambda sample: (not all(sample.nodes.values()), abs(sample.time - time)))


def find_finish_time(samples: list[Sample], prefixes: tuple[str, ...]) -> float | None:
    """Return the first time at which the metrics with prefixes have their highest sum, or None without any."""
    sums = [
        sum(value for metrics in sample.nodes.values() for name, value in metrics.items() if name.startswith(prefixes))
        for sample in samples
    ]
    return samples[sums.index(max(sums))].time if max(sums) > 0 else None


def format_usage(first: Sample, last: Sample) -> str:
    changes = {name: value - first.kernel.get(name, 0) for name, value in last.kernel.items()}
    seconds = last.time - first.time
    core_seconds = sum(changes[f"cpu_{field}"] for field in ALL_FIELDS)
    busy_seconds = sum(changes[f"cpu_{field}"] for field in BUSY_FIELDS)
    cells = [f"{value / core_seconds:.1%}" for value in (busy_seconds, changes["cpu_steal"], changes["cpu_iowait"])]
    cells += [f"{changes[name] / seconds:.1%}" for name in ("pressure_cpu", "pressure_io", "disk_busy")]
    sent_bytes = max(value for name, value in changes.items() if name.startswith("sent_bytes_") and name[-3:] != "_lo")
    cells += [f"{value / seconds / 1e6:.0f}" for value in (changes["disk_written_bytes"], sent_bytes)]
    stages = [
        ((value - first.nodes[node].get(name, 0)) / seconds, node, name.removeprefix(STAGE_PREFIX)[:-2])
        for node, metrics in last.nodes.items()
        for name, value in metrics.items()
        if name.startswith(STAGE_PREFIX)
    ]
    cells.append(", ".join(f"{node} {stage} {share:.0%}" for share, node, stage in sorted(stages, reverse=True)[:3]))
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_ms", type=int, help="started_at_ms of the report")
    parser.add_argument("from_second", type=float, help="the start of the period of the shares")
    parser.add_argument("until_second", type=float, help="its end")
    parser.add_argument("sample_files", type=Path, nargs="+", help="one for each machine, plain or .xz")
    arguments = parser.parse_args()
    start_time = arguments.start_ms / 1000
    machines = {path: read_samples(path) for path in arguments.sample_files}

    print("File | Busy | Steal | I/O wait | CPU pressure | I/O pressure | Disk busy | Disk MB/s | Sent MB/s | Stages")
    for path, samples in machines.items():
        first = find_sample(samples, start_time + arguments.from_second)
        last = find_sample(samples, start_time + arguments.until_second)
        print(f"{path} | {format_usage(first, last)}")

    print("\nPhase | Machines | Half | 90% | Last | Last file")
    for phase, prefixes in PHASE_METRICS.items():
        times = ((find_finish_time(samples, prefixes), path) for path, samples in machines.items())
        finishes = sorted((time - start_time, path) for time, path in times if time is not None)
        if finishes:
            cells = [f"{finishes[math.ceil(share * len(finishes)) - 1][0]:.1f}" for share in (0.5, 0.9, 1)]
            print(f"{phase} | {len(finishes)} | {' | '.join(cells)} | {finishes[-1][1]}")


if __name__ == "__main__":
    main()
