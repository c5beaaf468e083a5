# `common cuckoo` became the species `common`

## Found by

An independent test of the audio import.

## Symptom

Beside the directories `cuckoo` and `magpie`, a name of two words was split.

## Cause

Any word of six letters counted as an eBird code, and one word that also occurred alone made all labels lists.

## Fix

A list of codes needs a sign that a name lacks: a digit, three words, or two words that both occur alone. Without one, a directory is one species, and a table's label is refused as ambiguous. Common adjectives of species' names are no codes.

## Test

`tests/data/test_label_layouts.py`.
