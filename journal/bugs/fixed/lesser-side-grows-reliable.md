# Both sides of a cut are `reliable` once enough new machines join the lesser side

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `LesserSide.*`
- Cost: once most machines have died, new ones do not make the rest reliable until enough of the dead are retired

## How it shows

The lesser side has most of the witnesses, so machines can join it. It then counts them, while the other side still counts the fleet as it was. 3cb2bf44 does the same.

## Fix

From level 8, the record marks a machine that is added by an agent which does not hear most. It counts towards no majority, on either side, until it has itself heard most of those that count.

The lesser side cannot tell a cut from the death of the others, hence the cost. Such an outage already needs an operator, since nobody is removed during it. Retiring machines that still run is a false statement, and can still make both sides reliable.

| Option | Why not |
|---|---|
| Refuse such joins | A fleet that has lost most of its machines could take no replacement |
| Each machine remembers the fleet as it was when it last heard most | A newcomer has no such memory |
| Demand a majority of every fleet that an unheard machine may still have | Two dead founders of three would end the reliable answers of hundreds |
