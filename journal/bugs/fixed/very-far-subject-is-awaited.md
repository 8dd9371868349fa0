# `freshest` is not reliable about a worker that is seconds away

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Distance.AnAnswerAdmitsTheLagOfAFarMachineThatItDoesNotName`
- Cost: none

With a delay of 2.3 s one way, 0.4.0 gave a reliable answer of that age, since claims rode in bulletins. Standings go in a session, which there takes about 10 s, as messages do. Their proofs have lapsed by then, so the answer is `awaited`.

## Fix

A ceiling now lasts four times the way longer, as a canvass already did, and not twice. `feed_age` admits its age.
