# A jump of a file server's clock removed a version that was being read

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

The clock that dates a shared folder's files jumped ahead by over a week. A save within the next 20 s removed the version that another machine was reading.

## Cause

A pin's date was taken for its age. Disk servers waited five more minutes by their own steady clocks, but a folder had no such wait.

## Fix

Whoever finds a pin a week old leaves a notice, which is a further pin in the holder's name. The pin goes only once that notice is a day old too. A holder removes the pins in its name that it does not want, so a live one, of any release, removes the notice.

The servers' wait would not do for a folder. Most scripts and commands end within five minutes, so dead pins would never go, and a suspended reader would still lose its version.

## Cost

The pin of a script that died with its machine lasts a day longer, counted from when somebody first finds it a week old. `--unpin-after` still acts at once.

## Tests

`tests/io/store/cases_links_and_pins.py`: `pin_outlasts_a_jump_of_the_file_servers_clock`. In `tests/io/store/test_pins.py`, `test_a_pin_from_another_machine_lasts_for_as_long_as_it_is_renewed` and `test_a_notice_from_an_earlier_silence_does_not_count`.
