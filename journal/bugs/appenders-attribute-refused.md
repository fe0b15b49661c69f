# A file is refused if its appender notes the new step just as it is being opened

Kind: promise. State: fixed.

Found by a tester of the last fixes to opening files.

## How it shows

A model appends a step to a NetCDF 3 file eight times a second, and 20 ms later sets an attribute that names it. A script that kept opening the file got `StoreError` 58 times in 2,171.
None was refused if the attribute went in with the step, nor at e7555b1 or 212931b. Opening it again works.

## Cause

[The attributes of a new file are compared](copied-over-while-opening.md), unless it has grown since xarray described it. Here it grew just before that.

## What a fix needs

None has been tried. The driver sees the same inode and shapes with another attribute, which is just what it sees after `cp` of a new forecast. To let that pass would bring back a wrong answer in place of a refusal.
*A fix is left to try, in part:* let it pass while another process has the file open for writing. That would miss an appender that closes its file after each step.

## Tests

`a_file_can_be_opened_between_an_append_and_its_note_in_the_attributes` in `tests/io/formats/cases_opening.py`.

## How it was closed

[File versions](../file-versions.md): a file that changes as it is opened is opened again.
