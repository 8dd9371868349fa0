#!/bin/bash
# Expected: /stats counts each batch that a dead machine's queue loses. An aggregator is behind (here: paused), the ingest crashes twice,
# and the aggregator's machine then reboots. CONTROL=1 stops the ingest with SIGTERM.
. "$(dirname "$(realpath "$0")")/common.sh"; . "$HERE/user_pipeline.bash"
python3 - <<'END'
from user_lab import *
p = Pipeline(2, 3); p.stop('ingest-0'); p.start('ingest-0', None, '-batch', '1'); p.fill(1000)
p.procs['aggregator-0'].send_signal(SIGSTOP); counted = 0
for count in (300, 100):
    p.feed(count); sleep(1); counted += sum(n for fate, n in p.stats()['fates'].items() if fate != 'delivered')
    p.stop('ingest-0', SIGTERM if CONTROL else SIGKILL); p.start('ingest-0', None, '-batch', '1')
p.power_off('m1'); sleep(1); p.agent('m1'); p.start('aggregator-0'); sleep(7)
fates = p.stats()['fates']; counted += sum(n for fate, n in fates.items() if fate != 'delivered'); lost = 2 * p.sent - sum(p.query()['Count'])
need(lost > 0, 'nothing was lost')
end(0 if lost <= counted <= 2 * p.sent else 1, f"{lost} of {2 * p.sent} batches were lost, and the ingests counted {counted}: {fates}")
END
