# One mutual proof for every TCP connection

## Problem

A pool's port is free for any user once the pool has died, and the root keeps connecting to it. Only the root proved the secret,
so an independent test's mock received the model and returned forged results. Hosts sent a bearer ticket to whatever listened.

## Options

| Option | Result |
|---|---|
| Require TLS | A joined sweep has no certificates unless Dask is configured. |
| Let the listener answer a challenge too | The stranger can pass both challenges on to another pool of the job, and then sits between the two. |
| Also bind both proofs to the listener's address and port (chosen) | Each listener computes them with its own address, so a relayed proof fails. A proxy that changes the address fails too, but every listener already publishes its own. |
| Also bind the client's address | It adds nothing against a relay, and fails behind source NAT. |
| Authenticate every frame | It would stop an attacker on the path, who can already read a `tcp://` cluster. That is what TLS is for. |

The client speaks first, so it can send its data with its proof after one round trip. The listener thus answers a stranger's nonce,
but that proof names its own role and address, and is valid nowhere else.

## Cost

A connection and its first byte took 334 to 350 µs on the loopback interface, against 238 to 313 µs before (three runs of 2,000 each, alternately, on a busy machine).
A host's first frame to a peer waits one more round trip. Established connections are unchanged.
