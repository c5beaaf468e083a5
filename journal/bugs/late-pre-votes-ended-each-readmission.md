# Late pre-votes ended each readmission

**Found by** an independent test of the readmission, with real kills.

**Symptom.** With meetings of W in turn, one restart of the common replica failed the job after 94 abandoned readmissions.

**Cause.** A pre-vote and its reply each wait at the centre for the next meeting. The candidate's later pre-vote has the same term, so it counted those replies, and began a term that it could not win. That term ended the readmission's.

**Fix.** A candidate that knows of a restarted replica starts a term only if the plan connects it to its pre-vote's quorum. The [measurements](../self-readmission.md#late-pre-votes) are in the design's entry.

**Test.** `test_pre_votes_of_an_earlier_meeting_end_no_readmission` in `tests/protocol/test_readmission.py`.
