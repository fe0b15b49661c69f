# A second reading of the security fixes

Read: `io/store/disks/{beneath,rights,volume,guard,keys,stalls}.py`, the readers' records in `catalog.py`, `schema.py`,
`owners.py`, `net/connections.py`, `ray_group.py`, `slurm/step.py`, the changes to `node/`, the live page's server, the
Icechunk receipts, `deploy/`, `io/formats/{folders,file_drafts,trees,groups}.py` and `ops/shipping/surroundings.py`.
Folders, links and sharing were also attacked, with real second accounts. The handshakes, Ray, Slurm and Icechunk were
only read, and their cases run.

## What held

Saves, Zarr and NetCDF writes by two people gave the same outcomes as at 212931b in folders with setgid, with the sticky
bit, of a group that the owner is not in, and below root's link, under the umasks 002, 022 and 077. Plain and stand-in
stores that 212931b had written were then used by two people, under both releases in turn, and left no versions behind.

## What broke

- [A write could be led to closed files](../bugs/write-led-to-closed-files.md), in four ways.
- [Colleagues' ordinary links were refused](../bugs/colleagues-links-refused.md), and a linked variable was hidden.
- [A planted group](../bugs/planted-group.md) was told a closed store's attributes.
- [A disk that had missed a revocation](../bugs/save-undoes-sharing.md) gave out later saves.
- [One colleague's NetCDF write](../bugs/netcdf-draft-is-open-to-others.md) locked the other out of a file with an access list.
- [Credentials](../bugs/environment.md) such as `CDSAPI_KEY` went to every function's workers.
- A moved folder that an access list closes to the group passed for [one of the store's](../bugs/store-led-outside.md).

## Tests that the fixes changed

- `test_no_record_of_one_person_stops_the_repair_of_anothers_save`: the record with a made-up dtype must now be refused
  by the servers. It is still planted on every disk, with its chunk, so the test is stricter than it was.
- `test_live_page.py`, `test_strangers.py` and `test_rpc.py` only gained tests.
- The cases in `cases_security.py` have their first bodies, but for the spelling of one `chmod`.

## Not done

A record with very many arrays still slows each repair. A store's folder that another person made first, with mode 777,
still counts as shared, as it did before. Dask's workers reach a NetCDF draft by its path.
