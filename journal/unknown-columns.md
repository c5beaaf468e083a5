# Unknown columns

## The problem

A user names an optional column differently, and the job runs with the default. Each reader had regular expressions of likely synonyms, and every test found another name that they lacked.

## Options

| Option | Assessment |
|---|---|
| Refuse every unknown column | Loggers' and catalogues' files have many, so most real files would need editing. |
| Only warn | The job still runs in a wrong world, and a sweep's output hides a warning. |
| Longer lists | They list whole names, so their gaps are as many as the ways to combine words. |
| Compare words and units, and warn of the rest | Chosen |

A name is split into words and a unit. A shared word or dimension refuses the column. Another dimension, or a word such as `accuracy` or `type`, accepts it.
That list of words decides what is accepted, so a gap in it costs a rename instead of a wrong result.

A table of equivalent words remains, because `height` shares neither a word nor a unit with `altitude_m`. A bare word outside it gets only the warning.

The rule runs once for each header. If a name matches, the first block of its cells decides: dates are no quantity, words without a digit are no measurement, and a value above 100 is no fraction.
That replaced a list of subjects whose start may be a date, which lacked `visit_start`. A start whose dates differ within one recording is still refused, because it gives segments.

## Wrong guesses

- Any shared word refused `sample_rate`, `accel_z` and the temperatures `T1` and `T2`. Common words now count only in a name without another subject.
- A percentage matched `awake_fraction`, also as `humidity (%)`. Dimensionless units now need a word.
- Dividing names into words lost `hMSL`, and took `duty_cycle` for a period, so the suggested name gave sensors that never slept.
- Abbreviations of equivalent words took xeno-canto's `rec`, its recordist, for a recorder.

## Cost

A column such as `mast_m` beside an absent `altitude_m` is now refused. Stored jobs keep format 5's patterns, in `tables/earlier_columns.py`.
