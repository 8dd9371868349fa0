#!/usr/bin/python3
"""Plots wait, CPU a message, knowledge bytes and memory against the number of machines.

Each file is one series, named after the file. Each of its lines is what one run of
`hearsay bench --json` printed. A line joins the medians, and every run is a dot.
"""

import argparse
import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from matplotlib import rcParams
from matplotlib.axes import Axes
from matplotlib.figure import Figure

NEVER = 1e9  # How the benchmark writes an infinite wait.


class Panel(NamedTuple):
    title: str
    unit: str
    fields: dict[str, str]  # Each one's label, by its name in the JSON.


PANELS = [
    Panel("Wait", "ms", {"p99_ms": "p99", "p50_ms": "p50"}),
    Panel(
        "CPU a message", "µs", {"cpu_us_per_message": "all", "agent_cpu_us_per_message": "agents"}
    ),
    Panel("Knowledge a message and hop", "bytes", {"knowledge_bytes_per_hop": "all"}),
    Panel("Peak memory", "MiB", {"agent_peak_mib": "agent", "worker_peak_mib": "worker"}),
]
FIELDS = ["machines", *(field for panel in PANELS for field in panel.fields)]

Run = dict[str, float]


def read_runs(file: Path) -> list[Run]:
    runs = []
    for number, line in enumerate(file.read_text(encoding="utf-8-sig").splitlines(), 1):
        if not line.strip():
            continue
        try:
            figures = json.loads(line)
            runs.append({field: float(figures[field]) for field in FIELDS})
        except KeyError as error:
            raise ValueError(f"{file}:{number}: the result has no {error}") from None
        except (TypeError, ValueError) as error:
            raise ValueError(f"{file}:{number}: not a benchmark's result: {error}") from None
    if not runs:
        raise ValueError(f"{file} has no results")
    return runs


def draw_field(axes: Axes, runs: list[Run], field: str, label: str, colour: str, line: str) -> None:
    by_size: dict[float, list[float]] = defaultdict(list)
    for run in runs:
        if run[field] < NEVER:
            by_size[run["machines"]].append(run[field])
            axes.plot(run["machines"], run[field], "o", color=colour, markersize=4)
        else:
            top = axes.get_xaxis_transform()
            axes.plot(run["machines"], 1, "x", color=colour, transform=top, clip_on=False)
    sizes = sorted(by_size)
    medians = [statistics.median(by_size[size]) for size in sizes]
    axes.plot(sizes, medians, line, color=colour, label=label)


def draw_panel(axes: Axes, panel: Panel, series: dict[str, list[Run]]) -> None:
    for index, (name, runs) in enumerate(series.items()):
        for (field, part), line in zip(panel.fields.items(), ["-", "--"]):
            label = f"{name}: {part}" if len(panel.fields) > 1 else name
            draw_field(axes, runs, field, label, f"C{index}", line)
    axes.set(title=panel.title, xlabel="Machines", ylabel=panel.unit, xscale="log")
    sizes = sorted({run["machines"] for runs in series.values() for run in runs})
    # Sizes that are close would print on top of each other.
    ticks = [size for size, above in zip(sizes, [*sizes[1:], NEVER]) if above > 1.3 * size]
    axes.set_xticks(ticks, [f"{size:,.0f}" for size in ticks])
    axes.minorticks_off()
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("-o", "--output", type=Path, required=True, help="an .svg or .png file")
    options = parser.parse_args()
    # The salt and the missing date make the same results give the same file.
    rcParams.update({"svg.hashsalt": "hearsay", "svg.fonttype": "none", "text.parse_math": False})
    try:
        series = {file.stem: read_runs(file) for file in options.results}
        figure = Figure(figsize=(10, 7), layout="constrained")
        for axes, panel in zip(figure.subplots(2, 2).flat, PANELS):
            draw_panel(axes, panel, series)
        figure.savefig(options.output, metadata={"Date": None})
    except (OSError, ValueError) as error:
        sys.exit(f"{parser.prog}: {error}")


if __name__ == "__main__":
    main()
