# Cancelling a silent writer's requests in an object store

## The problem

A dead script's deletion of metadata was taken to have landed after 20 s, and that of a chunk after an hour. One that landed later spoiled a write that had returned.
But if such a lease never expires, a job that is killed as it replaces a store cannot be run again without a person. [The bug's entry](bugs/late-copy-in-an-object-store.md) has the earlier attempts.

## Options

| Option | Verdict |
|---|---|
| Wait longer, or sign the request to expire | The store checks the time as a request arrives, and may act on it later |
| Never take such a lease over | Sound, and what is left for all that cannot be fenced |
| Delete with `If-Match` on the present ETag | Unsound. An ETag is a checksum, and a job that is run again writes the same metadata |
| Put a tombstone in place of the metadata | Other programs would meet an error in parsing where they now find nothing |
| **Salt the object, and delete with `If-Match` on that** | Chosen |

We had believed that obstore could send no conditional deletion, and that no store here would enforce one. It can sign a URL, to which the standard library adds the header, and moto enforces it.

## The mechanism

`io/formats/fencing.py`. The writer names the key in its lease, adds 64 random characters of white space to the JSON by a conditional put, checks its lease, and deletes that very version.
Whoever takes the lease over salts the key again, so the deletion can never match. A late salting is harmless: it lands only on the same content, and its writer's lease has lapsed.
The put is sent once for each salt, as a late twin could otherwise bring back the salt that a late deletion awaits.

Some imitations of S3 ignore conditions in silence, so each write that deletes metadata first tries them on a key of its own.

A chunk cannot be salted and still be read, and obstore makes no multipart upload conditional. For those, and for metadata in other stores, the lease stays until a person deletes it.

Two siblings went with it. A dead writer's draft was not taken away, so its late copy could land. And a script forgot its own deletion of metadata that had got no answer.

## Cost

Four requests for the trial, and for each file of metadata that is deleted two more and a write of each lease. They were not timed.
A script that is killed as it deletes chunks now blocks other values for those chunks until its `-late` file is deleted, and not for an hour.
