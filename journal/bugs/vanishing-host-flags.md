# A job failed when its hosts were lost as it closed

**How it showed.** In one run of the test that kills a standing host between two jobs, the next job ended as `failed`, with "No such file or directory: open-hosts". It should have been lost, and repeated. No release had this.

**Cause.** The coordinator tested whether its file of flags exists, and then read it. In between, the fork server deleted the directory of the lost hosts. The error left a `finally` block, and replaced `HostsLostError`.

**Fix.** The file is read at once, and a missing one means that no host is open.

**Test.** `test_flags_that_vanish_during_their_check_show_no_open_host` in `tests/experiment/test_standing_hosts.py`.
