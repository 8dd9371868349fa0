"""A real Prometheus scrapes a fleet, with the shipped alerts and dashboard."""

import json
import re
import urllib.parse
import urllib.request
from pathlib import Path

from conftest import BIN, PATIENCE, eventually

OPS = Path(__file__).parents[2] / "ops"


def start_prometheus(shell):
    targets = [machine["metrics"] for machine in shell.fleet()["machines"].values()]
    config = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": [str(OPS / "alerts.yml")],
        "scrape_configs": [{"job_name": "hearsay", "static_configs": [{"targets": targets}]}],
    }
    (shell.folder / "prometheus.yml").write_text(json.dumps(config))
    server = shell.start(
        "--config.file=prometheus.yml --storage.tsdb.path=series --web.listen-address=127.0.0.1:0",
        BIN.parent / "tools/prometheus",
    )
    server.wait_for("ready to receive web requests")
    listening = r'"Listening on".* address=(\S+)'
    address = eventually(lambda: re.search(listening, server.err.read_text()))[1]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(path, **fields):
        url = f"http://{address}/api/v1/{path}?{urllib.parse.urlencode(fields)}"
        with opener.open(url, timeout=PATIENCE) as answer:
            return json.load(answer)["data"]

    return ask


def test_every_panel_has_data_and_every_rule_evaluates(shell):
    shell.boot("--machines 3 --workers 2 --metrics")
    ask = start_prometheus(shell)
    shell.listener("w1")
    shell.run("publish --as w0 state")

    def has_data(query):
        shell.run("send --from w0 --to w1", stdin=b"hello\n" * 300)
        found = ask("query", query=query.replace("$__rate_interval", "1m"))["result"]
        return any(series["value"][1] != "NaN" for series in found)

    panels = json.loads((OPS / "grafana.json").read_text())["panels"]
    for query in [target["expr"] for panel in panels for target in panel["targets"]]:
        print(query)
        eventually(lambda: has_data(query))
    assert not has_data("sum(hearsay_no_such_metric)")
    rules = [rule for group in ask("rules")["groups"] for rule in group["rules"]]
    assert {rule["health"] for rule in rules} == {"ok"}
