#!/bin/bash
# Promise 7 (I4, I14). In the job's own fleet, 499 machines of 8 workers in the default memory, a stalled machine with twice the usual
# traffic takes in 90 to 96% of it and falls ever further behind, as machine 127 did. With the same share of CPU
# in 512 MiB it takes in everything, at a fifth of the wait. With a fifth less CPU than that, both fall behind.
#
# Steps: as in reassembly-pool-resends-at-8000.sh, with 8 workers at 4,000 messages a second. CONTROL=1 gives both runs 512 MiB.
#
# Cause (traced): the same pool. `Reassembly::spare_bytes` is 0.78 MB in this plan, and the stalls nearly fill it.
# 6 MB more for reassembly alone makes the machine keep up.
# Not in CI: it needs four idle cores.
. "$(dirname "$0")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 -c "import scale_kit, sys; sys.exit(scale_kit.compare_memory('$PREFIX', workers=8, rate=4000, share=${SHARE:-19}))"
