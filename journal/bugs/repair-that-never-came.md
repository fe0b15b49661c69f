# Repair never came, or could not be made

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A read-only disk kept its vote. A first server that kept restarting put repair off for ever, and lists in different orders left it to nobody. A refused save used up the room that `rm` needs, and `serve` refused the `--name` that it had asked for.

## Cause

Only a change of voters found a disk unfit. Absences were counted in memory, and duty went by each server's own list. Ballast was taken back whole or not at all, and the name was not passed on.

## Fix

If records are uneven, repair tries a write on each voter. Its disk keeps the seconds of each absence, and duty goes by name. What is left of the ballast is taken back, and `--name` mends a damaged `.node`.

## Cost

One more listing of the records in each pass of repair.

## Tests

- `tests/io/store/cases_repair.py`: `read_only_disk_keeps_its_vote_and_the_next_loss_stops_all_saves`
- `tests/io/store/cases_repair.py`: `restarts_of_the_first_server_put_off_repair_for_ever`
- `tests/io/store/cases_repair.py`: `lists_in_different_orders_leave_nobody_to_repair`
- `tests/io/store/cases_mounts.py`: `refused_save_uses_up_the_room_that_rm_needs`
- `tests/io/store/cases_mounts.py`: `serve_asks_for_a_name_that_it_has_been_given`
