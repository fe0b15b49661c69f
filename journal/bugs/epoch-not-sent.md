# Matplotlib's epoch did not reach the workers

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

After `matplotlib.dates.set_epoch("1950-01-01")`, a function that called `date2num` or `num2date` was 20 years out on the workers, with no error.
A changed named colour and pandas' `AbstractHolidayCalendar.start_date` were lost in the same way. 212931b has this too.

## Cause

The well-known packages were neither searched for settings nor tried on a sample, since all their settings were taken to be in the table of options. Some are not.

## Fix

The epoch is in the table. A worker that has not yet fixed its epoch is given it through `rcParams`, so a function or a module can still call `set_epoch` there.

A function that uses Matplotlib, Pint or pandas' holidays is now also tried on a sample, and is refused if a worker gives another result. That is how the colour and the holidays are caught,
with [the limits of any sample](options-set-at-import.md). Functions that use only the other well-known packages are still not tried, as we know of no such state in them.

## Cost

Applying such a function took 0.2 to 1 s longer on two workers, and 3 s longer for one that builds a Pint registry at each call.

## Tests

In `tests/shipping/cases_settings.py`: `matplotlibs_epoch_holds_though_a_worker_has_used_another` and `changed_colour_or_start_of_holidays_is_not_lost_in_silence`.
`function_can_set_matplotlibs_epoch_for_itself` guards what ran before.
