# A reset connection between two workers stalled a spread job

## Found by

A review of the fix of rejected connections, and then `tests/cluster/test_reset_connections.py`.

## Symptom

After one reset, a job stood still at version 0, since a host waited for a batch that had been in transit.

## Cause

A host took a write to its socket for a delivery, and opened a new connection only for later frames.

## Fix

`backends/cluster/peer_channel.py` keeps each frame until it is acknowledged, and retransmits it. A connection's first frame names its channel, its position and the
packer's last version, so the receiver keeps only a count for each channel. A host's reply to commands, which lets the coordinator kill it, waits for the acknowledgements.

It costs one acknowledgement for each 32 KiB, that much memory for each connection, and one more round trip for each batch of commands.
On loopback and a shared machine, a job of 25 versions took 8.7, 10.7 and 9.6 s, alternating with 9.4, 7.1 and 8.1 s before.
The first draft requested one acknowledgement after all retransmitted frames, so a backlog above the bytes between two resets would never have shrunk.

A firewall that admits every handshake and resets every connection before its first frame looked reachable to the probes, and a job stayed at version 0 for the 240 s observed.
A probe now carries 1 KiB and stays open for two more intervals. Its reset is a failure only if the root has served no host meanwhile, because periodic resets would hit every probe of a job that advances.
An agent keeps up to eight sockets for each other machine, so it raises its soft descriptor limit. A firewall that passes 1 KiB but never a whole frame, or that spares the agents' ports, is not detected.

## Test

`tests/cluster/test_reset_connections.py`, with a proxy and with injected resets in a whole job. With `ss -K`, a job of 25 versions had 3,583 real resets, and one with TLS 12,625.
Both had the digest of a job without any, and took 16 s and 137 s instead of 9 s and 13 s.
