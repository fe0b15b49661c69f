# Owners, pins, and a lock that can be taken away

None of these was chosen by timing. The reasons are below, and `tests/store` has each case.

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
names its process, which decides the matter on that machine, and elsewhere it lasts 15 minutes.
Being wrong gives a `StoreError`, never another version's data.

## The lock on a folder's records

**Problem.** It was `flock`, which a suspended driver keeps. Ctrl-Z on one stopped everybody's saves.

Merely ignoring the lock after a while would let its holder wake and write a stale record. So the holder
is whoever has the only folder in `writers/`, and writes by renaming a file out of that folder. After
three seconds another may remove it, and the old holder's rename then fails. To the protocol that is a
crash, which it already bears. The price is that a holder who dies also costs three seconds, once.
It has not been tried on NFS, whose cached listings might hide a writer.
