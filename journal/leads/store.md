# Leads on the store that gave no bug

| Lead | Why |
|---|---|
| Renaming every node refuses loads | It does, and harms nothing. docs/clusters.md says that a name must last. The error has the old names, and with them the store works again: `test_disks_that_were_all_renamed_are_unharmed_and_the_error_has_their_old_names` |
| Processes that clear checkpoints outlive stopped servers | That is meant: each tries five times, as the servers may be restarting, and an alarm ends it 15 minutes after its driver. With its servers stopped and its driver killed, one ended by itself after 673 s |
| A suspended driver's save is refused (P47, seed 94104) | The record has "while this save was held up, another of that name was made". docs/saving.md promises that error where the order cannot be told. Why the disks could not tell in that run was not found |
