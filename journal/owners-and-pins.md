# Owners, pins, and a lock that can be taken away

None of these was chosen by timing. The reasons are below, and `tests/io/store` has each case.

## Owners

**Problem.** One person's save silently replaced another's, and any holder of the secret could read all.

A single namespace that refuses a taken name is simplest, but forty people then compete for "test",
and a disk that holds only chunks cannot tell whose they are. So on machines' own disks a key begins
with its owner's hash, and a server judges every request by its arguments alone. A folder keeps one
namespace and refuses, because other programs open its names as paths.

Three ways to let somebody read a shared save were considered:

- A version's name as a secret. It appears in error messages and logs.
- The chunk's server looks the record up. With all its threads waiting on other servers, whose threads wait
  on it, a large load would deadlock.
- A ticket: a voting disk gives out a keyed hash of the version and the reader with a shared record, and any
  disk can check it. This was chosen. Its price is that a ticket cannot be taken back.

Changing the roster reads and writes everybody's records, so a guest asks a server to do it.

## Pins

**Problem.** A lazy load reads chunks long after it found them, and a save removes the old version at once.

A pin is a file on the voting disks, and not on every disk, so that its cost does not grow with the
store. The pinner writes and then reads the record; the remover settles the record and then reads the
pins; so one sees the other. Silence cannot tell a dead driver from a suspended one. A pin therefore
names its process, which decides the matter on that machine, and elsewhere it lasted 15 minutes; see below.
Being wrong gives a `StoreError`, never another version's data.

## The lock on a folder's records

**Problem.** It was `flock`, which a suspended driver keeps. Ctrl-Z on one stopped everybody's saves.

Merely ignoring the lock after a while would let its holder wake and write a stale record. So the holder
is whoever has the only folder in `writers/`, and writes by renaming a file out of that folder. After
three seconds another may remove it, and the old holder's rename then fails. To the protocol that is a
crash, which it already bears. The price is that a holder who dies also costs three seconds, once.
It has not been tried on NFS, whose cached listings might hide a writer.

## Pins, a second time

**Problem.** Checks from outside lost a loaded array under a driver that was suspended for 16 minutes, and on a full disk.
Ctrl-C leaked pins and checkpoints. A sum over 30 versions of one name kept all 30, and nobody repaired them.

**Silence.** A process beside the driver could renew its pins, but a sleeping laptop or a suspended job stops that too.
So it does the reverse: it removes the pins when the driver dies, and silence alone ends them only after a week. A job
that is killed whole now holds room for that long, which `skerry store ls` shows. Wasted room can be had back, and a lost version cannot.

**Leaks.** The driver remembered what it had asked, but a request that Ctrl-C had left on its way could arrive after
its own undoing, and an old disk brings pins back. It now asks the disks what they have of its own, and removes the rest.

**Repair** needs the old record, for the marks that tell a misplaced chunk. It could be written beside each version, which
costs every save a round of syncs and does nothing for old stores. It could be in the pin, but then a reader could
forge it, and a pin would need room. So a voting disk keeps the record that it replaces, if it sees a pin just afterwards.

**Old versions.** A lineage is cut by a checkpoint when that takes under half the room that it frees, so the extra
writing is at most half of what was loaded. A mesh learns that a version is old only by loading, saving or removing that name.

## Links in a group's folder

**Problem.** A link in place of `writers/` made a save empty its owner's home. Checking each path first would lose a race
with whoever plants the link. `openat2` would do it in one call, but Python lacks it, and so do older kernels. So each step
is opened from the one before. Looking for siblings found two: the file that lists a disk's further folders could be
planted, and a private file could be renamed to `ballast` and then be opened to the group.

## One person and a server

**Problem.** One person's records stopped all saves or repair, 24 short messages took 1.6 GiB, and 400 slow calls hung another's load.

Each person now has their own threads, and pays for a request before it is read and for an answer until it has left.
Refusing a call that is over the limit would fail an honest save of many workers on a slow disk, so it waits, and the server says that it is working.
With one person attacking a server of 54 MiB, once each, on a busy computer:

| Attack | The server's peak | Another's load and save |
|---|---|---|
| 1,500 links, each with half a chunk sent | 643 MiB | 0.2 s |
| Then 8 messages of 16 million empty lists | 2,224 MiB | 2.4 s |
| The same, once a message's objects were counted before decoding | 796 MiB | 0.2 s |

**Wrong guess.** We took a limit on a message's bytes for a limit on its memory. One byte can be a list of 64.
