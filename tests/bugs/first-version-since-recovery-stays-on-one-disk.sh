#!/bin/bash
# Prints what a sure fetch gives of a to d. After m1's loss, a and d give 1 on snap5 and 2 on snap4. Exits with 1 if a gives 1.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(4, 1); f.start(*f.names); f.ready(*f.names); [f.save('m1',n,'1') for n in 'abcd']
f.stop('m2','m3'); sleep(2); f.must('m0','fleet','recover'); f.start('m2','m3'); f.ready(*f.names); sleep(6)
ws=[f.open('m1',n) for n in 'abcd']; f.stop('m1',sig=signal.SIGKILL)
vs=[w.publish(b'2') for w in ws]
for i in 0,1,3: ws[i].close()
f.start('m1'); f.ready('m1')
try: ws[2].wait_for_copies(vs[2],8); print('c saved')
except Exception as e: print('c', repr(e))
d=f.open('m1','d')
try: d.wait_for_copies(vs[3],5); print('d saved')
except Exception as e: print('d', repr(e))
sleep(3)
for n in 'abcd': print(n, f.fetch('m0',n).said)
f.run('m1','status','--safe-to-stop',loud=True); f.run('m0','health',loud=True)
f.save('m3','b'); sleep(2); print('b moved', f.fetch('m0','b').said)
f.power_off('m1',wipe=True); sleep(3)
for n in 'abcd': print(n, f.fetch('m0',n).said)
got=f.fetch('m0','a').said; end(int(got!='2'), 'a sure fetch of a gives '+got)
EOF
