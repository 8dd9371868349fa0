# One flipped bit in the head of `record` passes for a later format, and the agent never starts

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R25
- Test: `RecordFormat.ALaterFormatAndAnotherFleetAreToldApart`
- Cost: four bytes

## How it showed, and its cause

**Takes** A rare fault: damage to the four bytes of the format.

**Promise** R25: "A missing, broken or foreign `record` is got from a neighbour".

**Seen** Exit 3, "the fleet record has format 268435457", and fetches on the others are `out_of_reach`: 3 of 3 runs. The control (a bit in the first frame): 0 of 1.

**Cause** (read; it predicted the run) `load_record_file` judges the format first, and no checksum covers it. `Floors::load` and `take_block` check their checksums first.

## Fix

The head has the format twice, once inverted. If they disagree, the file is damaged. The finder's script holds. The test asserted the old verdict before, and was not run on the old code in its new form.
