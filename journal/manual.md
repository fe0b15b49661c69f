# A manual of half the length

## The problem

The pages in `docs/` had 70,500 words, and the README and the changelog 8,600 more. A review found that most were exceptions and
the code's thresholds, written so tersely that a reader had to know the mechanism already. Three quarters of the README was known issues.
Operators had no page on upgrading or a dead disk.

## The options

| Option | Words in `docs/` | Outcome |
|---|---|---|
| Move only the promises and the reports of tests | 57,000 | Done, but the riddles stay, and whole sentences would make the rest longer |
| Keep every fact, and write each out | Not tried | It could only be longer than that |
| Keep what changes a reader's actions, and write that out | 33,000, beside the generated `rules.md` | Chosen |

A fact stayed if it is a reason, a limit, an upgrade step, or something that a reader must do. These went:

- Internal thresholds and mechanisms, such as the size of a read-ahead, or when a replacement starts. The code and the other entries have them.
- What an error already says in full. `limits.md` had a table of 29 refusals, most of which are now on their subjects' pages alone.
- Fine points that [the numbered promises](../tests/history/promises.md) hold. No row was retired or reworded, and each binds as before.
- Four tables of figures: SciPy's speed, large stores, the odds of a second loss, and the cost of `resume=`. Their conclusions stay. The pages of bb67c6d8 have the tables.

The changelog's cases moved to [an entry of their own](upgrade-details.md). About 70 sentences that tests quote are no longer on a page word for word.
Some had gone earlier. They were left, since each says what a user had been told when the case was written.

## What running the operators' pages showed

Each procedure was run on four disk servers on loopback, with a `tmpfs` for a drive where the mount mattered. The dead disk and the restore were also run on two of `skerry node`.
The upgrade was from 12385896. Nothing was run under systemd, through `sudo`, or on separate machines.

Three first drafts, made from the old pages, were wrong:

- **Two of four disks dead.** Starting empty disks in their place leaves too few voters, and `repair --forget` then refuses them because they answer.
  They must be forgotten while they are stopped. The error now says so.
- **A new drive** needs `mkdir -p FOLDER/versions` for the first `--data` folder too, and not only for further ones.
- **The servers' account must not `join`.** It then counts as a guest, and `repair` is refused.

Following the page on adding an operation showed that it left out the example which a public function needs, and where to put a function that NumPy lacks.
