# A reading of the store's fixes

Read: the changes since 212931b to the catalog, kinds, places, repair, saving, chunks, the protocol, the
fleet, the courier, `net/rpc.py`, `dial`, the finder, `node/` and `skerry store`. Paths and permissions
were left to another reader.

## What held

- A first save that is running or abandoned, and a removal whose chunks are still pinned, give
  `FileNotFoundError`, so the recipe for a requeued job starts. `test_risks.py` now checks it.
- 212931b's client on new servers, and the new client on its servers, with even arrays and sharing.
- A cluster of two machines: a paused disk raised after 16 s, a paused head after 18 and 21 s, and a head
  that was cut off after 20 s.
- By reading alone: a second attempt's stamp beside sharing, removal and abandonment; a pin that is
  spread while it is released, which at worst lingers; a full disk's vote.

## What broke

| What | Where it is told |
|---|---|
| A large mesh heard of a silent store after 41 to 52 s; Ctrl-C sat out a pause; a short pause of all disks failed a save | bug-waits-for-disks-add-up.md |
| 212931b's servers refused a guest's unevenly cut array, at its commit | bug-load-recuts.md |
| Repair removed a pin whose chunks were only away, and `verify` called a record lost while a voter was | bug-verify-calls-lost-what-is-not.md |
| `verify` passed a damaged list of readers | bug-verify-passes-a-store-at-risk.md |
| One machine under two addresses counted as two | bug-both-copies-on-one-machine.md |
| A head that woke alone took the cluster over | bug-head-wakes-alone.md |
| Every listed head is blank | bug-every-head-blank.md |

Some waits are still longer than at 212931b, though under 30 s: a refusal for want of a silent disk
takes 16 s in place of 8, as a pause under the deadline must be borne, and a crowd's new link 21 s.
212931b's client cannot load an unevenly cut array, and its `verify` passes that name over.
Founding is still not in the model.

## Tests that the fixes changed

- `tests/chaos/lane.py` counts the same names as whole, and keeps more of the output. As strict.
- `tests/io/store/model.py` only gains actors and an option that is off by default. As strict.
- `test_standalone.py` expects a record with a junk dtype to be refused, and still plants it. Stricter.
- The bodies of the original cases in `cases_store.py` and `cases_heads.py` are unchanged.

At 212931b, `pauses_while_chunks_are_written_fail_no_save`, the test of a deleted record and that of a
slow handshake fail as they should. The test of a crowd fails there only for want of the argument.
`save_is_refused_in_time_if_one_of_two_disks_stays_silent` passes there: it only bounds the new waits.
