# Packs and manifests in a store

## The problem

A job left its machine in three ways: as a launcher's tree, as a joined command's increments, and as a copied result. Those caused most of the bugs that lost data, and none could use a bucket.
[On 64 machines](scaling-to-64-machines.md), the launcher took 30 MB/s of the 110 that arrived.

## Decisions

**A store has four operations and no lock**: a conditional create, a ranged read, a listing and a deletion. A directory, a bucket and a served directory can all provide them, and one test covers them all.

**A manifest names extents by their SHA-256, and the uploader keeps no state.** It gets the previous manifest's key, divides each file at that manifest's boundaries, and writes only the extents with a new digest.
The former copies trusted a log's prefix while the attempt's id was unchanged, which needed special cases for rewinds, moves and cold starts. Hashing the logs again at each checkpoint needs none. By calculation it costs 0.3 s for a week's 300 MB.
A version whose recorded checksum the store has is not read. Without state, any process can make any call, and can repeat it after any error.

**A node's disk is divided at its values**, after their one-byte prefix. Its archive then has the extents of `versions/`, which replaces the launcher's prediction of archives. A job of 123 MB took 59 MB.

**State that a later checkpoint supersedes has its own packs, which no other epoch names.** A paused holder may wake and delete them, so a successor uploads that state again. Start points go to permanent packs, and so survive a move.

**Artifacts have their own manifests**, for each directory that writes them. They then outlast an unusable checkpoint, and a helper needs no epoch.

**A result is read back from the device before its packs are deleted.** [Two bugs](bugs/flipped-bit-of-copy-installed.md) were flips between a checkpoint's arrival and the installation, so a check at the arrival would not do.

**The served store is the standard library's HTTP behind the [mutual proof](mutual-handshake.md)**, and not Tornado with a token. A worker runs the code that it downloads, so the server must prove the secret too. A stranger never reaches the HTTP parser.
Heartbeats, the log and the packs have separate ports and processes. The command keeps the listeners, so a refused connection means that it has exited.

## Measurements

`benchmarks/transfer_benchmark.py` moved eight copies of a whole job of 123 MB and 1,370 files, in four processes on four cores. Other programs used the same disk. The servers ran on those cores too.
The table has the range of three runs, in MB of the job a second.

| | Upload | Staging |
|---|---|---|
| Limit: hash, write and sync one file | 2,150 to 2,330 | 770 to 880, with the read back |
| `cp -r` and a sync, without a hash | | 430 to 580 |
| Directory | 1,000 to 1,120 | 230 to 290 |
| Served, with TLS | 690 to 730 | 180 to 250 |
| MinIO | 540 to 570 | 220 to 260 |

So an upload to a directory takes twice its limit, and a staging three times, or twice what `cp` needs to create those files. A staging process costs 1 CPU-s a job: half to create and write files, and a quarter to read them back.
A checkpoint that was staged earlier leaves only the disks and the last records to write. The read back covers the whole result, at about 450 MB/s a process. If 40 weeks end at once, that is 75 GB after the last verdict, which no disk here reads in 30 s.

## What failed

- **Eight threads that wrote one tree** took 1.1 to 1.8 CPU-s for a job, and one thread 0.4 to 0.5, in less wall time. Only the requests and the hashes are now concurrent. Beside other processes the total rate did not change measurably.
- **MinIO resets a connection after it has refused a conditional write**, and obstore repeats neither a write nor a deletion after a reset. On a busy machine that failed four in ten repeated checks of a store. `BucketStore` repeats both.
- **obstore's errors quote the request's URL and the reply**, which can hold a token. Only the status, the code and the message are kept.
- **S3 answers 409 while another write is in progress**, and obstore reports that as an existing object. The other write may still fail, so the client asks whether the object exists.

`bucket_sweeps.py` passed the seeds 0 to 13 on MinIO. Seed 5 first failed by a race in the campaign's own setup, which was fixed.

## Not tested

That campaign has not been shown to fail without fencing: one schedule passed without an expiry, and the others did not end within 4 minutes.

Amazon S3, Google Cloud Storage, Azure, NFS and Lustre. The conditions under which obstore asks a metadata service follow its documentation.
