# Starved relays make one healthy machine list another, in a reliable answer

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.NoHealthyMachineIsListedWhileAThirdHardlyRuns`, and the simulator's `no evidence` with `throttle_third`
- Cost: about one poll in a hundred is then `awaited`

## How it showed

Promise (1, A1): an answer about silence is right or not reliable, and "trouble on other machines marks only the entries that it
touches". machine_unheard means that the worker's machine is down, cut off or starved. The known issue blames a starved asker.
Here the asker and the listed machine both have CPU to spare, and a way through healthy relays joins them throughout.

Steps: 36 machines, a grid, one worker each, default threshold. The file also has 900 retired workers, so that rolls are restated as
seldom as in a fleet of that size. A third of the agents run for 10 ms in about every 900, for up to 170 s. Every healthy machine
asks silent(1 s) every 10 ms. A listing counts only if at most three others made it within a second.

Seen: about every 20 s a healthy machine lists another's running worker for 0.02 to 0.5 s, reliably. Among 70 machines on a
busy host, with a quarter starved, one trace had 2 s between two rolls.

## Cause

Cause (traced in a build with prints): routes round the starved machines keep changing, so rolls are lost on their tree, and beats
do not count until the roll has come. Offers::ask in src/protocol/links/offers.cpp then asks the first neighbour that has offered
it, starved or not, and asks no other for 50 ms plus twice that link's answer_time. One trace: "ask m11 at m57, answer_time
1219 ms", and the next ask 1,956 ms later. The worker is listed after 850 ms. A build that leaves answer_time out of that
patience listed none in 171 s.

## Fix

[The rule of evidence](../../evidence.md): past a machine's last word only its neighbours can speak for it. They hear it, so the answer is `awaited`, and a watch is told nothing.
