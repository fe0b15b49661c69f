# A guest can have a disk server call any address

Kind: security. State: fixed.

Found by a model tester, who read the code.

## How it showed

A person with a certificate asked a server to `fetch` a chunk of her own from a port that was no server's, and the server connected to it. The link is TLS under the store's secret, so a stranger there gets only a handshake. She can learn from the error whether a port is open.

## Cause

`DiskServer._fetch` took addresses from the request. Guests' saves use that request too (io/store/copies.py), so it cannot just be refused.

## Fix

A server looks a guest's sources up by name in its own list of machines.

## Cost

Until it is restarted with a new list, a server makes no copy for a guest from a machine that has been added.

## Tests

`tests/io/store/cases_guests.py`: `disk_server_copies_only_from_the_stores_own_servers`.
