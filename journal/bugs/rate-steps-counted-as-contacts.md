# The checkers took each row of a pass for a contact

**Symptom.** With `links.rate_factory`, `plan` said that F2's bound lay beyond the horizon for every relay. A plan file whose rate changes every 30 s had the same effect, so `verify` could not have found a starved relay in it.

**Cause.** The bound takes W/24 from both ends of a contact, and took it from every row, which left nothing of a short one. A carrier's hop likewise had to fit one row, with a margin of W/16.
`checker/` had the opposite error: it joined a pass's rows at their highest rate, so its deadlines were too early, and its check of the links' rates too weak.

**Fix.** Both checkers take the margin from the ends of a pass, and use each row's rate. For carriers, they join adjacent rows within a factor of 4 at their lowest rate; `verify` does that only with `links.rate_factory`.

**Tests.** `tests/checker/test_rate_steps.py`, and the two tests of a ripple in `tests/contacts/test_rate_factory.py`.
