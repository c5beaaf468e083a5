# An authority that Dask accepts was refused

**Symptom.** With a `ca-file` from `openssl x509 -trustout`, Dask connected, and a job that spans machines failed with an SSL error.

**Cause.** `tls.py` read the file as text and passed it as `cadata`, for which Python parses only `CERTIFICATE` blocks.
Dask passes the path, and OpenSSL's own reader also takes `TRUSTED CERTIFICATE` blocks, with their trust settings.

**Fix.** OpenSSL gets the paths, as in Dask. Only a setting that is PEM text is written to a private temporary directory.
That also removed the decoding of the files, and with it any other difference between the two readers.

**Test.** `tests/cluster/test_recovery.py::test_authority_may_be_a_trusted_certificate_block`.
