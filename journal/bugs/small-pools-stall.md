# With small pools of contacts, healthy channels wait about 20 s

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

With small contact pools healthy channels waited 19 to 24 s; confirmed messages end `unknown`.

Sources: [checking-the-growth](../checking-the-growth.md); [independent-check-0.5.0](../independent-check-0.5.0.md).
