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

An external directory holds inputs, but also a job's own databases and caches, and the other jobs of a sweep write there too.

| Option | Assessment |
|---|---|
| Compare nothing | A repeated sweep kept results from former features. |
| Compare what Python opens, unless its change time is later than the command's start | The rule of format 6. It missed native readers, new and deleted files, a `chmod` or an edit during the command, and a database that was opened for writing but only read. Each fix of one case left another. |
| Compare the listing of the whole directory, less the files shown to be output | Chosen. A wrong refusal names its file and its remedy, whereas a stale model goes unnoticed. |

The launcher lists each path once for a command. A hash within a budget of 256 MiB lets a `touch` or a copy pass; beyond it, the size and the modification time stand for the content, because samples miss an edit between them.
The first version of this rule refused a sweep whose cache the checks before a job had updated, so those log their writes too.

No event reports a native write. A file that appears during an attempt is therefore output unless the code has listed its directory, but an existing one that native code overwrites cannot be told from an edit, and needs `files.exclude`.
A library's cache is too large and too busy to list, so there the single reads of Python code are compared.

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
