# A folder store is begun on purpose

## The problem

A first save began a store in any folder that did not look like a mount point. A private mount point, or one with a file in it, looks like any other folder, so a save could [go under a missing mount](bugs/first-save-under-an-unlisted-mount.md). Each guess had exceptions.

## The decision

Only `sk.init_store` and `skerry store init` begin one. That holds for stand-in machines too, whose folder may just as well be unmounted. The guesses are deleted.

| Question | Options | Chosen |
|---|---|---|
| Which kind does `init` make? | Ask for `machines=`; leave a marker, and let the first save decide; make a plain store, which a mesh of several machines replaces while it is unused | The last. With the first, `Mesh(machines=3)` would keep one copy unless the count were given twice. A marker needs its own answer in loads, dry runs, each command and the notes of mounts |
| May a script's `init_store` overrule the notes of mounts? | As the command does; or not | Not. People will put it at the top of their jobs, and would then be less safe than before |
| Does a mesh raise as it opens? | Raise; or warn | Warn, as before. It may never save, and `init` can be run while it works |

An unused store is replaced by renaming `.skerry`, so that only one of several meshes does it. To take the store's lock was the first idea, but that makes the folder again just after another mesh has removed it. At first only the mesh that won went on to begin the disks, and another then failed in 5 runs of 20. Now each that has seen the unused store does. A half-restored backup also has only a roster, so the roster's count of records is checked first.

## What it costs

One step for each new folder. About 115 files of tests, pages and benchmarks needed it.

A job that calls `init_store` on every run, from an account with no lasting home, can still begin a store under a mount that `/etc/fstab` does not list. It has then asked for that.
