#!/bin/bash
# Expected: nodes that are removed as kubernetes.md says leave the fleet, so that answers stay reliable. Each has a worker
# like in-place.yaml's, which a drain spares. The hook is the chart's. CONTROL=1 ends that worker first, as the page could demand.
. "$(dirname "$(realpath "$0")")/common.sh"; . "$HERE/user_pipeline.bash"
python3 - <<'END'
from user_lab import *
hook = need(re.search(r'preStop:\s+exec:\s+command: \[sh, -c, "(.*)"\]', open(os.environ['SOURCE'] + '/ops/kubernetes/chart/templates/agents.yaml').read()), 'the hook')[1]
p = Pipeline(0, 5, '--remove-after', '10s')
def add(i): p.agent(f'n{i}', '--join', '127.0.0.1:7400', '--run-dir', R); p.start(f'query-{i}', f'n{i}')
for i in range(2): add(i)
for i in range(8):  # A pool is renewed at a tenth of remove_after for each node.
    add(i + 2)
    if CONTROL: p.stop(f'query-{i}')
    sp.run(hook, shell=True, capture_output=True, timeout=60, env=os.environ | {'HEARSAY_MACHINE': f'n{i}', 'PATH': f"{PREFIX}/bin:{os.environ['PATH']}"})
    p.agents[f'n{i}'].terminate(); p.agents[f'n{i}'].wait(); p.power_off(f'n{i}'); sleep(1)
def view(): return json.loads(hearsay('status', '-m', 'm0', '--json').stdout)['coverage']
ok = until(lambda: view()['machines'] == 7, 40, 1); v = view()
end(0 if ok else 1, f"7 machines run, and the fleet has {v['machines']}; reliable: {v['reliable']}; {hearsay('status', '-m', 'm0', '--safe-to-stop').said.splitlines()[0]}")
END
