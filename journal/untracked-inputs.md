# Inputs that went unnoticed

Several recorded limits let a wrong input pass with exit status 0. This entry says what was tried for each, and what remains.

## A file that no string names

No event reports `stat`, so `Path.exists` took a file outside the snapshot as absent, and a stored job missed one that had appeared.

| Option | Assessment |
|---|---|
| Fail every test in a directory that the snapshot has not listed | Searches for a project's root test absent files there all the time. |
| Wrap `os.stat` for all callers | Libraries look for `.git` and their settings in every ancestor, and would fail valid jobs. |
| Wrap it, and act only on a failed call from the user's code | Chosen |

Landlock does not restrict `stat`, so the job can ask whether the machine has the original. Otherwise the absence is recorded as an input, for up to 100 names, since each costs a sync.
A call that finds its path takes 0.2 to 0.3 µs longer, and one that fails 17 to 24 µs instead of 1 to 2. The first failure of each recorded name took 5 ms on a busy disk, so at most 0.5 s a process.
A worker without the launcher's files cannot know, and a subprocess has no wrapper.

## External paths

An external *file* is compared by its size and 256 blocks of 256 KiB. Its modification time was rejected, since a copy on another machine of a joined sweep has another.
A *directory* is also the place for a job's own databases and caches, and the other jobs of a sweep write there too, so a change alone is no evidence of a changed input.

| Option | Assessment |
|---|---|
| Compare nothing | The former rule. A repeated sweep kept results from former features. |
| Compare every file of the directory | It covers native readers. But it walks a scratch file system at each command, and another job's log or a commit in `.git` refuses a resume. Not built. |
| Compare what Python opens read-only, unless Python also opens it for writing | `torch.load` opens through Python and `torch.save` does not, so an updated cache would refuse a resume. Not built. |
| Compare what Python opens, unless its change time is later than the command's start | Chosen. It needs no knowledge of the writer. |

Each process logs a file's digest after the call that opened it. Before a checkpoint and the summary, the job checks all logged files again, because a worker can write one natively and never open it again.
Times decide only what is compared. The comparison uses the content, so a `touch` or a new copy refuses nothing.

An independent test showed two wrong refusals: of a job that was killed after the first write to its log, and of a sweep whose second job updated a shared cache. So a file that is opened for writing is output at once, and a changed file is accepted if any job of the sweep has logged it as output. The price is that a database which is opened without `mode=ro` is not compared.

Three gaps remain. An open by native code has no event, and inotify would need a watch for each file of the directory. An edit while the command runs can pass for output.
A cache that a job has only read, and that another run modifies later or native code just before a kill, refuses its continuation until `--use-snapshot` is given.

A subprocess that ignores a refused read cannot be observed without tracing it: Landlock reports nothing to an unprivileged process.

## Upsampled audio

An earlier attempt measured where the power ends, which also flags a frog with no high sound. The import now uses the *background*: a fall of the median by 30 dB within two bands, after eight bands without one.
In nine real recordings it found the low-pass of the three MP3 files (16 to 21 kHz), and none below 16 kHz. It takes under 1 ms a file.
The median of all lower bands must be 30 dB higher too, because a sustained tone in an MP3 file without noise was taken for a cutoff.
`predict` still goes by the stated rate, since it would have to skip a denoised recording that it may well classify rightly.

Altered samples that decode are another valid recording, so no reader can detect them.

## An annotation file in another directory

Take `a/0501.wav`, `b/0502.wav`, and a table in `a/` that names both files. If `a` and `b` are days, the table labels both. If they are sites, and `a/0502.wav` was deleted, it must not label `b/0502.wav`.
The two surveys have the same files, so no rule reads both rightly. Names such as `day1` do not decide it either: a recorder that writes `0600.wav` every day gives the second case again.
A skipped row is named and a wrong label is not, so the row is skipped.
