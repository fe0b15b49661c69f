# Damage to a diagonal as it was spilled went unnoticed

Kind: wrong. State: fixed.

Found by the model that [removed spill's unchecked fallbacks](spill-damaged-meanwhile.md).

## How it showed

Workers were made to log each result that was sealed with no shield, guard or sum. The tests of spill logged none but empty uploads. Of 21 further operations, `diagonal` of many small matrices did.

## Cause

Only a step that says that it `trims` is shielded, and `Diagonal` did not. Its checksums were read from the disk once it had ended.

## Fix

It trims. So do the other steps that a search of the source found to write on disk without saying so: `Take`, `LongQuantiles`, and the three tasks that reuse their operand. None of those was seen to give a wrong value.

A new step can still forget to say it. The executor could refuse a result that reaches it unprotected, which [its reader built](../readings/keeping.md).

## Cost

That of a shield, when these steps spill. It was not timed.

## Tests

The rows `diagonal` in `tests/io/formats/test_damaged_spill.py`.
